# K170: A query at REPEATABLE READ is denied after its table is dropped

Status: open

- **Found by:** the author of the fix of K146
- **Symptom:** A role with a grant on a table gets 42501 from a new query once the table is dropped, although its snapshot still has the table. 0.1.0 does the same.
- **Cause:** A statement is checked against the current catalog, in which a dropped table has no grants.
- **Fix:** None yet. The snapshot's own grants would ignore a `REVOKE` before the `DROP` (K169), so a fix needs those at the time of the `DROP`. Until then, retry the transaction.
- **Cost:** None.
- **Test:** `TestRepeatableReadKeepsTheGrantsOfADroppedTable` in `internal/gateway`, an expected failure
