# K1044: Commits of 16 to 512 KiB have no flow control

Status: fixed

- **Found by:** independent testing of 0.4.0 on real processes.
- **Symptom:** A burst of 1,000 to 2,200 clients with 400 kB each delays single-row payments by 4 to 30 s, and can cost regions their leaders.
- **Cause:** Credits covered only batches, and the bulk slots only large commits. A lone commit of one chunk had neither. Nor had the batch of a transaction that had waited for a row lock, and a slow store causes more of those.
- **Fix:** Every prewrite [spends credits](../credit-lanes.md). At most 16 waiters for row locks have batches of their own, and only while their stores have room.
- **Cost:** One pass over the keys of each prewrite outside a batch.
- **Test:** `TestSlowStoreGetsOneWindowOfMediumCommits`, `TestSlowStoreGetsOneWindowOfChunks` and `TestSlowStoreGetsFewBatchesOfWaitersForRowLocks` in `internal/txn`
