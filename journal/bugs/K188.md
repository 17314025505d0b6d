# K188: A pipeline ignores the constraint that it has added

Status: fixed

- **Found by:** independent testing of the clients
- **Symptom:** After `CREATE UNIQUE INDEX` in the same pipeline, `ON CONFLICT` failed with 42P10, or inserted a duplicate. After `SET NOT NULL`, `DROP NOT NULL` had no effect and `RENAME COLUMN` failed. Never released.
- **Cause:** Since the fix of K88, the definition stays pending until the commit, and those statements expected a finished one.
- **Fix:** The first `ON CONFLICT` writes the entries of all rows to the transaction's buffer, and may use the index. `DROP NOT NULL` and `RENAME COLUMN` apply to the pending check too.
- **Cost:** Those entries count toward the transaction's memory and size, so a table of millions of rows needs a Sync after the index. The commit builds the index again.
- **Later:** The fix of [K246](K246.md) replaced the backfill.
- **Test:** `TestPipelineUsesItsOwnPendingConstraints` in `internal/integration/isolation`
