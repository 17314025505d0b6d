# L33: ON CONFLICT fails with 40001 beside the build of a unique index

Status: fixed

- **Found by:** the history checker, which then exempted it.
- **Symptom:** `INSERT ... ON CONFLICT DO NOTHING` failed with 40001 if only a building index refused its row, even in a transaction that had arrived whole.
- **Cause:** Skipping the row would lose it if the build fails, and the error allowed no rerun.
- **Fix:** The transaction waits until the index is valid or gone, with `lock_timeout`, and is rerun as after any change of its table. The checker's exemption is removed.
- **Remains:** The build may need a lock that the waiter keeps. So a waiter with row or advisory locks gets 40001 after 10 s, and a holder of table locks at once. In the search for deadlocks, the victim would be the build. This is [K1515](K1515.md).
- **Test:** `TestOnConflictWaitsForTheBuildOfTheIndexThatRefusesItsRow` and `TestOnConflictSkipsNoRowForAnIndexWhoseBuildFails` in `internal/integration/ddl`.
