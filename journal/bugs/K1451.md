# K1451: Every DELETE fails below a quarter of the reserve

Status: fixed

- **Found by:** a review of the fix of [K1046](K1046.md). Release 0.5.1 does not have the bug.
- **Symptom:** If another program left a store 400 MiB of a reserve of 2 GiB, even the deletion of one row failed with 53100.
- **Cause:** The limit that keeps space for garbage collection and compactions ignored the size of the write.
- **Fix:** Below their limits, deletions and their collection have an [allowance](../full-disks.md#below-the-limits) of 1/64 and 1/32 of the free space above 4 MiB.
- **Cost:** Each leader has its own allowance. Locks and the index entries that a refused `UPDATE` deletes spend it too. A staged statement gets none.
- **Tests:** `TestEachRemedyForFullDiskLeavesSpaceForTheNext` in `internal/integration/operations`, and `TestAllowanceBelowTheLimitIsRenewedOnlyByFreedSpaceOrIdleTime` in `internal/store`.
