# K189: Concurrent schema changes wait for each other in a cycle

Status: fixed

- **Found by:** independent testing of the clients
- **Symptom:** `ALTER TABLE`, `CREATE TABLE` and `TRUNCATE` on three tables took up to 30 s together, and the writers of the altered table waited as long. That was new since 0.1.0.
- **Cause:** A change keeps the lock of K1 across its reruns, and waited for another rerun's reservation of the catalog's version key. That rerun waited for the lock. A writer that had reserved rows of a migration could close the same cycle.
- **Fix:** The holder of the lock counts as the oldest transaction, so it waits for no reservation. A change that needs no lock but finds one takes it too, because later holders could otherwise fail each of its reruns.
- **Cost:** Such a change sends the messages of a lock. The case now completes 150 changes in 20 s, each within 1 s, on two busy cores.
- **Test:** `TestConcurrentSchemaChangesDoNotWaitInACycle` in `internal/integration/ddl`
