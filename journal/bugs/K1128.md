# K1128: An expiry beside a default partition fails the writers that have read it

Status: open

- **Found by:** fixing K1126, of which this is the rest. The fix of K1012 caused it.
- **Symptom:** A `READ COMMITTED` transaction reads a partition through its parent, the partition expires, and the next write causes a rerun or 40001, if the table has a default partition.
- **Cause:** The catalog does not tell an expiry from a migration that drops the partition and moves its converted rows into the default one. A write after the latter would lose an update.
- **Fix:** None. Ignoring an old default partition would permit the lost update of `TestWriterDoesNotOverwriteRowsThatMovedToTheDefaultPartition`. The policy could record the bound up to which it has dropped partitions.
- **Test:** `TestExpiryBesideADefaultPartitionFailsNoWriter` in `internal/integration/ddl`.
