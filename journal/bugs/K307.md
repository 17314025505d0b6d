# K307: Other key ranges read a stale `currval`

Status: fixed

- **Found by:** independent testing of the fixes
- **Symptom:** [K291](K291.md) remained with `currval` in an `IN` subquery or in `HAVING`. No release had this bug.
- **Cause:** The optimizer moves conditions, and with them the first use of an InitPlan.
- **Fix:** If a condition reads an InitPlan with a side effect, the InitPlans run before the query, as they are written.
- **Cost:** [K238](K238.md) remains in conditions.
- **Later:** [One rule](../side-effect-order.md) replaced this fix: no InitPlan is lazy, and a statement whose plan could decide the order is refused.
- **Test:** `TestStatefulCallsInSubqueries` in `internal/sql/sqltest`
