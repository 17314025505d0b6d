# K174: A row with a new storage key counts as inserted

Status: fixed

- **Found by:** independent testing of recorded histories
- **Symptom:** At `READ COMMITTED`, a read-modify-write overwrote an acknowledged update if the row had meanwhile got another primary key, or its table was copied or reloaded. Never released.
- **Cause:** The fix of K143 took every key that the first snapshot lacks for a new row.
- **Fix:** A transaction records its first read of each table. A write fails if the table's name has other storage since then. An inserted key is no exception if, between that read and the write, a row of the table was deleted, or one commit inserted and updated rows of it, which is how a move looks whose old key is used again. Versions do not record where a row came from, so the rule covers the whole table.
- **Cost:** A transaction that writes a row inserted after its own read of the table has the stores scan that table, and gets 40001 beside unrelated deletions or mixed commits in it, on every attempt that meets both. Not measured. `RowsRequest` has a new field.
- **Since 0.3.0:** [Row locks](../row-locks.md#on-the-code-of-022) replace this fix.
- **Test:** `TestRowThatMovesInSeveralCommitsLosesNoUpdateAtRepeatableRead` in `internal/integration/isolation`
