# K38: asyncpg's default pool fails

Status: fixed

- **Found by:** independent testing of the clients
- **Symptom:** Releasing a connection to the pool failed.
- **Cause:** The pool sends `pg_advisory_unlock_all()` and `UNLISTEN *`, which were unsupported.
- **Fix:** Both succeed. No session can hold an advisory lock or listen, so they have nothing to do.
- **Cost:** None known.
- **Test:** `TestMatchesPostgres/session_modes.sql` in `internal/integration/protocol`
