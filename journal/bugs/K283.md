# K283: Rows of 8 MB take a store above its memory limit

Status: open

- **Found by:** independent testing of the operator's tools
- **Symptom:** With 100 such rows, stores of 512 MiB peaked at 553 to 630 MiB in the inserts, and at 584 to 988 MiB in a restore (two runs).
- **Cause:** Each row is a block of Pebble. A flush or compaction holds several copies of a block, and an iterator one for each level, outside every budget. Writing sstables made 73% of a store's allocations.
- **Fix:** None yet.
- **Failed attempts:** Pebble's experimental value separation, from 1 MiB, lowered the peak to 480 MiB, and the restore from 37 s to 13 s (one run). It was not kept: in the source of v2.1.7, an iterator does not report a damaged block of a blob file to the event listener. The store would then fail each query instead of leaving it to the other replicas, also after a rollback to 0.2.0.
- **Cost:** None.
- **Test:** `TestCompactionOfLargeValuesStaysWithinMemory` in `internal/storage`, an allowed failure
