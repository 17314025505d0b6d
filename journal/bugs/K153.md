# K153: Unchecked command tags before a refused COMMIT AND CHAIN

Status: fixed

- **Found by:** independent testing of transactions
- **Symptom:** Outside a transaction block, an update of a missing row reported `UPDATE 1` before that statement failed.
- **Cause:** It counted as a commit, so the checks were left to it.
- **Fix:** It no longer counts as one there.
- **Cost:** None known.
- **Test:** `TestMatchesPostgres/session_modes.sql` in `internal/integration/protocol`
