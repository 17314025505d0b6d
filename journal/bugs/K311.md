# K311: The first operand of `CASE` runs its subquery early

Status: fixed

- **Found by:** independent testing of the fixes
- **Symptom:** Above a join of two `set_config` calls, `coalesce((SELECT current_setting(...)), '')` returned the previous setting. No release had this bug.
- **Cause:** The fix of [K307](K307.md) ran the InitPlans of first operands before the query, which 0.2.0 did only for `FROM` items.
- **Fix:** They run first only within a `FROM` or `WITH` item.
- **Cost:** None.
- **Test:** `TestStatefulCallsInSubqueries` in `internal/sql/sqltest`
