# K175: Sequence calls in VALUES and in unused subqueries

Status: open

- **Found by:** independent testing of queries
- **Symptom:** In an `INSERT` of several `VALUES` rows, `currval` sees the serial default of its own row, and in PostgreSQL that of the previous one. `(SELECT setval(...))` runs in a `CASE` branch that is not taken. `currval` does not see a `setval` of its own statement.
- **Cause:** A row is evaluated in column order, whereas PostgreSQL evaluates the defaults last if there are several rows. The subquery runs for the reason of K138. `setval` is a change of the catalog, which is applied when the statement ends.
- **Fix:** Not attempted.
- **Cost:** None.
- **Test:** The expected failure `TestStatefulCallsInValuesAndUnusedSubqueries` in `internal/sql/sqltest`
