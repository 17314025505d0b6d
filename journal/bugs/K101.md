# K101: Leadership alternates between two stores that cannot reach the oracle

Status: fixed

- **Found by:** independent testing of the core
- **Symptom:** With two of a region's three stores cut off from the meta nodes, a commit failed with 58000 after 16 s.
- **Cause:** A leader without an answer from the oracle handed over to the voter with the longest log, which handed back.
- **Fix:** Heartbeats between stores say whether the oracle has left a request unanswered. Such a store is the last choice as a successor, and gets no leadership for that reason. It repeats the request until it has an answer.
- **Cost:** A new field in the heartbeats. With two such stores, a commit waits for up to two handovers of 900 ms.
- **Test:** `TestLeadershipReachesOnlyVoterWithOracle` in `internal/replication`
