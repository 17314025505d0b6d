# K180: An unrelated deletion fails the update of a new row

Status: fixed

- **Found by:** a review of the cost of [K174](K174.md)
- **Symptom:** At `READ COMMITTED`, a transaction reads a table, others insert one row and delete another, and the transaction updates the inserted row. It got 40001. Release 0.1.0 committed, but its `UPDATE` did not see the row and changed nothing ([K143](K143.md)).
- **Cause:** Versions do not record where a row came from, so the fix of K174 took any deletion in the table for a possible move of a row to the new key.
- **First fix:** By the rule of [K181](K181.md), a deletion was harmless outside the keys and ranges that the transaction had read.
- **Failed attempt:** Accepting a deletion that follows the insert lost an update: it cannot be told from a row that is copied to another key and then deleted.
- **Rejected:** Exempting reads without columns, such as `count(*)`, would pass the remaining test and no query that returns a value. Comparing the deleted row with the new one misses a copy that changes values.
- **Fix:** [Row locks](../row-locks.md) replace the rules for new rows. A write conflicts only with commits after the read of its own key.
- **Cost:** As in PostgreSQL, a plain read at `READ COMMITTED` no longer protects a later write.
- **Test:** `TestUpdateOfNewRowCommitsBesideUnrelatedDeletion` and `TestUpdateOfNewRowCommitsBesideDeletionInAReadRange` in `internal/integration/isolation`
