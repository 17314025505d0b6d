# K1515: ON CONFLICT with other locks gets 40001 beside a long build of a unique index

Status: open

- **Found by:** the work on [L33](L33.md).
- **Symptom:** Only a building index refuses the row. A transaction with row or advisory locks waits for 10 s and then fails with 40001, and one with a table lock fails at once.
- **Cause:** The build may need a lock that the waiter keeps, and that wait is no edge of the [deadlock search](../deadlock-search.md).
- **Tried:** On paper only. With such an edge, the victim would be the build.
- **Workaround:** Retry the transaction after the build.
- **Test:** `TestOnConflictWithARowLockWaitsForALongBuild` in `internal/integration/ddl`, an expected failure.
