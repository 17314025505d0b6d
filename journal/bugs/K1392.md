# K1392: An archive misses the rows of an unlogged period

Status: fixed

- **Found by:** independent testing of 0.5.2 on real processes, with PostgreSQL at the other end.
- **Symptom:** With `publish = 'insert, update'`, rows that were loaded between `SET UNLOGGED` and `SET LOGGED` never arrived, in the state `streaming`.
- **Cause:** New files of such a table were not examined, because equal rows cannot be required of it ([K1343](K1343.md)).
- **Fix:** They are compared whenever inserts are published, and each row of the publisher must be here. Without updates only the primary keys count.
- **Cost:** Such a table is compared, and unreadable meanwhile, after a new file without an earlier row. Without updates and without a primary key, an updated row in that file stops the subscription.
- **Test:** `TestArchiveStopsAfterAnUnloggedPeriod` and `TestGeneratedMigrations` in `internal/integration/subscription`.
