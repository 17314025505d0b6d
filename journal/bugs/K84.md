# K84: Emptied regions report sizes too large to merge

Status: partly fixed

- **Found by:** independent testing of the operator's tools
- **Symptom:** After a restore and a `DELETE` of all rows, empty regions reported up to 1 MB each, and never merged.
- **Cause:** A split counts the writes since its measurement toward the last piece, and nothing measured a region again.
- **Fix:** Garbage collection reads all versions of a region anyway, and now corrects its size. A split shrinks its pieces by what was collected since its measurement.
- **Failed attempts:** Correcting only downward left the other piece too small, and with it the sum for the table. Without the change to splits, an empty region still kept half the region size in some runs.
- **Cost:** None in I/O. Until a region has garbage, its size can be off by the writes during its splits.
- **Not covered:** A region without garbage is never measured again. The first case still failed in 2 of 13 later runs.
- **Test:** `TestSizesOfSplitAreCorrectedWithoutGarbage`, marked, and `TestGarbageCollectionCorrectsSizesOfSplit` in `internal/gateway`; `TestSplitOmitsBytesFreedSinceItsMeasurement` in `internal/replication`
