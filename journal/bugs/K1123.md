# K1123: A migration removes the rows that another one has written since its read

Status: fixed

- **Found by:** the first run of `TestPausedTransactionBesideASchemaChangeHasASerialResult`, which was written for K1012.
- **Symptom:** A transaction archived a table. Another one truncated and refilled it, or rewrote it. The first one's `TRUNCATE` or `DROP` then committed, and the new rows were in neither table. It needed no partitions.
- **Cause:** The check of early reads looked for commits under the key prefix that was read, and the other migration had replaced that. The comparison of definitions ran at a write and at a rebase, and the transaction had neither after the other's commit.
- **Fix:** The check of early reads also compares the definition that was read, by its name. The commit of a writer checks its reads also if it has changed the catalog.
- **Cost:** None outside of that conflict.
- **Test:** `TestMigrationConflictsWithAnotherOneBetweenItsReadAndItsLock` and `TestWriterThatCreatesATableConflictsWithAChangeOfItsSource` in `internal/integration/ddl`.
