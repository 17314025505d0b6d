# K1125: An online build deadlocks with a waiter for its advisory lock

Status: fixed

- **Found by:** independent testing of the fix of K1122, which caused it. No release has it.
- **Symptom:** During `SELECT pg_advisory_xact_lock(1); ALTER TABLE ... ADD CHECK ...`, another transaction locked any table and requested that advisory lock. Both waited forever. The test for that found a second form: the other transaction had updated a row, and the backfill of a unique index waited for its lock.
- **Cause:** The build waits in transactions of its own, so no search for deadlocks connects them to the session's advisory locks.
- **Fix:** The build releases the transaction's advisory locks before its publication waits for a writer or a holder, and after its backfill has waited 1 s for a row lock.
- **Rejected:** Publishing as the session's participant: no search sees table locks. Reporting 40P01: PostgreSQL commits both transactions. Undoing K1122: each build would run without the lock.
- **Cost:** In those cases the lock ends before the build, as it always did before K1122. A publication that waits for writers has its intent, so schema changes and new writers still follow it.
- **Test:** `TestBuildDoesNotDeadlockWithAWaiterForItsAdvisoryLock` in `internal/integration/ddl`.
