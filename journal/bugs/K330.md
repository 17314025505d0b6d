# K330: An insert meets truncated rows with a restarted sequence

Status: fixed

- **Found by:** independent testing of the core
- **Symptom:** After a concurrent `TRUNCATE ... RESTART IDENTITY`, an insert at `REPEATABLE READ` failed with 23505. With `ON CONFLICT DO NOTHING`, it inserted nothing and committed. PostgreSQL inserts the row.
- **Cause:** `nextval` uses the current sequence, and the insert the table of its snapshot, whose rows have those values.
- **Fix:** Once `nextval` has found a restarted sequence, a write of a table that was truncated or dropped by then is rerun, or fails with 40001. Its commit would have failed too.
- **Cost:** The 40001 comes at the statement instead of the commit.
- **Limits:** Rows that a concurrent `DELETE` has removed are still in the snapshot, so an insert collides with them whether its key is a constant or from a restarted sequence.
- **Test:** `TestInsertConflictsWithARestartingTruncate` in `internal/integration/ddl`
