# K1128: An expiry beside a default partition fails the writers that have read it

Status: fixed

- **Found by:** fixing K1126, of which this is the rest. The fix of K1012 caused it.
- **Symptom:** A `READ COMMITTED` transaction reads a partition through its parent, the partition expires, and the next write causes a rerun or 40001, if the table has a default partition.
- **Cause:** The catalog does not tell an expiry from a migration that drops the partition and moves its converted rows into the default one. A write after the latter would lose an update.
- **Fix:** A migration that removes a partition and writes the default one raises the `RewriteCount` of that. A dropped partition has expired if the default one is as it was at the read.
- **Rejected:** Ignoring an old default partition would permit the lost update of `TestWriterDoesNotOverwriteRowsThatMovedToTheDefaultPartition`. A bound in the policy would change the parent at each expiry, and so fail its writers.
- **Remains:** A gateway of 0.5.1 does not raise that count. During a rolling upgrade, its migration can pass for an expiry.
- **Test:** `TestExpiryBesideADefaultPartitionFailsNoWriter` in `internal/integration/ddl`.
