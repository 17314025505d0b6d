# K84: Emptied regions report sizes too large to merge

Status: fixed

- **Found by:** independent testing of the operator's tools
- **Symptom:** After a restore and a `DELETE` of all rows, empty regions reported up to 1 MB each, and never merged.
- **Cause:** A split counts the writes since its measurement toward the last piece, and nothing measured a region again. The first fix also raised a too small size only after the deletions, whose excess had been cut off at 0, so an empty region kept the difference.
- **Fix:** Garbage collection reads all versions of a region anyway, and now corrects its size, upward before it deletes. It also scans each region after a split or a merge, and again while over an eighth of it is above the safe point. A split shrinks its pieces by what was collected since its measurement.
- **Failed attempts:** Correcting only downward left the other piece too small, and with it the sum for the table. Without the change to splits, an empty region still kept half the region size in some runs.
- **Cost:** Usually two paced scans of a region after a split. A region that is never idle can stay off by an eighth.
- **Test:** `TestSizesOfSplitAreCorrectedWithoutGarbage`, `TestEmptiedRegionWithTooSmallSizeEndsEmpty` and `TestGarbageCollectionCorrectsSizesOfSplit` in `internal/integration/operations`; `TestSplitOmitsBytesFreedSinceItsMeasurement` in `internal/replication`
