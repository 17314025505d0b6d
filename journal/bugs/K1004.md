# K1004: A fence hides a new voter from an old disk

Status: fixed

- **Found by:** independent testing, by reading the rule and then on real processes (8 of 8 runs).
- **Symptom:** A had fenced B and C. D replaced B, and A and D acknowledged an insert. A returned on an old disk, voted at once, and elected C without the row.
- **Cause:** A fence exempted its peer from the report. It proves only that A took no message of that peer, so that each lost write involved a third replica. Only reports reveal
  such a replica if it joined later, and with both peers fenced none was needed.
- **Same mistake, found by reading:**
  - With one fence: C has the entry that promotes D, but not its commit. D leads the joint consensus with the votes of A and B, which never talk to each other. C's report then shows D as a learner.
  - A region's only voter needs no report, so a copy of its disk from just before the region grew resumed alone.
- **Fix:** An exemption holds only if the fenced voters without a report are no majority, and each learner whose promotion is in a known log has reported and still has its replica
  (`recovery/exemption.go`). An only voter has meta record its disk counter before it leaves the joint consensus.
- **Rejected:**
  - A higher disk counter before a replica takes a message from outside its descriptor. The repair after a store's loss is exactly the time with fences, so each move would wait for meta.
  - No exemption while any change of the replicas is pending. During a repair some region always has one, so a power loss would then need an operator.
- **Cost:** A report reads the unapplied entries. After a power loss, a region also waits if a learner that was being promoted fails within the same 5 s.
- **Test:** `TestOldDiskThatHasFencedBothVotersWaitsForNewVoter` and `TestSoleVoterRecordsCounterBeforeItHasPeers` in `internal/replication`; `TestExemptMajorityMustReport` and
  `TestExemptionNeedsReportOfLearnerWithPendingPromotion` in its package `recovery`. The variant with one fence has only the last, a test of the rule.
