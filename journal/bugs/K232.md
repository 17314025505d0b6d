# K232: Two references to a `WITH` query with a volatile subquery see different rows

Status: fixed

- **Found by:** independent testing of the fixes
- **Symptom:** `WITH w AS (SELECT (SELECT gen_random_uuid())) TABLE w UNION TABLE w` returned two rows, as in 0.1.0.
- **Cause:** The subquery is an InitPlan outside the query's tree, so the query did not count as volatile, and each reference got its own copy.
- **Fix:** A `WITH` query with several references is stored if it reads a volatile InitPlan, also through others.
- **Cost:** Its rows take memory or disk at the gateway.
- **Test:** `TestStatefulCallsKeepTheirNumberAndOrder` in `internal/sql/sqltest`
