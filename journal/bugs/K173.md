# K173: Two quadratic loops of the planner ignore the timeout

Status: fixed

- **Found by:** independent testing of queries
- **Symptom:** Statements with thousands of volatile calls ran far beyond `statement_timeout`. No release had this bug.
- **Cause:** The fix of K62 compared all pairs of volatile outputs, and of `nextval` calls.
- **Fix:** Outputs are looked up by their text. Calls are grouped by their sequence.
- **Cost:** None.
- **Test:** `TestManyStatefulCallsAreNotComparedInPairs` in `internal/sql/sqltest`. The outputs were checked only on real processes.
