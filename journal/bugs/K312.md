# K312: An `IN` subquery precedes the lazy `nextval` of its input row

Status: fixed

- **Found by:** independent testing of the fixes
- **Symptom:** `currval` in an `IN` subquery ran before `coalesce(batch, (SELECT nextval('s')))` in `FROM`. No release had this bug.
- **Cause:** The join builds its right input first, and the InitPlan in a branch of `COALESCE` stayed lazy.
- **Fix:** Where the plan would decide the order ([K238](K238.md)), all InitPlans of `FROM` and `WITH` items run before the query.
- **Cost:** They then run even in a branch that is not taken, as in 0.2.0.
- **Later:** [One rule](../side-effect-order.md) replaced this fix: no InitPlan is lazy, and a statement whose plan could decide the order is refused.
- **Test:** `TestStatefulCallsInSubqueries` in `internal/sql/sqltest`
