# K220: A follower learns a commit index up to 1 s late

Status: fixed

- **Found by:** traces of the longest waits in `TestFailover`
- **Symptom:** A merge kept a region frozen for 0.7 s and was aborted, although its leader reached all replicas. Reads on one follower waited as long.
- **Cause:** As inferred from the trace and Raft's source: the leader repeated an append to a follower that was catching up. Raft discards an append that starts below the follower's commit index, with the newer commit index in it, and the leader sent that again only with its next heartbeat.
- **Fix:** The acknowledgement of such an append is lower than the previous one. The leader answers it with a heartbeat on its next tick.
- **Cost:** One heartbeat in that case.
- **Test:** `TestCommitIndexIsRepeatedAfterDiscardedAppend` in `internal/replication`
