# K55: IN compares a real column as double precision

Status: fixed

- **Found by:** independent testing of schemas and types
- **Symptom:** `rate IN (0.029, 0.015)` matched no row of a `real` column, so `DELETE ... NOT IN` deleted those rows.
- **Cause:** The whole list used the type rule of the binary operator.
- **Fix:** As in PostgreSQL, the items without columns first get a common type with the operand, and every other item is compared by its own type.
- **Cost:** None known.
- **Test:** `testdata/queries/in_lists.sql` in `internal/sql/sqltest`
