# K163: New replicas of a restarted store wait for a voter that had already reported

Status: fixed

- **Found by:** a full run of the tests
- **Symptom:** A store lost power and missed a split. If another voter failed just after the store had caught up with the parent, the children stayed unavailable. No release had this bug.
- **Cause:** The reports on regions that the store does not have yet were requested only at a peer's first heartbeat, which can follow the parent's recovery.
- **Fix:** The first request of any kind to a peer includes them.
- **Cost:** None known.
- **Test:** `TestSnapshotOverSplitsRestoresAllChildren` in `internal/replication`, unchanged. It failed 158 of 900 runs before the fix, and 0 of 1,200 after it.
