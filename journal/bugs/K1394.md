# K1394: A write between two widenings of a limit stops a subscription past `ENABLE`

Status: fixed

- **Found by:** independent testing of 0.5.2 on real processes, with PostgreSQL at the other end.
- **Symptom:** `numeric(12,2)` became `numeric(18,2)` here, the publisher wrote a row, and then followed. `ENABLE` did not resume, and the error named a type that the publisher no longer had. So did `varchar`, and `bigint` in an archive.
- **Cause:** [K1355](K1355.md) covered only integers, and no archive.
- **Fix:** A pending change may have any type that `ALTER TABLE` widens without a rewrite (`types.IsWidening`), unless `USING` has converted the column here. Its value is then treated like the stored ones, so archives need no exception. The error for another type says "in a pending change".
- **Test:** `TestPendingChangeIsWidenedButNotConverted` and `TestGeneratedMigrations` in `internal/integration/subscription`.
