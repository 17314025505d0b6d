# K1385: COMMIT does not end after a large UPDATE of a parent and references to it

Status: fixed

- **Found by:** a tester of the fix of [L35](L35.md). No release has it.
- **Symptom:** `BEGIN; UPDATE accounts SET balance = ...; INSERT INTO entries SELECT ... FROM accounts; COMMIT` with 400,000 rows stayed in `COMMIT` until `statement_timeout`. Release 0.5.1 committed in 6 s. The references also blocked updates of parent rows that the transaction had not changed.
- **Cause:** Any write of a parent in a transaction with staged rows made later references lock `FOR SHARE`. That rule was meant for imports, and L35 began to stage the changes of parents. The commit's check of that many shared locks ran into [K1386](K1386.md).
- **Fix:** The rule is removed. After an import or staged changes a reference locks the index entry as usual: the lock request sees the transaction's staged removals and insertions, and the commit verifies each entry with an increment, which needs no check that expires.
- **Wrong at first:** The check of a large `DELETE` then kept a lock on each removed entry: 49,987 for 50,000 rows. It now releases the locks of all missing keys, and `TestLargeStatementsKeepFewRowLocks` counts those of indexes too.
- **Rejected:** Exempting only updates that keep the key. A large `DELETE`, upsert or change of keys would still have stalled. Keeping the rule for imports alone leaves out a `WITH` that inserts into the parent, which release 0.5.1 buffered.
- **Measured:** The `COMMIT` of the case took 1.9 and 2.5 s, in two runs on a loaded machine.
- **Test:** `TestReferencesAfterStagedChangesOfTheParentLockNoRow` and the "parent" cases of `TestStagedChangesWithForeignKeysEqualBufferedOnes` in `internal/integration/queries`, and `TestForeignKeyLeavesNoOrphanAfterLostLocksOfStagedChanges` in `internal/integration/isolation`.
