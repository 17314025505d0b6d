# K670: A forwarded append leaves a region in joint consensus without a leader

Status: fixed

- **Found by:** one run of `TestRandomLossOfNode`, seed 6. It passed 240 repetitions.
- **Symptom:** After the loss of the leader, both survivors had the end of a move and the removal of its source in their logs, but had applied neither. They needed the vote of that source, which no longer existed, so the region had no leader for good.
- **Cause:** A follower forwarded a stalled leader's entries with a commit index of 0. Raft assumes that whoever holds a change of the membership knows that the previous one is committed. This was inferred from the replicas' final state; the failed run was not traced.
- **Fix:** A forwarded append carries the sender's commit index.
- **Test:** `TestForwardedAppendCarriesTheCommitIndex` in `internal/replication`.
