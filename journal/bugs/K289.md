# K289: A lazy InitPlan keeps a subquery from becoming a join

Status: fixed

- **Found by:** independent testing of the fixes
- **Symptom:** An `EXISTS` that read the `nextval` of a `WITH` item, or any scalar subquery after `set_config`, scanned its table once per row. No release had this bug.
- **Cause:** The fix of [K244](K244.md) kept such subqueries correlated, because a hash join runs its right input first.
- **Fix:** They become joins again; [K287](K287.md) keeps the order. After `set_config`, only InitPlans that may read a setting are lazy. A `WITH` item that a condition reads outside `CASE` and `COALESCE` runs before the query, so that the stores can evaluate the condition.
- **Cost:** That item runs even if no row reaches the condition, as in 0.2.0.
- **Test:** `TestSubqueryThatReadsALazyInitPlanBecomesAJoin` in `internal/sql/sqltest`
