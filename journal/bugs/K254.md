# K254: A scalar subquery with `*` or `VALUES` has no column name

Status: open

- **Found by:** a review of the fixes
- **Symptom:** The column of `SELECT (WITH w AS (SELECT 1 AS x) TABLE w)` is named `?column?`, not `x`. So is a cast of an `IN` subquery. An alias avoids this.
- **Cause:** The name comes from the syntax of the subquery's first output.
- **Failed attempt:** Taking the name of the bound column changed stored views ([K292](K292.md)), and was undone. A fix needs views that record their naming rule. It would also reject statements that work today and that PostgreSQL finds ambiguous, such as `SELECT id FROM (SELECT id, (SELECT * FROM batch) FROM items) q`.
- **Test:** The expected failure `TestScalarSubqueryHasTheNameOfItsColumn` in `internal/sql/sqltest`
