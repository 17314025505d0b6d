# K1019: A change or a write through the parent misses a partition's own index

Status: fixed

- **Found by:** a design review of 0.4.0, and confirmed on real processes.
- **Symptom:** Widening a column left a partition's expression index with its old entries. A change to `jsonb` gave its unique index a key that does not compare by value. An insert through the parent passed a unique index that `verify` had marked.
- **Cause:** The change of type had a second, shorter copy for partitions. The check for damaged indexes read the named table.
- **Fix:** `retypeColumn` runs for the named table and for each partition, and `changeRows` rewrites or validates each table with rows. A writer checks the indexes when it enters a partition with constraints of its own. `SET (accept_data_loss)` on the parent reaches its partitions.
- **Rejected:** Rewriting all partitions for the index of one, and refusing all writes of the parent for the damage of one, are simpler but stop more work.
- **Cost:** Only the partitions with such an index are rewritten.
- **Test:** `TestSchemaChangesInEachLayout` in `internal/sql/sqltest`; `TestDamagedUniqueIndexOfAPartitionRefusesWritesThroughTheParent` in `internal/integration/partitions`.
