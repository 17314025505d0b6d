# K287: `IN` reads only the first row of a stateful subquery

Status: fixed

- **Found by:** independent testing of the fixes
- **Symptom:** Beside `nextval` in a query of one row, `NOT IN` over a subquery with `currval` was true for a member. No release had this bug.
- **Cause:** The fix of [K244](K244.md) ran that join as an `Apply`, to run its left input first. `lowerApply` did not expect join keys, and so limited the subquery to one row.
- **Fix:** It stays a hash join, and its InitPlans run before the query; see [K238](K238.md).
- **Cost:** [K300](K300.md) stays open.
- **Later:** [One rule](../side-effect-order.md) replaced this fix: no InitPlan is lazy, and a statement whose plan could decide the order is refused.
- **Test:** `TestStatefulCallsInSubqueries` in `internal/sql/sqltest`
