# K1063: Monitoring names the wrong holder of an advisory or table lock

Status: fixed

- **Found by:** independent testing of 0.4.0 on real processes.
- **Symptom:** The console and `tessel.locks` showed the waiter of `pg_advisory_lock` as its holder, and an open `ALTER TABLE` as a commit. `pg_blocking_pids` was empty for both.
- **Cause:** Only row locks and prewrites were listed, and the first waiter holds the row lock of the queue.
- **Fix:** All three ask the gateways for the records of the [deadlock search](../deadlock-search.md). The stores omit the row locks of the queues. The prewrites of a table lock are shown only if no gateway lists it.
- **Cost:** One more call to the gateways for each of those statements, and for each sample of the console.
- **Test:** `TestMonitoringNamesTheHolderOfAnAdvisoryOrTableLock` in `internal/integration/operations`, and `TestHolderOfATableLockIsShownWithItsWaiters` in `internal/console`.
