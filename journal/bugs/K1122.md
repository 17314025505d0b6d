# K1122: A transaction releases its advisory locks before its online build

Status: fixed

- **Found by:** reading the commit for K1006.
- **Symptom:** After `SELECT pg_advisory_xact_lock(1); ALTER TABLE ... ADD CHECK ...`, another session got the lock while the constraint was pending and could still be removed.
- **Cause:** The transaction ended with the commit of the pending definition.
- **Fix:** It ends after the build. K1125 adds the exceptions.
- **Cost:** The lock is held for the build.
- **Test:** `TestAdvisoryLockOfATransactionOutlastsItsBuild` in `internal/integration/ddl`.
