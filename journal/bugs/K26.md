# K26: A query waits until the partition of a zone ends

Status: fixed

- **Found by:** `TestFailover`, seed 3021012
- **Symptom:** One query waited 3.5 s, until the partition was healed.
- **Cause:** A store that had restarted shortly before created a missing replica during the partition. That replica needed the report of a voter in the isolated zone. The store had prefetched reports only from the members of its own descriptors, and only for regions that listed it.
- **Fix:** The store asks every peer at its first heartbeat, for the 65,536 newest region IDs. That a peer has no replica is an answer too.
- **Cost:** One more call to each peer after a start, whose answer stays in memory; not measured.
- **Test:** `TestMissedSplitDoesNotWaitForNewVoterThatFailedAfterRestart` in `internal/replication`
