# K196: A filter that is pushed into `EXCEPT` tells equal values apart

Status: fixed

- **Found by:** reading the optimizer for the fix of K10
- **Symptom:** `SELECT * FROM (SELECT 1.0 AS n EXCEPT SELECT 1.00) s WHERE n::text = '1.0'` returned a row.
- **Cause:** The filter moved into both operands, and removed the right row but not the equal left one.
- **Fix:** A function or cast of a type whose equal values can differ stays above `INTERSECT` and `EXCEPT`.
- **Cost:** Such a filter runs later. Speed was not measured.
- **Test:** `testdata/sessions/bpchar.sql` in `internal/sql/sqltest`
