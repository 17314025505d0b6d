# K331: A migration reports a writer's rows as its own error

Status: fixed

- **Found by:** generated migrations beside a writer (K314)
- **Symptom:** At `READ COMMITTED`, a migration altered a table, emptied it and filled it again. The last step failed with 23505 on a row that another transaction had inserted in between. In PostgreSQL, that writer waits and both commit.
- **Cause:** Only the commit checked the migration against the writers of its tables.
- **Fix:** After an error of class 21, 22 or 23, the statement runs the commit's check up to its own snapshot. If that fails, the transaction is rerun, or fails with 40001.
- **Cost:** A failed statement of a migration scans the recent keys of its tables. A true violation may show only in the retry.
- **Superseded:** [Table locks](../table-locks.md) have replaced this fix.
- **Test:** `TestMigrationDoesNotFailWithTheErrorOfAWritersRow` in `internal/integration/ddl`
