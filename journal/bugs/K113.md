# K113: The transaction modes can change after a savepoint

Status: fixed

- **Found by:** independent testing of the clients
- **Symptom:** After `SAVEPOINT`, a read-only transaction could become read-write, and the isolation level could change, although `ROLLBACK TO` then restored the modes under a snapshot taken with others.
- **Cause:** The check looked only at whether the transaction had a snapshot.
- **Fix:** As in PostgreSQL, both are refused with 25001 while a savepoint exists. `RELEASE` ends a `READ ONLY` that was set inside the savepoint, which is a part of K86.
- **Cost:** None known.
- **Test:** `TestMatchesPostgres/session_modes.sql` in `internal/integration/protocol`
