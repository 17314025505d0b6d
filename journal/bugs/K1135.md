# K1135: A subscription to a standby reconnects at its keepalives

Status: fixed

- **Found by:** independent testing with PostgreSQL 18. No release had it.
- **Symptom:** "recovery is in progress" ended the stream again and again. The rows arrived between the reconnections.
- **Cause:** The lag's query called `pg_current_wal_flush_lsn()`, which fails during recovery.
- **Fix:** It reads `pg_last_wal_replay_lsn()` on a standby.
- **Rejected:** Adding the standby's own lag: the time of its last replayed commit also ages while the primary is idle.
- **Cost:** The lag is relative to the standby.
- **Test:** `TestPositionsOfAStandbyCanBeRead` in `internal/integration/subscription`. PostgreSQL 15 cannot decode on a standby, so the whole stream was run only by hand, with 18.
