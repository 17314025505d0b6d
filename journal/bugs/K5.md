# K5: A statement at READ COMMITTED misses an acknowledged write

Status: fixed

- **Found by:** independent testing of concurrent transactions
- **Symptom:** A check for an earlier refund, in the second statement of a transaction, missed one that had been acknowledged, and the refund was paid twice.
- **Cause:** Every isolation level kept the snapshot of the transaction's first query.
- **Fix:** Each statement takes a timestamp, and reads the rows and the catalog at it. Consecutive writes without a query in one pipeline share one. Writes still conflict with every commit after the first snapshot, so no update is lost that 0.1.0 refused. Buffered writes take no locks, so a newer snapshot can hold a commit on their keys; a query checks that first, and the transaction is then rerun or fails with 40001.
- **Cost:** One more round trip to the oracle for each statement, and one to the stores for a query after a write. Speed was not measured. Non-repeatable reads and phantoms are now possible at `READ COMMITTED`, as in PostgreSQL. With over 1,024 written keys, a query that reads few of them checks only those, so a transaction that is certain to fail with 40001 may first see the other commit's row under a unique value of its own, or in an index. `RowsRequest` has a new field.
- **Since 0.3.0:** [Row locks](../row-locks.md#on-the-code-of-022) replace the conflicts with the first snapshot.
- **Test:** `TestEachStatementAtReadCommittedSeesAcknowledgedWrites`, `TestStaleStatementsAtReadCommittedKeepTheirBound`, `TestQueryNeverMergesOwnWritesWithConflictingCommit` and `TestWriteAfterAPlainReadConflictsOnlyAtRepeatableRead` in `internal/integration/isolation`; the readers of the history checker
