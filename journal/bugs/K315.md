# K315: A migration clears a row that it has not copied

Status: fixed

- **Found by:** independent testing of the core
- **Symptom:** At `READ COMMITTED`, a migration added a column, copied another into it and cleared the original. A row that was inserted between the two updates lost its value. That was new since 0.1.0.
- **Cause:** The check of K2 assumed that the writer of a table which only gains columns can be ordered after the migration. That is false once a later statement has seen its row, or if the migration changes data that the writer may have read.
- **Fix:** The commit proves that order: all queries after the first change saw one state, and the migration wrote only the table's new columns. Otherwise the writer must come first (K314). A write by primary key that finds its row is no query, because it conflicts by its key.
- **Rejected:** Removing the second order. A backfill that is sent statement by statement would always fail beside inserts.
- **Cost:** Beside busy writers, a migration that cannot be rerun now gets 40001 if it queries a written table in two snapshots, as two backfills at `READ COMMITTED` do, or updates older columns by a query after its change. In the latter case a build on that table also holds its lock.
- **Superseded:** [Table locks](../table-locks.md) have replaced this fix.
- **Test:** `TestMigrationDoesNotClearARowThatItHasNotCopied` and `TestUsualMigrationsCommitBesideAWriter` in `internal/integration/ddl`, and those of K314
