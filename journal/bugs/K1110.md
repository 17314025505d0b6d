# K1110: A volatile subquery runs again for rechecked rows

Status: fixed

- **Found by:** independent testing of the fix of L13, which did not cause it.
- **Symptom:** `UPDATE payments SET batch_id = (SELECT nextval('batches'))` waited for a row that its holder then updated, and committed the values 1, 2 and 1. `random()`, `gen_random_uuid()`, `WITH` items and `FOR UPDATE` were affected alike.
- **Cause:** A recheck is a second plan of the statement, and ran all its subqueries again.
- **Fix:** The planner numbers the InitPlans whose results may vary, and all executions of a statement share them through `exec.SubqueryResults`. In a statement that can be rechecked, a volatile uncorrelated subquery, view or function in `FROM`, or subquery of `IN` or a row assignment, is now stored like a `WITH` item, so that covers it too.
- **Rejected:** Reporting the changed row as a conflict is smaller, but gives 40001 where PostgreSQL succeeds. Storing a subquery exactly like a volatile `WITH` item kept conditions out of it, so it drew values for discarded rows; it now accepts those on one column.
- **Cost:** Such rows stay in memory, or spilled, until the statement ends, under a budget of their own. Not timed; statements without such a subquery have the same plans.
- **Test:** `volatile_recheck_test.go` in `internal/integration/isolation`.
