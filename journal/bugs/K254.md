# K254: A scalar subquery with `*` or `VALUES` has no column name

Status: fixed

- **Found by:** a review of the fixes
- **Symptom:** The column of `SELECT (WITH w AS (SELECT 1 AS x) TABLE w)` was named `?column?`, not `x`. So was a cast of an `IN` subquery.
- **Cause:** The name came from the syntax of the subquery's first output.
- **Failed attempt:** Taking the name of the bound column everywhere changed stored views ([K292](K292.md)), and was undone.
- **Fix:** A statement takes the name of the bound column, and stored SQL keeps the old rule. Where the rules differ, `CREATE VIEW` writes the new name into the stored text as an alias, and `pg_get_viewdef` adds the old one to the text of an older view.
  So each text means the same in every release and in PostgreSQL, and the catalog needs no field for the rule.
- **Cost:** As in PostgreSQL, `SELECT id FROM (SELECT id, (SELECT * FROM batch) FROM items) q` is now ambiguous if `batch` has a column `id`, and `ORDER BY id` prefers such an output. Replacing an older view with such a column needs the alias `"?column?"`.
- **Regression:** [K1412](K1412.md).
- **Test:** `TestScalarSubqueryHasTheNameOfItsColumn` and `TestUnnamedSubqueryKeepsItsNameInAView` in `internal/sql/sqltest`
