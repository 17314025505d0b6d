# K1387: A WITH that deletes a parent applies the action to the child that it inserts

Status: open

- **Found by:** a tester's comparison with PostgreSQL 15. Release 0.5.1 has it too.
- **Symptom:** `WITH d AS (DELETE FROM p) INSERT INTO c VALUES (1, 1)` with `ON DELETE CASCADE`, `SET NULL` or `SET DEFAULT` reports `INSERT 0 1`, and the action deletes or changes the new row. PostgreSQL fails with 23503. No orphan results.
- **Cause:** `enforceForeignKeys` runs all actions before any check, and a check passes if no row has the reference any more. PostgreSQL runs both in the order of the writes, here the insert first.
- **Tried:** Nothing. Checking first would refuse statements that PostgreSQL accepts, so a fix needs its order of the writes of all parts.
- **Workaround:** Use separate statements.
- **Test:** The expected failure `TestWithCannotReferToTheKeyThatItDeletes` in `internal/integration/queries`.
