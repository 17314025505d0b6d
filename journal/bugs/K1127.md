# K1127: A comment on a new index makes its build block writers

Status: fixed

- **Found by:** independent testing of the fix of K1006, which caused it. No release has it.
- **Symptom:** `CREATE INDEX i ...; COMMENT ON INDEX i ...` in one transaction was built under the table's lock.
- **Cause:** The removal of a pending index or constraint left its comment, so a failure could not undo the whole transaction.
- **Fix:** It removes the comment too.
- **Cost:** None.
- **Test:** `TestCommentOnANewIndexKeepsItsBuildOnline` in `internal/integration/ddl`.
