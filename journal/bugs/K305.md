# K305: A join after a side effect cannot spill

Status: fixed

- **Found by:** independent testing of the fixes
- **Symptom:** An anti join beside a batch number from `nextval` failed with 53200. No release had this bug.
- **Cause:** A hash table that was built after the first left row, for [K287](K287.md), had to fit in memory.
- **Fix:** That kind of join is removed. Its InitPlans run before the query; see [K238](K238.md).
- **Cost:** [K300](K300.md) stays open.
- **Later:** [One rule](../side-effect-order.md) replaced this fix: no InitPlan is lazy, and a statement whose plan could decide the order is refused.
- **Test:** `TestJoinAfterASideEffectSpills` in `internal/sql/sqltest`
