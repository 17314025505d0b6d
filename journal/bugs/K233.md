# K233: A lazy subquery with a side effect runs after later ones

Status: fixed

- **Found by:** independent testing of the fixes
- **Symptom:** `SELECT coalesce((SELECT nextval('s')), 0), (SELECT currval('s'))` returned the previous value as `currval`. No release had this bug.
- **Cause:** The fix of K138 made the first InitPlan lazy, and left the second eager.
- **Fix:** Later InitPlans that call a function of the session are lazy too. If one stores rows, which cannot be lazy, the earlier ones become eager.
- **Cost:** In that last case, a subquery with a side effect runs even in a branch that is not taken, as in 0.1.0.
- **Test:** `TestStatefulCallsKeepTheirNumberAndOrder` in `internal/sql/sqltest`
