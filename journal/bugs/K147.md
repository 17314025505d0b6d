# K147: A table with an unavailable region cannot be dropped

Status: partly fixed

- **Found by:** independent testing of transactions
- **Symptom:** `DROP`, `TRUNCATE` and `ALTER TABLE` time out while a region of the table has no majority. They succeeded in 0.1.0.
- **Cause:** The fix of K1 finds the commits in flight by their locks in the table's regions.
- **Fix:** If a transaction only drops tables, and one has a region without a majority, it waits for the commits in flight on all other tables instead. A writer that it misses has written only dropped rows. Its commit timestamp may be above the drop's, but no snapshot depends on it.
- **Remainder:** `TRUNCATE` and `ALTER TABLE` keep the table, where such a write would be missing or unchecked. `DROP` still fails if a table that stays is unavailable too, or has a lock whose outcome is in the lost region.
- **Failed attempts:** On paper, for the remainder. Waiting only in the available regions misses a writer whose other keys are unavailable too. Asking the gateways for their commits misses a request that a paused store has received. A highest commit timestamp in each request would work, but stores of 0.2.0 ignore it, and every commit that spans a failover would repeat its check.
- **Cost:** Such a drop takes at least 2 s, and asks every region of the other tables for its locks.
- **Test:** `TestTableWithoutAMajorityCanBeDropped`, `TestDropWithoutAMajorityWaitsForTheWriterOfAnotherTable`, and the expected failure `TestTableWithoutAMajorityCanBeTruncated`, in `internal/gateway`
