# K202: A repeated subquery in a view follows the reader's time zone

Status: fixed

- **Found by:** independent testing of the clients
- **Symptom:** In a view with `GROUP BY` or `DISTINCT`, two copies of a subquery with a date literal had different values, or the view failed with 42803. No release had this bug.
- **Cause:** A repeated subquery was not bound again, so only the literals of its first copy were replaced by their values.
- **Fix:** Each copy is bound while the literals are replaced.
- **Cost:** None.
- **Test:** `TestStoredLiteralWithSeveralTypes` in `internal/sql/sqltest`
