# K183: A stale transaction is denied after its table is dropped

Status: fixed

- **Found by:** independent testing of the fixes
- **Symptom:** An open `REPEATABLE READ` transaction under `tessel.max_staleness` got 42501, as in 0.1.0.
- **Cause:** The fix of K170 excluded all reads of the past, because one can start at any time after the `DROP`.
- **Fix:** Such a transaction keeps the grants if the table still existed at its first query.
- **Cost:** None.
- **Test:** `TestStaleTransactionKeepsGrantsOfDroppedTable` in `internal/integration/isolation`
