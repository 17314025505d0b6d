# K141: A migration by primary key loses a write

Status: fixed

- **Found by:** independent testing of transactions
- **Symptom:** A migration copied a column with an `UPDATE` by primary key that matched no row, and dropped the column. The value of a concurrent `INSERT` of that row was lost.
- **Cause:** The fix of K2 left out writes by primary key, assuming that they conflict on their row. One that matches nothing only reads. A portal was also recorded with a later timestamp than it reads at.
- **Fix:** Every statement records its tables, with the oldest timestamp at which the transaction has used each.
- **Cost:** A transaction that only writes a table and then replaces its data is also rerun, or fails with 40001, after a concurrent write.
- **Test:** `TestMigrationByPrimaryKeyLosesNoWriteOfAnUnmatchedRow` in `internal/integration/ddl`
