# K244: currval runs before the nextval of a lazy subquery

Status: partly fixed

- **Found by:** independent testing of the fixes
- **Symptom:** `SELECT (SELECT currval('s')), id FROM (SELECT coalesce((SELECT nextval('s')), 0) AS id) q` returns the previous value as `currval`. So do the same query with `WITH`, and a later `currval` in an argument of a set-returning function. If `id` is unused, `nextval` never runs. This is a regression from 0.1.0.
- **Cause:** Since [K138](K138.md) and [K233](K233.md), both InitPlans are lazy, so they run in the order of their first use, which inlining and column pruning change.
- **Fix:** All earlier InitPlans run before the query, as in 0.1.0, if a `FROM` or `WITH` item has a lazy one, or if a later one outside `CASE` and `COALESCE` calls a function of the session. Still open: a later lazy one that is read below the select list, as in `generate_series(1, coalesce((SELECT currval('s')), 0))`.
- **Cost:** In those statements, a subquery with a side effect runs even in a branch that is not taken, as in 0.1.0.
- **Test:** `TestCurrvalFollowsAConditionalSubquery`, and the expected failure `TestCurrvalInASetFunctionFollowsAConditionalSubquery`, in `internal/gateway`
