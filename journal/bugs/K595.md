# K595: A rerun after a savepoint waits forever for the staged rows of its first attempt

Status: fixed

- **Found by:** a workload on real processes, with large updates beside `CREATE INDEX`
- **Symptom:** The statement after the schema change ran until its timeout, and the transaction's rows stayed locked.
- **Cause:** With a savepoint, the session keeps the failed attempt open during the rerun, so that `ROLLBACK TO` can return to it. Its stagings then stayed pending.
- **Fix:** An attempt with stagings is closed before its rerun.
- **Cost:** If that rerun fails with 40001, the transaction's savepoints are gone.
- **Test:** `TestRerunDoesNotWaitForTheStagedChangesOfItsFirstAttempt` in `internal/integration/queries`.
