# K1393: A purge stops an archive

Status: fixed

- **Found by:** independent testing of 0.5.2 on real processes, with PostgreSQL at the other end. The fix of [K1343](K1343.md) caused a part of it.
- **Symptom:** `TRUNCATE` with an `INSERT`, or `VACUUM FULL` after a purge, stopped a subscription without truncations or deletes, and left the table unreadable.
- **Cause:** The comparison allowed extra rows only after a change of columns ([K1353](K1353.md)).
- **Fix:** It allows them after any new file.
- **Cost:** In such a table, a delete of an unlogged period is not noticed, nor is the truncation of a partition that has been analyzed since. Both look like a purge: [K1512](K1512.md). The stop after a restart remains: [K1396](K1396.md).
- **Test:** `TestArchiveStopsAfterAnUnloggedPeriodButNotAfterAPurge` and `TestGeneratedMigrations` in `internal/integration/subscription`.
