# K1114: Three forms of a subquery with nextval run it more or less often than PostgreSQL

Status: fixed

- **Found by:** independent testing of the fix of L13.
- **Symptom:** `(SELECT nextval('s'))` in a select list does not run if `OFFSET` discards all rows; before that fix it did, as in PostgreSQL. It runs although no row needs it in an empty operand of `UNION ALL`, and in `IN (SELECT nextval('s'))` over no rows. The statement's rows are right; only the sequence and `currval` differ.
- **Cause:** Only a list with a direct stateful call was evaluated below its `OFFSET`. The columns of a `UNION` did not count as a list of outputs. `IN` became a join, which reads its right input first.
- **Fix:** A use of such a subquery counts as a stateful call for `OFFSET`, and the columns of a `UNION` as a list. In a list of outputs, an uncorrelated `IN`, `ANY` or `ALL` of one column whose own text has a side effect becomes a comparison with a lazy array.
- **Cost:** That comparison searches the array for each row, instead of a hash table; not timed. In a condition, or with several columns, the subquery still runs first, as [L13](L13.md) describes.
- **Test:** `TestSubqueryWithNextvalRunsWherePostgreSQLRunsIt` in `internal/sql/sqltest`.
