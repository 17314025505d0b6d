# K259: SET NOT NULL validates another column after a concurrent rename

Status: fixed

- **Found by:** independent testing of the core
- **Symptom:** Another session swapped two column names between the commit of a pending `NOT NULL` and its validation. The statement succeeded on a column with a NULL. After a single rename, it failed with 42703 or 42P01.
- **Cause:** The validation planned the expression's original text against the current catalog.
- **Fix:** It takes the expression from the catalog that it plans against.
- **Cost:** None.
- **Test:** `TestNotNullValidatesItsColumnAfterAConcurrentRename` in `internal/integration/ddl`
