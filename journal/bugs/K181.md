# K181: An update is lost if its row changes its key in several commits

Status: fixed

- **Found by:** independent testing of the fixes
- **Symptom:** At `READ COMMITTED`, a transaction read a balance, and later overwrote an acknowledged deposit to it. In between, the row had swapped its key with a new row, or its table was truncated, reloaded and renamed. PostgreSQL allows that at this level, but 0.1.0 did not.
- **Cause:** The row counted as newly inserted (K143). The checks of K174 listed the ways in which a row moves, missed the swap, and matched tables by name.
- **Fix:** A write of a new key conflicts unless one of two facts excludes a move. Either all that the transaction had read of the table before the key's last version is unchanged at the write, or the table has no deletion and no commit on the key has updated another row. A transaction records the spans of its reads for that. Once a table or index that it has read is gone, no later write is an exception.
- **Rejected:** The first fact alone, over all tables. A transaction that reads one busy row would then never commit an update beside inserts, which is K143 again.
- **Failed attempt:** Ignoring changes after the key's last version let K180's case commit. It lost an update if a row was copied, the copy updated, and the original deleted last.
- **Cost:** At `READ COMMITTED`, each read copies its key or bounds, up to 64 KiB for a transaction. Not measured.
- **Since 0.3.0:** [Row locks](../row-locks.md#on-the-code-of-022) replace this fix.
- **Test:** `TestRowThatMovesInSeveralCommitsLosesNoUpdateAtRepeatableRead` in `internal/integration/isolation`
