# K300: A joined subquery reads `currval` before the `nextval` of its row

Status: fixed

- **Found by:** independent testing of the fixes
- **Symptom:** Beside `nextval` in the select list, `(SELECT currval('s'))` within a correlated or `IN` subquery returns the value from before the statement, as in 0.2.0. PostgreSQL returns that of the first row.
- **Cause:** A join may run its inputs in any order, so its InitPlans run before the query.
- **First fix:** If the left input of a mark or left join is one row with a side effect, and the right input only reads the state, that row is stored before the join starts. So `SELECT set_config(...), 2 IN (SELECT ... current_setting(...))` sees the new setting. The join itself is unchanged. The regressions that narrowed [K238](K238.md) and [K313](K313.md) did not involve this fix.
- **What that left open:** Several left rows, a call in a scalar subquery within the joined one, an `IN` whose operand comes from that row, and an `IN` in a condition or beside a sort.
- **Failed attempts:** Storing that row for a condition or below `DISTINCT ON` broke 10 generated statements, in which PostgreSQL runs the subquery first. Running the subquery per row was hundreds of times slower ([K289](K289.md)). Building the hash table after the first left row could not spill ([K305](K305.md)), and joins that read their left input first saw the last row's value.
- **Its cost:** One stored row for such a join.
- **Fix:** The binder refuses these statements with 0A000, and the earlier fixes are deleted; see [the order of side effects](../side-effect-order.md), which has the cost.
- **Test:** `TestUnorderedSideEffectsAreRefusedAndChangeNothing`, `TestAcceptedSideEffectsMatchPostgreSQL` and `TestStatefulCallsInSubqueries` in `internal/sql/sqltest`
