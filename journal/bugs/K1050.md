# K1050: A canceled pg_advisory_lock keeps the lock

Status: fixed

- **Found by:** independent testing of 0.4.0 on real processes.
- **Symptom:** The statement failed with 57014, and the session held the lock until it ended.
- **Cause:** The grant committed although its context had ended, and the query then saw the cancellation.
- **Fix:** A statement that fails with an ended context undoes its grants of the session level.
- **Rejected:** A check of the context after the grant leaves the time until the end of the statement, which is long on a loaded gateway.
- **Cost:** PostgreSQL keeps the first lock of `SELECT pg_advisory_lock(1), pg_sleep(10)` after a timeout. Tessel releases it.
- **Test:** `TestCanceledStatementKeepsNoNewAdvisoryLock` in `internal/integration/isolation`.
