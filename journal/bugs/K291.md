# K291: A key range reads `currval` before an earlier `nextval` subquery

Status: fixed

- **Found by:** independent testing of the fixes
- **Symptom:** `WHERE (SELECT nextval('s')) > 0 AND id = (SELECT currval('s'))` selected the row of the previous value, and the right input of a `FULL JOIN` read that value too. No release had this bug.
- **Cause:** Since [K238](K238.md) both subqueries run at their first use. A key range is evaluated before the filter, and a hash table is built before the left input runs.
- **Fix:** The earlier row-independent conditions guard an operand with a stateful call. A full join builds its table after the first left row, like the joins of [K287](K287.md).
- **Cost:** That table cannot spill.
- **Test:** `TestSubqueriesRunAtTheirFirstUse` in `internal/sql/sqltest`
