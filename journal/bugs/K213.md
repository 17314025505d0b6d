# K213: A leader that is cut off from meta delays commits by 0.9 s

Status: fixed

- **Found by:** traces of the longest waits in `TestFailover`, with partial partitions only
- **Symptom:** A commit took 1.68 s when a store was cut off from its gateway and from all meta nodes.
- **Cause:** After a change of its term or epoch, a leader needs one timestamp before it commits. It waited 0.9 s for that before it handed over, and the wait began only after the gateway's own 0.7 s.
- **Fix:** After 100 ms, the leader also has a peer request the timestamp.
- **Cost:** One more request when the oracle is late.
- **Test:** `TestLeaderWithoutOracleGetsLowerBoundFromPeer` in `internal/replication`
