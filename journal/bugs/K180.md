# K180: An unrelated deletion fails the update of a new row

Status: open

- **Found by:** a review of the cost of [K174](K174.md)
- **Symptom:** At `READ COMMITTED`, a transaction reads a table, others insert one row and delete another, and the transaction updates the inserted row. It gets 40001. Release 0.1.0 committed, but its `UPDATE` did not see the row and changed nothing ([K143](K143.md)).
- **Cause:** Versions do not record where a row came from, so the fix of K174 takes any deletion in the table for a possible move of a row to the new key.
- **Fix:** None. Retry the transaction.
- **Cost:** None.
- **Test:** `TestUpdateOfNewRowCommitsBesideUnrelatedDeletion` in `internal/gateway`, an expected failure
