# K1049: Waits outside the deadlock search

Status: fixed

- **Found by:** independent testing of 0.4.0 on real processes.
- **Symptom:** An import that met a lock ignored `lock_timeout` and was in no deadlock search. Nor was the upgrade of a shared advisory lock, or an advisory lock that a rerun had kept.
- **Cause:** `retryWhileRefused` and the advisory holder polled outside the row lock queues.
- **Fix:** An import queues for the row lock that refuses it, or for the lock of the other import. Advisory and table locks are [edges of the same graph](../deadlock-search.md). The rerun of a victim releases them.
- **Remains:** Nobody's wait for a prewrite is an edge. So the commit of an import still gives up on a row lock after 10 s, and reruns: [K1510](K1510.md).
- **Cost:** An import takes one row lock in the catalog's region.
- **Test:** `deadlock_test.go` in `internal/integration/isolation`.
