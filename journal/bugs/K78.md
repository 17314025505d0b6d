# K78: `/ready` and a drain succeed too early, and a slow store blocks merges

Status: fixed

- **Found by:** independent testing of the operator's tools
- **Symptom:** A restarted store was ready without the regions that had split off meanwhile. Beside a store with a slow link, a drain reported success while the store led regions, and merges failed.
- **Cause:** The readiness check saw only local replicas. Meta chose the slow store as the successor, which refused, and counted running transfers as complete. Merges used the criterion for leaders.
- **Fix:** Readiness covers the key ranges that meta expects on the store. Heartbeats say whether a store is slow or still catching up: a slow one is the last choice as a leader, and a drain does not count on one that is catching up. `tessel.nodes` counts from the routing table. A merge accepts a slow link with round trips up to 300 ms.
- **Cost:** A drain is refused while a restarted store that it needs is not ready. A merge beside a slow link freezes the right region for that link's round trips.
- **Test:** `TestDrainAndMergeProceedBesideSlowStore`, `TestStoreWithoutSuccessorIsNotDrained` and `TestDrainWaitsForReplicasOfRestartedStore` in `internal/testcluster`
