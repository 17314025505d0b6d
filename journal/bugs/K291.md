# K291: A key range reads `currval` before an earlier `nextval` subquery

Status: fixed

- **Found by:** independent testing of the fixes
- **Symptom:** `WHERE (SELECT nextval('s')) > 0 AND id = (SELECT currval('s'))` selected the row of the previous value, and the right input of a `FULL JOIN` read that value too. No release had this bug.
- **Cause:** Since [K238](K238.md) both subqueries run at their first use. A key range is evaluated before the filter, and a hash table is built before the left input runs.
- **Fix:** These InitPlans run before the query, as they are written; see [K307](K307.md).
- **Cost:** They run even if no row needs them, as in 0.2.0.
- **Later:** [One rule](../side-effect-order.md) replaced this fix: no InitPlan is lazy, and a statement whose plan could decide the order is refused.
- **Test:** `TestStatefulCallsInSubqueries` in `internal/sql/sqltest`
