# K1164: `accept_data_loss` does not validate partition bounds

Status: fixed

- **Found by:** independent testing of 0.5.0, in 5 of 6 runs.
- **Symptom:** After a lost `DETACH PARTITION`, the accepted partition had rows outside its bounds. A primary key repeated, and lookups missed rows.
- **Cause:** The bound is no check of the table, so the acceptance did not validate it.
- **Fix:** It runs the validation of `ATTACH PARTITION`, also for a default partition, and also if only rows were lost: one may be the deletion that had made room for a new partition.
- **Cost:** One scan of the partition.
- **Test:** `TestLossIsAcceptedOnlyWithRowsWithinPartitionBounds` in `internal/integration/recovery`.
