# K86: Valid queries fail

Status: fixed

- **Found by:** independent testing of queries
- **Symptom:** A cast or a division ran before the `AND` operand that guards it. Two `IN` lists of 1,100 keys failed with 54000. A subquery repeated in `GROUP BY` or `ORDER BY` was refused.
- **Cause:** Index scans, key ranges, joins and gateway filters moved each conjunct on its own. The product of key lists had a limit without a fallback. Each binding of a subquery had its own column.
- **Fix:** A conjunct that can fail carries its guards with it, or stays behind them in an index scan. A large product scans a shorter prefix and filters. Repetitions of a subquery share one expression.
- **Cost:** A condition that can fail, written after a condition on another table, runs again after their join; running it only there caused K164 and K165. Speed was not measured.
- **Test:** `TestConditionsStayBehindTheirGuards` and `testdata/queries/repeated_subqueries.sql` in `internal/sql/sqltest`

## A rename with a qualified check

- **Symptom:** `RENAME TO` failed with 42P01 if a check qualified a column with the table name.
- **Cause:** The stored text was bound under the new name.
- **Fix:** The rename removes the qualifiers.
- **Cost:** None.
- **Test:** `TestRenameTableWithQualifiedCheck` in `internal/integration/ddl`

[K113](K113.md) has the write that failed after `RELEASE`.
