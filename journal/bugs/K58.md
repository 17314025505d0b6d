# K58: ROLLBACK TO keeps a past snapshot

Status: fixed

- **Found by:** independent testing of the clients
- **Symptom:** After `ROLLBACK TO` had undone `tessel.read_timestamp`, queries still read the past. After it had undone `READ ONLY`, writes failed.
- **Cause:** It restored the settings and kept the snapshot.
- **Fix:** It releases the snapshot if `tessel.read_timestamp` changes. A snapshot is stale only if the settings of every open savepoint allow that. As in PostgreSQL, the isolation level and `READ WRITE` cannot be set after a savepoint.
- **Cost:** None known.
- **Test:** `TestRollbackToSavepointEndsPastAndStaleReads` and `testdata/session_modes.sql` in `internal/integration/isolation`
