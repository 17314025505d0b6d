# K138: A subquery or a join key runs before its guard

Status: partly fixed

- **Found by:** a review of the manual against its promises
- **Symptom:** `CASE WHEN d <> 0 THEN (SELECT sum(i / d) ...) END` fails with 22012. So does a cast in a join equality whose guard needs both tables. No result is wrong.
- **Cause:** A subquery becomes a join or an InitPlan below the expression that uses it, and a hash join computes its keys for all rows.
- **Fix:** The select list of a scalar subquery moves to the enclosing expression, and an InitPlan keeps its error until its value is used. For a joined subquery that can fail, the optimizer derives from `CASE`, `COALESCE`, `AND`, `OR` and `FILTER` the condition under which its result is read. An `Apply` skips the other rows, and a join evaluates nothing that can fail for them. The conditions of an outer join on its left row guard its left keys.
- **Second fix:** A join still computed the expressions over only the subquery's own rows for all of them. Such a query gets a [fallback](../subquery-fallback.md), which runs after that error.
- **Not a difference:** The hash joins of PostgreSQL also compute a key before a guard that needs both tables, and fail for the statement that the test had expected to pass.
- **Still open:** A subquery whose fallback times out, such as a fallible condition in a large table without an index on the correlated column; an error after the first row; a guard that is volatile, needs a column of another query level or of the other side of an outer join, or lies above the stored input of grouping sets; InitPlans beside a view that hides rows, where a deferred error would reveal them.
- **Failed attempt:** A second plan ran the subquery per guarded row if the first plan failed. The first result had to be stored, so large results failed with 53200 (K234), and `nextval` ran twice. It also missed `ntile`, `percentile_cont`, the arguments of set-returning functions and the conditions of outer joins. It was removed. Always running per row would cost 0.5 ms each; errors that travel as values were not tried.
- **Other failed attempts:** The guard as a condition of every join made `OR EXISTS` over 500,000 rows with 100 keys take 9 s instead of 10 ms. Replacing the values of an unneeded `IN` subquery by NULL would remove its `LIMIT` and change the filters of its views.
- **Cost:** The guard is evaluated twice. Of 21 guarded queries over 500,000 rows, three alternating runs each, the worst medians went from 12 to 22 ms and from 46 to 82 ms, on loaded cores.
- **Test:** `TestSubqueriesDoNotFailForExcludedRows`, `testdata/queries/guarded_subqueries.sql`, `TestGuardsPrecedeSubqueries`, and the expected failure `TestGuardsPrecedeSubqueriesOfGroupingSetsAndOuterJoins`, in `internal/sql/sqltest`; `TestSlowFallbackDelaysAnErrorBySeconds` and the expected failure `TestSlowSubqueryDoesNotFailForAnUnneededRow` in `internal/integration/queries`.
