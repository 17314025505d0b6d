# K1393: A purge stops an archive

Status: partly fixed

- **Found by:** independent testing of 0.5.2 on real processes, with PostgreSQL at the other end. The fix of [K1343](K1343.md) caused a part of it.
- **Symptom:** `TRUNCATE` with an `INSERT`, or `VACUUM FULL` after a purge, stopped a subscription without truncations or deletes, and left the table unreadable.
- **Cause:** The comparison allowed extra rows only after a change of columns ([K1353](K1353.md)).
- **Fix:** It allows them after any new file if the publication has neither deletes nor truncations.
- **Undone:** Allowing them also if it has one of the two. That missed published removals without an error ([K1512](K1512.md)), which is worse than the stop.
- **Remains:** With one of the two, such a purge stops the subscription. Release 0.5.2 stopped too, except with inserts and deletes but no updates, whose files it did not compare ([K1392](K1392.md)). That case was found by reading, and has no test. `REFRESH PUBLICATION WITH (copy_data = false)` resumes it. So does the stop after a restart: [K1396](K1396.md).
- **Test:** `TestPurgeDoesNotStopAnArchiveWithoutRemovals` and `TestGeneratedMigrations` in `internal/integration/subscription`; `TestPurgeDoesNotStopAnArchiveWithDeletes` is an expected failure.
