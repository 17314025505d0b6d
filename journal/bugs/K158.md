# K158: `/ready` waits for a whole rebalance

Status: fixed

- **Found by:** independent testing of the cluster
- **Symptom:** A store that restarted while replicas moved to it was not ready until nearly all had arrived.
- **Cause:** The fix of K78 also expected the replicas of running moves, of which there were always some.
- **Fix:** Only the regions in which the store is a voter count.
- **Cost:** None.
- **Test:** `TestSpansOfStoreOmitRunningMoves` in `internal/meta/placement`
