# K335: While meta's disks are slow, a read at a timestamptz shows later commits

Status: fixed

- **Found by:** independent testing of the fixes
- **Symptom:** With 300 ms for each sync of the meta nodes, 73 to 88 of 100 reads at times of that period showed updates that were sent up to 1.7 s later. Each release has it. The result is still a consistent snapshot, and a read at a value of `tessel.last_commit_timestamp` is exact.
- **Cause:** While a reservation is over 400 ms late, the oracle issues timestamps from the end of the previous one, which are behind its clock. The conversion of a time ([K105](K105.md)) assumes that timestamps follow that clock.
- **First fix:** The leader samples such timestamps in memory, at most once a millisecond, and a time means the last timestamp before the next sample. It also continues its own last reading of the wall clock, so a late reservation no longer looks like a step forward. The case then had 0 of 100 wrong reads, in two runs.
- **What that left:** The samples are lost with the leader, and beyond 17 minutes of late reservations. Replicating them would add to the writes that are late.
- **Cost of the first fix:** Up to 16 MiB of samples on the leader, and a few comparisons for each batch of timestamps.
- **Failed attempts:** The samples alone left 7 of 100 reads up to 0.2 s late. An oracle that refuses timestamps until the reservation has arrived passed the case, with 0 of 100 wrong reads. But a reservation that takes longer than its 750 ms has expired when it arrives. In one run each, a client made 12 updates in 12 s instead of 199 at 300 ms for each sync, and none instead of 89 at 800 ms. On paper: a window that grows with the delay breaks the bound on lost state, and the other users of the fixed window.
- **Corrected test:** With three meta nodes, the test of the fix failed 6 of 600 runs. Of 300 runs that recorded the term, the only one that failed was the only one whose stall had ended it, which is the open part. The test now has one meta node.
- **Fix:** [One clock](../one-clock.md) has replaced the conversion of times by a fixed function.
- **Test:** `TestReadAtReportedTimeOmitsCommitsAfterLateReservation` and `TestNextMetaLeaderOmitsCommitsAfterLateReservation` in `internal/integration/timetravel`
