# K299: A guard reads a stale lazy subquery

Status: fixed

- **Found by:** independent testing of the fixes
- **Symptom:** `SELECT nextval('s'), CASE WHEN (SELECT currval('s')) = 2 THEN (SELECT ...) END` took the wrong branch. No release had this bug.
- **Cause:** The guard of [K138](K138.md) is a copy of the condition that runs below the select list, and so before its side effects.
- **Fix:** A subquery without a stateful call gets no guard if the condition has one, or if the statement calls `set_config`, which may change the time zone.
- **Cost:** K138 remains in those statements.
- **Test:** `TestStatefulCallsInSubqueries` in `internal/sql/sqltest`
