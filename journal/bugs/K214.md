# K214: A stale replica blocks snapshots for 2 s

Status: fixed

- **Found by:** traces of the longest waits in `TestFailover`, with partial partitions only
- **Symptom:** `verify_replicas` ended 2.2 s after a partition had, 27 ms before its statement timeout.
- **Cause:** The returning store had a replica of a region that had since split and moved away from all stores that it knew, so nobody told it. It overlapped the snapshots of the new regions until the periodic comparison with the routing table.
- **Fix:** A replica that blocks a snapshot is compared with the routing table at once.
- **Cost:** One look-up at meta for each such refusal.
- **Test:** `TestStaleReplicaThatBlocksSnapshotIsRemovedAtOnce` in `internal/store`
