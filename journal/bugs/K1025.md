# K1025: A staged insert reports a false duplicate after a lost row lock

Status: fixed

- **Found by:** independent testing of 0.4.0, with a paused gateway.
- **Symptom:** A transaction took a number from a counter `FOR UPDATE`, lost that lock, and imported rows with the number. It got 23505 instead of 40001, which a client takes for "already stored".
- **Cause:** Only the unstaged insert checked the row locks before it reported a duplicate. That check also left out shared locks and all other constraints.
- **Fix:** `attributeToLostLock` runs for each error of class 23 of a statement or a commit, and checks exclusive and shared locks. A failed flush first releases the locks of its rows, because the check would take their staged changes for another writer's.
- **Same family:** A staged insert of a key that its own transaction had referred to waited for that lock without an end. It now takes the unstaged path, and fails with 23505.
- **Cost:** Up to two round trips before such an error, if the transaction holds locks from earlier statements.
- **Test:** `TestLostLockIsReportedInPlaceOfAViolation` and `TestStagedInsertOfAKeyThatItsTransactionRefersToIsADuplicate` in `internal/integration/isolation`.
