# K300: A joined subquery reads `currval` before the `nextval` of its row

Status: open

- **Found by:** independent testing of the fixes
- **Symptom:** Beside `nextval` in the select list, `(SELECT currval('s'))` within a correlated or `IN` subquery returns the value from before the statement, as in 0.2.0. PostgreSQL returns that of the first row.
- **Cause:** A join may run its inputs in any order, so its InitPlans run before the query.
- **Failed attempts:** Running the subquery per row was hundreds of times slower ([K289](K289.md)). Building the hash table after the first left row could not spill ([K305](K305.md)), and joins that read their left input first saw the last row's value.
- **Test:** The expected failure `TestJoinedSubqueryReadsCurrvalAfterTheFirstRow` in `internal/sql/sqltest`
