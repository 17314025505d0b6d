# K244: currval runs before the nextval of a lazy subquery

Status: open

- **Found by:** independent testing of the fixes
- **Symptom:** `SELECT (SELECT currval('s')), id FROM (SELECT coalesce((SELECT nextval('s')), 0) AS id) q` returns the previous value as `currval`. So do the same query with `WITH`, and a later `currval` in an argument of a set-returning function. If `id` is unused, `nextval` never runs. This is a regression from 0.1.0.
- **Cause:** Since [K138](K138.md) and [K233](K233.md), both InitPlans are lazy, so they run in the order of their first use, which inlining and column pruning change.
- **Fix:** None yet.
- **Cost:** None.
- **Test:** `TestCurrvalFollowsAConditionalSubquery` and `TestCurrvalInASetFunctionFollowsAConditionalSubquery` in `internal/gateway`, expected failures
