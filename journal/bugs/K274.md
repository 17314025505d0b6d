# K274: Short terms of the meta leader hide a dead store

Status: fixed

- **Found by:** independent testing of the core
- **Symptom:** With terms under 3 s, a killed store stayed live and was never repaired.
- **Cause:** [K150](K150.md) records a silence only after one leader has seen all 3 s of it.
- **Fix:** Every meta node counts the reservations that it has applied since each node's last heartbeat. A new leader starts with the time by which that heartbeat is overdue.
- **Cost:** None in the formats. A meta node's own restart resets its count.
- **Test:** `TestLostStoreIsReplacedDespiteShortMetaTerms` in `internal/testcluster`
