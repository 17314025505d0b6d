# K1342: A subscription does not notice an unlogged partition

Status: fixed

- **Found by:** independent testing of 0.5.1 on real processes, with PostgreSQL at the other end.
- **Symptom:** After `CREATE UNLOGGED TABLE ... PARTITION OF` or `SET UNLOGGED` under a published root, the partition's rows were missing in the state `streaming`.
- **Cause:** Only a table that had left the publication counted as unlogged, and a partition does not leave it.
- **Fix:** An unlogged leaf stops the subscription until it is logged again. Its new file is then compared.
- **Cost:** One more column in the query of `pg_class`.
- **Test:** `TestOmittedChangeOfANewPartitionStops` in `internal/integration/subscription`.
