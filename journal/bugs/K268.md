# K268: `json_agg` of a whole row is refused after an outer join

Status: fixed

- **Found by:** independent testing of the clients
- **Symptom:** `SELECT json_agg(r) FROM payments p LEFT JOIN refunds r ...` fails with 0A000, though the manual lists it.
- **Cause:** There is no row type, and only `count` could tell an unmatched row from one of NULLs.
- **Fix:** All such functions test the table's key, or a `NOT NULL` column that the subquery or view reads. An item without one, such as a function or a union, is still refused, and the manual says so.
- **Cost:** None.
- **Test:** `testdata/queries/whole_rows.sql` in `internal/sql/sqltest`
