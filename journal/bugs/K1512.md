# K1512: An archiving subscription misses a delete of an unlogged period

Status: partly fixed

- **Found by:** the work on [K1393](K1393.md), whose first fix, never released, had this cost.
- **Symptom:** The publication has deletes but no truncations. The publisher runs `SET UNLOGGED`, `DELETE` and `SET LOGGED`. The subscription streams on without an error, and keeps the deleted rows. The truncation of a partition that has been analyzed since is missed likewise if the publication has truncations but no deletes.
- **Cause:** The publisher's log has no change of an unlogged table, so only a comparison of the rows can find it. Such a table may have rows that exist only here, and the catalog shows the same new file after a purge with `TRUNCATE` or `VACUUM FULL`.
- **Fix:** After a new file without a change of columns, the comparison allows extra rows only if neither removal is published.
- **Cost:** A purge by the other action stops the subscription again ([K1393](K1393.md)).
- **Remains:** A delete of all rows leaves an empty file, like the `TRUNCATE` that such a table is meant to outlast (`isOnlyTruncated`, unchanged since 0.5.2). A stop there would follow every purge.
- **Test:** `TestArchiveStopsAfterAnUnloggedPeriod` in `internal/integration/subscription`; `TestArchiveNoticesADeleteOfAllRowsInAnUnloggedPeriod` is an expected failure.
