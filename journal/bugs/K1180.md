# K1180: Adding a check that calls nextval fails with an internal error

Status: fixed

- **Found by:** the tests of [K1038](K1038.md)
- **Symptom:** `ALTER TABLE ... ADD CHECK (nextval('s') > 0)` outside a transaction block gave XX000 on a table with rows.
- **Cause:** That validation follows the commit, and `nextval` asked the session's transaction, which had ended, whether its snapshot was stale.
- **Fix:** Without a transaction, the snapshot is not stale.
- **Test:** `TestCheckWithNextvalIsValidatedAfterTheCommit` in `internal/sql/sqltest`.
