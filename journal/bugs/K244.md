# K244: currval runs before the nextval of a lazy subquery

Status: fixed

- **Found by:** independent testing of the fixes
- **Symptom:** `SELECT (SELECT currval('s')), id FROM (SELECT coalesce((SELECT nextval('s')), 0) AS id) q` returns the previous value as `currval`. So do the same query with `WITH`, and a later `currval` in an argument of a set-returning function. If `id` is unused, `nextval` never runs. This is a regression from 0.1.0.
- **Cause:** Since [K138](K138.md) and [K233](K233.md), both InitPlans are lazy, so they run in the order of their first use, which inlining and column pruning change.
- **Fix:** The rule of [K238](K238.md): a reference to a lazy InitPlan is a stateful call, which is neither pruned nor inlined. Sort keys, set-returning functions and joined subqueries run below the select list, so the binder first projects the outputs that PostgreSQL evaluates before them. `INTERSECT` and `EXCEPT` run a left input with a side effect first.
- **Failed attempts:** 0.2.0 made all InitPlans eager in some statements, which missed set-returning functions and ran untaken branches. Running at the first use alone broke sorts, unions and correlated subqueries that the eager order had got right; a comparison of 480 statements with PostgreSQL and both releases showed that. 108 that were wrong in 0.2.0 are right, and 55 still differ, 7 of which 0.1.0 got right: see [K300](K300.md), the rest of K238, and the order of calls in the manual.
- **Cost:** That of K238.
- **Later:** [One rule](../side-effect-order.md) replaced this fix: no InitPlan is lazy, and a statement whose plan could decide the order is refused.
- **Test:** `TestCurrvalBesideAConditionalSubqueryIsRefused` in `internal/integration/isolation`; `TestStatefulCallsInSubqueries` in `internal/sql/sqltest`
