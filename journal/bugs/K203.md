# K203: A write after ROLLBACK TO reads a truncated table

Status: fixed

- **Found by:** independent testing of the core
- **Symptom:** At `READ COMMITTED`, a write by primary key that followed another write and `ROLLBACK TO` in one pipeline used a table's storage from before an acknowledged `TRUNCATE`. It missed new rows and returned removed ones.
- **Cause:** `ROLLBACK TO` restored the savepoint's catalog, but kept the newer read timestamp, which the two writes shared (K5).
- **Fix:** A savepoint stores a catalog only if the transaction has changed it. The committed catalog cannot change under such a transaction.
- **Cost:** None.
- **Test:** `TestRollbackToSavepointKeepsTheCurrentCatalog` in `internal/integration/isolation`
