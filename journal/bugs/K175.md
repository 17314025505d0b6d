# K175: Sequence calls in VALUES and in unused subqueries

Status: fixed

- **Found by:** independent testing of queries
- **Symptom:** In an `INSERT` of several `VALUES` rows, `currval` sees the serial default of its own row, and in PostgreSQL that of the previous one. `(SELECT setval(...))` runs in a `CASE` branch that is not taken. `currval` does not see a `setval` of its own statement.
- **Cause:** A row is evaluated in column order, whereas PostgreSQL evaluates the defaults last if there are several rows. The subquery runs for the reason of K138. `setval` is a change of the catalog, which is applied when the statement ends.
- **Fix:** Each of several rows is evaluated as it is written, then its defaults, and then the next row. `setval` computes the new definition at the call, and later calls of the statement use it. The fix of K138 guards the subquery.
- **Cost:** `VALUES` rows with sequence calls pass through a query one at a time. Not measured.
- **Test:** `TestSequenceCallsOfOneStatementRunInOrder` in `internal/integration/isolation`; `TestStatefulCallsInValuesAndUnusedSubqueries` and `TestStatefulCallsKeepTheirNumberAndOrder` in `internal/sql/sqltest`
- **Not covered:** [K238](K238.md).
