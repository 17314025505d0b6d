# K1114: Three forms of a subquery with nextval run it more or less often than PostgreSQL

Status: open

- **Found by:** independent testing of the fix of L13.
- **Symptom:** `(SELECT nextval('s'))` in a select list does not run if `OFFSET` discards all rows; before that fix it did, as in PostgreSQL. It runs although no row needs it in an empty operand of `UNION ALL`, and in `IN (SELECT nextval('s'))` over no rows. The statement's rows are right; only the sequence and `currval` differ.
- **Cause:** Not traced. Probably the list is evaluated after the `OFFSET`, and the other two uses are not among those that L13 made lazy.
- **Tried:** Nothing, for lack of time.
- **Test:** `TestSubqueryWithNextvalRunsWherePostgreSQLRunsIt` in `internal/sql/sqltest`, an expected failure.
