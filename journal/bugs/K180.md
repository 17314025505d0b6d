# K180: An unrelated deletion fails the update of a new row

Status: fixed

- **Found by:** a review of the cost of [K174](K174.md)
- **Symptom:** At `READ COMMITTED`, a transaction reads a table, others insert one row and delete another, and the transaction updates the inserted row. It got 40001. Release 0.1.0 committed, but its `UPDATE` did not see the row and changed nothing ([K143](K143.md)).
- **Cause:** Versions do not record where a row came from, so the fix of K174 took any deletion in the table for a possible move of a row to the new key.
- **Fix:** The rule of [K181](K181.md). A deletion is harmless if it follows the insert, or if no row changed in the ranges that the transaction has read. A deletion in those ranges before the insert still gives 40001: that cannot be told from a row that was deleted and inserted again under another key.
- **Cost:** That of K181.
- **Test:** `TestUpdateOfNewRowCommitsBesideUnrelatedDeletion` in `internal/gateway`
