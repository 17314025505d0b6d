# K138: A subquery or a join key runs before its guard

Status: partly fixed

- **Found by:** a review of the manual against its promises
- **Symptom:** `CASE WHEN d <> 0 THEN (SELECT sum(i / d) ...) END` fails with 22012. So does a cast in a join equality whose guard needs both tables. No result is wrong.
- **Cause:** A subquery becomes a join or an InitPlan below the expression that uses it, and a hash join computes its keys for all rows.
- **Fix:** The select list of a scalar subquery moves to the enclosing expression. An InitPlan keeps its error until its value is used, and `CASE` and `COALESCE` guard a subquery with a side effect. Still open: errors of correlated and `IN` subqueries and of join keys, and of InitPlans beside a view that hides rows, where a deferred error would reveal them.
- **Failed attempt:** A second plan ran the subquery per guarded row if the first plan failed. The first result had to be stored, so large results failed with 53200 (K234), and `nextval` ran twice. It also missed `ntile`, `percentile_cont`, the arguments of set-returning functions and the conditions of outer joins. It was removed. Always running per row would cost 0.5 ms each; errors that travel as values were not tried.
- **Cost:** Speed was not measured.
- **Test:** `testdata/queries/guarded_subqueries.sql`, and the expected failure `TestGuardsPrecedeSubqueriesAndJoinKeys`, in `internal/sql/sqltest`
