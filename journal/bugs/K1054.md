# K1054: A decommission keeps choosing an unreachable leader

Status: fixed

- **Found by:** independent testing of 0.4.0 on real processes.
- **Symptom:** While another store was cut off from its peers but not from meta, a decommission made no progress.
- **Cause:** Placement prefers the store with the fewest leaders or replicas, which the unreachable one is, and only a cluster of triples remembered a failed step. So each attempt chose it again as the next leader. As the receiver of a replica it was only preferred, because pending moves count as load.
- **Fix:** After a step has failed for 10 s, its target is the last choice for leaders and replicas, for a minute that doubles. A small cluster cannot exclude the machine, which may have all its stores. Failure domains still rank first.
- **Cost:** The first attempt still takes 10 s. A store whose links have healed gets its share of leaders only after that period.
- **Test:** `TestDecommissionPassesAStoreThatItsPeersCannotReach` in `internal/integration/operations`, and `TestUnreachableStoreOfASmallClusterIsTheLastReceiver` in `internal/meta/placement`.
