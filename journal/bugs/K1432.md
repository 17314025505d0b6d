# K1432: A large DELETE after a dropped foreign key never commits

Status: fixed

- **Found by:** a tester of staged changes. Release 0.5.1 has it too.
- **Symptom:** A holder of table locks inserted a reference to a unique column, dropped the foreign key, and deleted the parent's rows in a staged statement. Its commit failed with 40001 after 100 reruns.
- **Cause:** The commit verifies each referenced index entry that the transaction has not written, so a staged statement must keep its writes of those entries in the buffer. It was told of them only if its table still had a foreign key.
- **Fix:** Every writer gets the transaction's references.
- **Test:** `TestStagedChangeRemovesAKeyThatADroppedForeignKeyHasReferredTo` in `internal/integration/queries`.
