# K68: Errors and EXPLAIN ANALYZE show values that a role may not read

Status: fixed

- **Found by:** independent testing of guards
- **Symptom:** A condition on a computed column of a view, an error inside a `CHECK`, and a constraint error after a rename showed hidden values. `EXPLAIN ANALYZE` showed the row counts of a subquery in a view.
- **Cause:** The barrier judged a condition before the view's expressions were substituted into it. Errors were redacted by table name, and only in their detail. Subqueries of a select list are not in the tree that was checked for hidden rows.
- **Fix:** A condition on a column whose definition can fail stays above the barrier. Errors carry the relation's ID, and a failed `CHECK` evaluation has a message without values. A view with any subquery is a barrier.
- **Cost:** For a role that cannot read the tables, a condition on a computed column of a view runs after the view's joins.
- **Test:** `TestComputedColumnsOfViewsRevealNothing` and `TestConstraintErrorsRevealNoUnreadableValue` in `internal/integration/auth`
