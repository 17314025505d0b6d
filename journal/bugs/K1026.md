# K1026: A rewrite on the publisher leaves a copied table empty or partial

Status: fixed

- **Found by:** independent testing of 0.4.0.
- **Symptom:** After `ALTER TABLE`, `TRUNCATE` or `VACUUM FULL` during the copy, the state was `streaming` with 0 of 1,000 or 6,711 of 8,000 rows.
- **Cause:** A table was locked only by its first chunk on each connection. A rewrite hides its rows from an older snapshot, and `VACUUM FULL` moves them between the page ranges.
- **Fix:** The first writer's connection locks all tables, and then compares the catalog at the snapshot with the present one. After a difference the copy begins again. Another writer that cannot get a lock within 0.5 s hands its chunks to the first, because it would wait for a statement that waits for the copy.
- **Rejected:** Checking the file after each chunk without locks: a table that is truncated regularly would restart a long copy forever. All locks on all eight connections: thousands of partitions would fill the lock table. `LOCK TABLE`: it needs the privilege on the whole table, and locks no index.
- **Cost:** Schema changes of the copied tables wait on the publisher for the whole copy, as they do for `pg_dump`.
- **Test:** `TestCopyOutlastsARewriteOnTheSource` in `internal/integration/subscription`.
