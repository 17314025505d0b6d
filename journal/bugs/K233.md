# K233: A lazy subquery with a side effect runs after later ones

Status: fixed

- **Found by:** independent testing of the fixes
- **Symptom:** `SELECT coalesce((SELECT nextval('s')), 0), (SELECT currval('s'))` returned the previous value as `currval`. No release had this bug.
- **Cause:** The fix of K138 made the first InitPlan lazy, and left the second eager.
- **Fix:** Every InitPlan with a stateful call runs at its first use; see [K238](K238.md).
- **Cost:** That of K238.
- **Later:** [One rule](../side-effect-order.md) replaced this fix: no InitPlan is lazy, and a statement whose plan could decide the order is refused.
- **Test:** `TestStatefulCallsKeepTheirNumberAndOrder` in `internal/sql/sqltest`
