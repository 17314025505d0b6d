# K1112: A waiting statement changes only a part of the rows that one transaction has reloaded

Status: fixed

- **Found by:** independent testing with the history checker, whose notes had it down as a false alarm.
- **Symptom:** A transaction deleted 300,000 rows and inserted them again. An `UPDATE` that had waited for it changed 5,088 of them. PostgreSQL changes none.
- **Cause:** A waiter knew a reinsertion only by a stored deletion. The flushed deletions were stored, but those after the last flush merged with their inserts into plain puts, which it took for updates.
- **Fix:** That of K1009: such a put is marked as following a removal.
- **Cost:** None beyond K1009.
- **Test:** `TestWaitingStatementSkipsAllRowsOfAPartlyStagedReload` in `internal/integration/isolation`.
