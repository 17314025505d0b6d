# K147: A table with an unavailable region cannot be dropped

Status: fixed

- **Found by:** independent testing of transactions
- **Symptom:** `DROP`, `TRUNCATE` and `ALTER TABLE` time out while a region of the table has no majority. They succeeded in 0.1.0.
- **Cause:** The fix of K1 finds the commits in flight by their locks in the table's regions.
- **Why it was hard:** A writer may have prewritten in the region and passed its check just before the outage. Only that region knows that it has written the table, and nothing bounds its commit timestamp, so skipping the region is K1 again.
- **Failed attempts:** Two designs, on paper. Waiting for the locks in all available regions misses a writer whose other keys are unavailable too, and never ends for one whose primary key is. Restricting that to outages within the dropped tables still lets a write be acknowledged with a timestamp above the change's, and excludes `RENAME`. What is left to try: each commit carries a highest timestamp that its primary's region enforces, and the change waits past it. That makes every commit that spans a failover repeat its check.
- **Reverted attempt:** Commit `2d855a9b` built the second design for `DROP` alone. It lost acknowledged writes ([K309](K309.md)). The highest commit timestamp remains, but stores of 0.2.0 would ignore it.
- **Fix:** Each commit carries `max_commit_ts`, 2 s above its check, and the change waits past that if a region does not answer. See [table locks](../table-locks.md).
- **Test:** `TestTableWithoutAMajorityCanBeDropped`, `TestTableWithoutAMajorityCanBeTruncated` and `TestWriterOfAnUnavailableRegionDoesNotOvertakeADrop` in `internal/integration/ddl`
