# K170: A query at REPEATABLE READ is denied after its table is dropped

Status: fixed

- **Found by:** the author of the fix of K146
- **Symptom:** A role with a grant on a table gets 42501 from a new query once the table is dropped, although its snapshot still has the table. 0.1.0 does the same.
- **Cause:** A statement is checked against the current catalog, in which a dropped table had no grants.
- **Fix:** An open transaction uses the grants that the table had at its `DROP`, as a cursor does (K169).
- **Cost:** The query is still denied if a new table of that name lacks the grant. [K183](K183.md) covers reads of the past.
- **Test:** `TestRepeatableReadKeepsTheGrantsOfADroppedTable` and `TestGrantOnADroppedTableOutlastsLaterGrants` in `internal/integration/auth`
