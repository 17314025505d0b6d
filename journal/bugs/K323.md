# K323: A paused gateway keeps its lease, but loses its newest snapshots

Status: fixed

- **Found by:** independent testing of the clients
- **Symptom:** With a retention of 8 s, a transaction that began just before its gateway was paused for 14 s failed with 72000.
- **Cause:** The safe point treated the last report of a silent gateway as current. [K293](K293.md) had covered only a term's first round.
- **Fix:** A heartbeat repeats the timestamp limit of the previous response, so it was built after that. The leader lowers its hold to the oldest timestamp that the gateway can then take without waiting for a heartbeat. That hold is replicated, so a new leader no longer waits before its first round. Gateways of 0.2.0 and 0.2.1 send the same limit.
- **Cost:** A gateway that has crashed or stopped delays the safe point for the rest of its lease of 30 s. A heartbeat that a leader of an earlier release has recorded has only the reported hold.
- **Test:** `TestUnreportedSnapshotsSurviveSilenceOfGateway` and `TestGarbageCollectionResumesAfterLeaseOfCrashedGateway` in `internal/integration/timetravel`
