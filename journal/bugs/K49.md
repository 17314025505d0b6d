# K49: Nested rollbacks make a commit ignore schema changes

Status: fixed

- **Found by:** independent testing of schemas
- **Symptom:** After two `ROLLBACK TO` around an `ALTER TABLE`, a committed row was lost to a `TRUNCATE`, missing from a valid index, or violated a valid check.
- **Cause:** The inner rollback removed each written definition that was not the savepoint's, including the committed one of an earlier write.
- **Fix:** A savepoint records the length of the list of written definitions, and a rollback truncates the list to it.
- **Cost:** None.
- **Test:** `TestCommitChecksATableAfterNestedRollbacks` in `internal/integration/ddl`
