# K337: A writer misses both a backfill and the migration's write of another table

Status: fixed

- **Found by:** independent testing of the fixes of K314 and K315
- **Symptom:** A migration added a column, filled it, and updated the one row of `settings`. A concurrent `INSERT ... SELECT` from `settings` stored a row with the old setting and no backfill. PostgreSQL gives it one of the two. All releases have this bug.
- **Cause:** The writer is ordered after the migration (K315), although it has read a row that the migration writes. Readers leave no record, so the commit cannot find that.
- **Failed attempt:** No such order after any write of another table. It fixes the case, but a tool's update of its version table has the same form, so every backfill by such a tool fails beside inserts: `TestUsualMigrationsCommitBesideAWriter` got 40001.
- **Fix:** The writer waits for the lock of the altered table, and then takes its snapshot. See [table locks](../table-locks.md).
- **Test:** `TestWriterDoesNotMissBothABackfillAndASetting` in `internal/integration/ddl`
