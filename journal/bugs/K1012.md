# K1012: Reads and rewrites of a partitioned table count only for the parent

Status: fixed

- **Found by:** independent testing of 0.4.0.
- **Symptom:** A writer read a balance through the parent, a migration converted it to cents, and the writer overwrote that. An archiving `TRUNCATE` dropped the rows of a table that was attached after its read.
- **Cause:** The checks compare the key prefix and the `RewriteCount` of each table that was read, and a parent has no rows. The check of a migration looked for commits after its read, and the rows of an attached table are older.
- **Fix:** The executor reports each partition that it reads (`exec.PartitionObserver`), and the commit and each write check those (`tablelock.PartitionReads`). A rewrite through the parent counts for its partitions. A read keeps its catalog, so a migration conflicts with a table that has been attached since.
- **Rejected:** Recording all partitions of the parent is simpler, but each expiry would then fail the writers of all other partitions. Waiting for the lock of a partition that was only read is not needed: a writer that commits first precedes the holder. A conflict at the commit for each dropped partition contradicts `TestChangeOfAPartitionStopsOnlyItsWriters`, and prevents no lost update. Only a statement in the newer catalog can write to a successor of that partition, so that statement checks it.
- **Cost:** A list in each transaction that reads a partitioned table. Gateway CPU for a query of a table with 90 partitions, in 6 alternating runs on an overloaded machine: by key 373 to 497 µs before and 437 to 557 µs after; in all partitions 667 to 1,275 µs before and 945 to 1,283 µs after. The ranges overlap, and [a profile](../gateway-queues.md#cpu-time) shows at most 4%.
- **Test:** `internal/integration/ddl/early_read_test.go`.
