# K1063: Monitoring names the wrong holder of an advisory or table lock

Status: open

- **Found by:** independent testing of 0.4.0 on real processes.
- **Symptom:** The console and `tessel.locks` show the waiter of `pg_advisory_lock` as its holder, and an open `ALTER TABLE` as a commit. `pg_blocking_pids` is empty for both.
- **Cause:** By reading: only row locks are listed, and the first waiter holds the row lock of the queue.
- **Tried:** Nothing yet. The lists need the advisory and table locks themselves.
- **Test:** `TestBlockingPIDsNameTheHolderOfAnAdvisoryLock` in `internal/integration/operations`, an expected failure.
