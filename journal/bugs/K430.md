# K430: A restarted learner waited for a lost voter for ever

Status: fixed

- **Found by:** CI, in seed 37 of `TestAbandonmentWithLoss` and seed 36 of `TestAbandonment`. The latter recurred in 1 of 200 runs, the former in none of 400.
- **Symptom:** A store lost power while it had the learner of a move, and one voter of that region was lost for good. The other two voters were a quorum, so `tessel node abandon` rightly did not list the region. Either the lost voter was never replaced, or the region kept two working replicas, and `verify` named a node that was no longer a member.
- **Cause:** Two. Placement chose the existing learner as the replacement, but that takes no entries before the lost voter has reported. And if the leader still counted it as caught up, it was promoted, but never asked again for the descriptor: it had a report from each live member. A restarted voter of five had that second fault too.
- **Fix:** A move removes a learner that says that it waits, and adds a new one, which needs no recovery. A waiting replica asks again when a message carries a later epoch than any report. Asking at each tick was rejected: after a power loss, thousands of replicas on each store wait.
- **Cost:** One more snapshot for such a learner.
- **Test:** `TestWaitingLearnerDoesNotBlockReplacementOfLostVoter` and `TestWaitEndsWhenLostVoterLeavesRegion` in `internal/replication`
