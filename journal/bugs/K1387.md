# K1387: A WITH that deletes a parent applies the action to the child that it inserts

Status: fixed

- **Found by:** a tester's comparison with PostgreSQL 15. Release 0.5.1 has it too.
- **Symptom:** `WITH d AS (DELETE FROM p) INSERT INTO c VALUES (1, 1)` with `ON DELETE CASCADE`, `SET NULL` or `SET DEFAULT` reported `INSERT 0 1`, and the action deleted or changed the new row. PostgreSQL fails with 23503. No orphan resulted.
- **Cause:** `enforceForeignKeys` ran all actions before any check, and a check passes if no row has the reference any more. PostgreSQL runs both in the order of the writes, here the insert first.
- **Fix:** The parts already run in PostgreSQL's order. Before the actions of a part, the new references of the earlier parts are checked. Actions that other actions cause still come after those of all parts, as in PostgreSQL.
- **Rejected:** Running all checks first would refuse `WITH i AS (INSERT INTO c ...) DELETE FROM p`, which PostgreSQL accepts.
- **Limit:** An item that another part reads runs to its end first. PostgreSQL alternates between the rows of both, and leaves that order unspecified.
  The references that an action writes are checked after all actions. So where one part cascades a new key to a row, and another part's cascade deletes both, both actions apply; PostgreSQL fails with 23503 between them: [K1511](K1511.md).
- **Cost:** None: the same checks run earlier.
- **Test:** `TestWithCannotReferToTheKeyThatItDeletes` in `internal/integration/queries`, `testdata/foreign_keys.sql` in `internal/integration/protocol`, and `TestGeneratedStatementPartsWithForeignKeys` in `internal/sql/sqltest`.
