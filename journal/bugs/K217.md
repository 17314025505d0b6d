# K217: `node abandon` of a dead store is refused right after a meta election

Status: fixed

- **Found by:** independent testing of the operator's tools
- **Symptom:** After the loss of a zone, abandoning its store right after its meta node failed with "the node is sending heartbeats".
- **Cause:** A new meta leader counts the start of its term as a heartbeat of every node. `AbandonNode` took that for a real one, both for its target and for the nodes that it calls.
- **Fix:** The command waits until each node has either sent the leader a heartbeat or stopped being live. Relying on the stores' own check alone was rejected: it would abandon a running store that only they cannot reach.
- **Cost:** Right after an election, the command takes up to the liveness timeout of 3 s longer.
- **Test:** `TestZoneIsAbandonedRightAfterMetaElection` in `internal/integration/recovery`
