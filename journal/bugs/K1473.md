# K1473: A node with a stalled disk makes the other two split their votes

Status: fixed

- **Found by:** the test of [K1471](K1471.md), in 35 of 150 runs.
- **Symptom:** The leader's disk stalled while the other two took 350 to 700 ms for a sync. The region had no leader a minute and 25 terms later.
- **Cause:** A candidate's vote requests leave after its sync. Meanwhile the other voter asked for pre-votes. The candidate refused, but the stalled node granted one, which needs no sync. So both voted for themselves, term after term, and the stalled node could never cast the deciding vote.
- **Fix:** A node whose sync is over 2 s old grants no pre-vote. All 150 runs then had a leader, most of them after about 8 s, because a candidate gives up after four times its last sync, until its backoff exceeds that.
- **Test:** `TestReplicaWithStalledDiskGrantsNoPreVote` and the end of `TestEquallySlowDisksChangeNoLeader` in `internal/replication`.
