# K238: An unused `setval` subquery still runs

Status: partly fixed

- **Found by:** independent testing of the fixes
- **Symptom:** `(SELECT setval(...))` resets the sequence in an untaken `CASE` branch over several rows, or in the select list of a query without rows. `SELECT nextval('s'), (SELECT currval('s'))` runs the subquery first. 0.1.0 does the same.
- **Cause:** The compiler of batch expressions evaluated the constant results of a `CASE`, and the list of an `IN`, beforehand. Outside `CASE` and `COALESCE`, an InitPlan runs before its query.
- **Fix:** The compiler no longer evaluates a lazy subquery beforehand. The rest is open: making every such InitPlan lazy would move filters such as `id = (SELECT currval('s'))` to the gateway, and was not tried.
- **Cost:** None.
- **Test:** `TestStatefulCallsKeepTheirNumberAndOrder`, and the expected failure `TestSubqueryWithSideEffectRunsOnlyForRows`, in `internal/sql/sqltest`
