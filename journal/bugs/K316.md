# K316: A row gets neither the backfill nor the default

Status: fixed

- **Found by:** independent testing of the core
- **Symptom:** A transaction added a column, set its default and filled it. A row that was inserted before its commit had NULL.
- **Cause:** The writer was ordered after the migration, but its row reads the value with which the column was added, and not the final default.
- **Fix:** That order (K315) requires that the default of each new column is a constant, and equal to its value in older rows.
- **Cost:** Such a migration is rerun, or fails with 40001, after a concurrent write. So is a backfill of a column with a default such as `now()`.
- **Test:** `TestBackfillWithALaterDefaultMissesNoRow` in `internal/integration/ddl`, and those of K314
