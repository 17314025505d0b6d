# K143: A later statement conflicts with rows that its snapshot has

Status: fixed

- **Found by:** independent testing of transactions
- **Symptom:** After the fix of K5, an `UPDATE` that was not the first statement never committed beside inserts.
- **Cause:** It saw and wrote the new rows, but the commit checked every key against the first snapshot.
- **Fix:** A row that the first snapshot lacks is no conflict if all statements that could see it saw one version, and that is still current. After such a failure, the gateway checks all written keys at a new timestamp, and commits the same writes with that as `start_ts`. Checking each key only against the statement that wrote it would lose updates that 0.1.0 refused, so rows of the first snapshot, and upserts of a new row, still conflict.
- **Failed attempt:** The first version did this only after a write conflict. A prewrite can also fail on a lock of the new row, which made the test fail now and then.
- **Cost:** Such a commit prewrites twice and reads its keys in between. Not measured.
- **Since 0.3.0:** [Row locks](../row-locks.md#on-the-code-of-022) replace this fix.
- **Test:** `TestRowInsertedAfterTheFirstStatementCanBeWritten` in `internal/integration/isolation`
