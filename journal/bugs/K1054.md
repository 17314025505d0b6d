# K1054: A decommission keeps choosing an unreachable leader

Status: open

- **Found by:** independent testing of 0.4.0 on real processes.
- **Symptom:** While another store is cut off from its peers but not from meta, a decommission makes no progress.
- **Cause:** By reading: `selectLeader` prefers the store with the fewest leaders, and only a cluster of triples excludes an unreachable one.
- **Tried:** Nothing yet. The exclusion should apply to leaders in any cluster.
- **Test:** `TestDecommissionPassesAStoreThatItsPeersCannotReach` in `internal/integration/operations`, an allowed failure.
