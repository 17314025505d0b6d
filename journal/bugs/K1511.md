# K1511: A WITH cascades a new key to a row that another cascade deletes

Status: open

- **Found by:** the work on [K1387](K1387.md), by comparison with PostgreSQL 15.
- **Symptom:** `parents` refers to `owners` with `ON DELETE CASCADE`, and `children` to `parents` with both cascades. `WITH removed AS (DELETE FROM owners) UPDATE parents SET id = 2` succeeds and deletes all three rows. PostgreSQL fails with 23503. No orphan results, and the outcome is that of the two statements in turn.
- **Cause:** The references that an action writes are checked after all actions, when the row is gone. PostgreSQL checks the child's new key after the deletion of its parent, but before the action of that deletion.
- **Tried:** The fix of K1387 orders the checks of the statement's own parts. None was built for those of actions: it needs one queue of checks and actions in the order of their writes, which changes every cascade, only to refuse a statement with a consistent result.
- **Workaround:** Use separate statements.
- **Test:** `TestWithCannotCascadeAKeyThatAnotherCascadeDeletes` in `internal/integration/queries`, an expected failure.
