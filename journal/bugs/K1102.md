# K1102: An import that ROLLBACK TO has undone refuses other sessions' inserts

Status: fixed

- **Found by:** independent testing of 0.4.0. It is one of the false errors of K1060.
- **Symptom:** After an import, a savepoint, a second import and `ROLLBACK TO`, another session's insert of an undone key failed with 40001 after 10 s.
- **Cause:** The gateway told the stores of the discard only if the transaction had staged changes, or at its next staging or commit.
- **Fix:** It always tells them at once.
- **Cost:** That `ROLLBACK TO` waits for one log entry in each region of the transaction's stagings.
- **Test:** `TestImportThatASavepointHasUndoneRefusesNoInsert` in `internal/integration/queries`
