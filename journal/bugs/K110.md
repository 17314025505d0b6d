# K110: FOR UPDATE does not cover the rows that OFFSET skips

Status: fixed

- **Found by:** independent testing of the clients
- **Symptom:** A transaction committed although another had changed a skipped row. PostgreSQL locks those rows.
- **Cause:** The session locked the rows of the result.
- **Fix:** The plan also yields the skipped rows, and the session locks and then drops them.
- **Cost:** The skipped rows count as writes.
- **Test:** `TestForUpdateCoversTheRowsThatOffsetSkips` in `internal/integration/isolation`
