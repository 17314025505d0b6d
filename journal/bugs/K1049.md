# K1049: Waits outside the deadlock search

Status: open

- **Found by:** independent testing of 0.4.0 on real processes.
- **Symptom:** An import that meets a lock ignores `lock_timeout` and is in no deadlock search. Nor is the upgrade of a shared advisory lock, or an advisory lock that a rerun has kept.
- **Cause:** By reading: `retryWhileRefused` and the advisory holder poll outside the row lock queues.
- **Tried:** Nothing yet. All waits belong in one search.
- **Test:** `TestImportHonorsLockTimeout` and `TestDeadlockOfAdvisoryUpgradeAndRowLockEnds` in `internal/integration/operations`, expected failures.
