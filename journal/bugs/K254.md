# K254: A scalar subquery with `*` or `VALUES` has no column name

Status: fixed

- **Found by:** a review of the fixes
- **Symptom:** The column of `SELECT (WITH w AS (SELECT 1 AS x) TABLE w)` is named `?column?`, not `x`.
- **Cause:** The name came from the syntax of the subquery's first output.
- **Fix:** It is the name of the bound column.
- **Cost:** None.
- **Test:** `testdata/queries/select_lists.sql` in `internal/sql/sqltest`
