# K144: ROLLBACK TO does not recover after a failed rerun

Status: fixed

- **Found by:** independent testing of transactions
- **Symptom:** After the fix of K5, every statement after `ROLLBACK TO` could fail with 40001.
- **Cause:** A rerun before a statement discarded the first attempt before it had succeeded.
- **Fix:** A transaction with savepoints keeps that attempt, and returns to it if the rerun fails.
- **Cost:** Both attempts count against the memory budget during the rerun.
- **Test:** `TestSavepointSurvivesAFailedRerun` in `internal/integration/isolation`
