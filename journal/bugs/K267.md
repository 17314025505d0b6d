# K267: A filter fails on a row that `EXCEPT` removes

Status: fixed

- **Found by:** independent testing of the clients
- **Symptom:** `SELECT * FROM (... EXCEPT ...) q WHERE reference::int > 10` fails with 22P02 for a removed row.
- **Cause:** Conditions moved into both inputs of `EXCEPT` and `INTERSECT`.
- **Fix:** One that can fail stays above, and the inputs get a copy that keeps the rows for which it fails. `MATERIALIZED` still does not keep a condition above a join, as the manual says.
- **Cost:** The remaining rows evaluate the condition twice.
- **Test:** `testdata/queries/set_operations.sql` in `internal/sql/sqltest`
