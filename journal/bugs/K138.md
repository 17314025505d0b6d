# K138: A subquery or a join key runs before its guard

Status: open

- **Found by:** a review of the manual against its promises
- **Symptom:** `CASE WHEN d <> 0 THEN (SELECT sum(i / d) ...) END` fails with 22012. So does a cast in a join equality whose guard needs both tables. No result is wrong.
- **Cause:** A subquery becomes a join or an InitPlan below the expression that uses it, and a hash join computes its keys for all rows.
- **Fix:** Partial: the select list of a scalar subquery moves to the enclosing expression, so `(SELECT sum(i) / d ...)` is guarded. Its conditions and aggregate arguments are not, nor some select lists of subqueries that may return several rows. That needs either one execution per outer row, at about 0.5 ms each, or errors that travel as values; neither was built.
- **Cost:** Speed was not measured.
- **Test:** `testdata/queries/guarded_subqueries.sql`, and the expected failure `TestGuardsPrecedeSubqueriesAndJoinKeys`, in `internal/sql/sqltest`
