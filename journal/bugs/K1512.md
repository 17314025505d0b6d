# K1512: An archiving subscription misses a delete of an unlogged period

Status: open

- **Found by:** the work on [K1393](K1393.md), whose fix has this cost.
- **Symptom:** The publication has deletes but no truncations. The publisher runs `SET UNLOGGED`, `DELETE` and `SET LOGGED`. The subscription streams on without an error, and keeps the deleted rows. The truncation of a partition that has been analyzed since is missed likewise if the publication has truncations but no deletes.
- **Cause:** The publisher's log has no change of an unlogged table, so only a comparison of the rows can find it. Such a table may have rows that exist only here, and the catalog shows the same new file after a purge with `TRUNCATE` or `VACUUM FULL`.
- **Tried:** The comparison without extra rows, as in [K1343](K1343.md), notices it. It also stopped the subscription after each such purge, and left the table unreadable, so K1393 replaced it.
- **Workaround:** Keep published tables logged. After an unlogged period, delete those rows here too, or copy the table again, which loses the archived rows.
- **Test:** `TestArchiveNoticesADeleteOfAnUnloggedPeriod` in `internal/integration/subscription`, an expected failure. The partition has none.
