# K180: An unrelated deletion fails the update of a new row

Status: partly fixed

- **Found by:** a review of the cost of [K174](K174.md)
- **Symptom:** At `READ COMMITTED`, a transaction reads a table, others insert one row and delete another, and the transaction updates the inserted row. It got 40001. Release 0.1.0 committed, but its `UPDATE` did not see the row and changed nothing ([K143](K143.md)).
- **Cause:** Versions do not record where a row came from, so the fix of K174 took any deletion in the table for a possible move of a row to the new key.
- **Fix:** By the rule of [K181](K181.md), a deletion is harmless if no row has changed in the keys and ranges that the transaction has read. A deletion inside them still gives 40001.
- **Failed attempt:** Accepting a deletion that follows the insert lost an update: it cannot be told from a row that is copied to another key and then deleted.
- **Rejected:** Exempting reads without columns, such as `count(*)`, would pass the remaining test and no query that returns a value. Comparing the deleted row with the new one misses a copy that changes values.
- **Cost:** That of K181.
- **Test:** `TestUpdateOfNewRowCommitsBesideUnrelatedDeletion`, and the expected failure `TestUpdateOfNewRowCommitsBesideDeletionInAReadRange`, in `internal/gateway`
