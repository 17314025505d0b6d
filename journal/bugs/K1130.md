# K1130: A second replacement of a table's file hides an omitted one

Status: fixed

- **Found by:** reasoning about the fix of [K1028](K1028.md). 0.4.0 missed all such changes.
- **Symptom:** While the subscription was behind, the publisher truncated a partition that is published through its root, or made a table unlogged for a time. `VACUUM FULL` or `ANALYZE` followed, and the subscription went on with the old rows. A streamed `TRUNCATE` before an unlogged period hid it too. Autovacuum's `ANALYZE` was enough.
- **Cause:** pgoutput sends nothing, and `pg_class` shows only the last file. `reltuples` and the rows' transaction IDs then look like those of a `VACUUM FULL`.
- **Fix:** A table's state has the `xmin` of the snapshot that saw its files. A row of an earlier transaction in the new file proves that only physical copies have happened. Without one, the leaf is stored as unverified. The subscription reads a digest of its rows with the snapshot's transaction IDs, applies the stream up to that snapshot, and compares. This replaces the wait for a streamed `TRUNCATE`. Commits become visible in another order than that of the log, so a mismatch counts only if the applied transactions were exactly those of the snapshot, and the third stops it. The first version counted any four, and stopped a healthy synchronous standby under load.
- **Rejected:** Stopping at every new file: each `VACUUM FULL` would need a new copy. An event trigger: it needs a superuser on the publisher. The exact snapshot of a temporary slot: its creation waits for every open transaction, which deadlocks if the subscription is a synchronous standby.
- **Cost:** After a `TRUNCATE`, a rewrite, or a `VACUUM FULL` that keeps no older row, both sides read the leaf once, and three times before a stop. The stream waits for those reads: 500,000 rows took 1.9 s, in one run on shared cores. If a synchronous standby delays some writers of the table while others commit asynchronously, no snapshot may fit until they pause. Rows that exist only here then stop it.
- **Second fix:** In 0.5.0 a snapshot could lack the omitted change until the comparison ended, and for good after its stop. The table is now listed as an incomplete copy before any later transaction commits, and until its rows are found equal. If the guard learns of it inside an open transaction, which may hold the catalog, the epoch restarts.
- **Cost of that:** Two catalog changes for each comparison, also after a streamed `TRUNCATE` of a table that no publication names. Queries of the table wait for it (the longest of each of ten truncations with 1,000 new rows: 54 to 226 ms, on a busy machine), and fail after 5 s, so a subscription that is far behind refuses them until it has caught up. The catalog has no LSN that would narrow this.
- **Test:** `replaced_file_test.go` in `internal/integration/subscription`, whose PostgreSQL now runs autovacuum; `TestTableCannotBeReadUntilItsComparisonSucceeds` there.
