# K289: A lazy InitPlan keeps a subquery from becoming a join

Status: fixed

- **Found by:** independent testing of the fixes
- **Symptom:** An `EXISTS` that read the `nextval` of a `WITH` item, or any scalar subquery after `set_config`, scanned its table once per row. No release had this bug.
- **Cause:** The fix of [K244](K244.md) kept such subqueries correlated, because a hash join runs its right input first.
- **Fix:** They become joins again, and their InitPlans run before the query; see [K238](K238.md). After `set_config`, only InitPlans that may read a setting are lazy.
- **Cost:** Those InitPlans run even if no row needs them, as in 0.2.0.
- **Later:** [One rule](../side-effect-order.md) replaced this fix: no InitPlan is lazy, and a statement whose plan could decide the order is refused.
- **Test:** `TestSubqueryThatReadsAStatefulInitPlanBecomesAJoin` in `internal/sql/sqltest`
