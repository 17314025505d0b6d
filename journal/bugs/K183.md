# K183: A stale transaction is denied after its table is dropped

Status: open

- **Found by:** independent testing of the fixes
- **Symptom:** An open `REPEATABLE READ` transaction under `tessel.max_staleness` gets 42501, as in 0.1.0.
- **Cause:** The fix of K170 excludes stale reads.
- **Fix:** None yet.
- **Cost:** None.
- **Test:** `TestStaleTransactionKeepsGrantsOfDroppedTable` in `internal/gateway`, an expected failure
