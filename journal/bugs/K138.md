# K138: A subquery or a join key runs before its guard

Status: partly fixed

- **Found by:** a review of the manual against its promises
- **Symptom:** `CASE WHEN d <> 0 THEN (SELECT sum(i / d) ...) END` fails with 22012. So does a cast in a join equality whose guard needs both tables. No result is wrong.
- **Cause:** A subquery becomes a join or an InitPlan below the expression that uses it, and a hash join computes its keys for all rows.
- **Fix:** An InitPlan keeps its error until its value is used, and one with a side effect under `CASE` or `COALESCE` does not run before. A query with another fallible subquery under `CASE` or `COALESCE` gets a second plan, which runs that subquery only for the rows that reach it, and which runs only if the first fails. Using it always would cost 0.5 ms per row in queries that never fail. Still open: `AND` and `OR` before a correlated subquery or a join key, for which PostgreSQL promises no order; volatile guards; and InitPlans beside a view that hides rows, where a deferred error would reveal them.
- **Cost:** Such a query is optimized twice, and its result is stored before the first row is sent. A real error in it takes one execution per row to report. Speed was not measured.
- **Test:** `testdata/queries/guarded_subqueries.sql`, and the expected failure `TestGuardsPrecedeSubqueriesAndJoinKeys`, in `internal/sql/sqltest`
