# K274: Short terms of the meta leader hide a dead store

Status: fixed

- **Found by:** independent testing of the core
- **Symptom:** With terms under 3 s, a killed store stayed live and was never repaired.
- **Cause:** [K150](K150.md) records a silence only after one leader has seen all 3 s of it.
- **Fix:** Meta counts its reservations of timestamps, and each node's record has the count at its last heartbeat. A new leader starts with the time by which that heartbeat is overdue.
- **Failed attempts:** Counts in memory alone missed leaders that restart.
- **Cost:** Two fields in meta's records, which 0.2.0 ignores.
- **Test:** `TestLostStoreIsReplacedDespiteShortMetaTerms` and `TestLostStoreIsNoticedDespiteMetaRestarts` in `internal/testcluster`
