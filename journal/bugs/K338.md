# K338: After a step back of the clock, a read at a time in a failover of meta with slow disks misses commits

Status: fixed

- **Found by:** independent testing of the fixes
- **Symptom:** The clock stepped back by 25 s, meta's syncs took 400 ms, and its leader was killed. Reads at times of the failover returned the state of 25 s earlier. It is a regression from the fix of [K322](K322.md), which [K328](K328.md) left.
- **Cause:** Each late reservation starts a period, and so resets a follower's estimate of the leader's clock. The new estimate is behind by the latency of that command. If that was over 250 ms, the next leader took the outage for a step forward, and the period before the step back won.
- **First fix:** While the oracle is ahead of the wall clock, which it is whenever times repeat, a late reservation starts no period: a step or an outage changes the lead, and so is recorded anyway. A new leader also allows 2 s for the error of its estimate.
- **What that left:** If the record of the step itself reaches the next leader over 2 s late, and no later reservation is faster, the outage still counts as a step forward. Syncs of 1 s from the step until the failure show that. A node cannot tell that delay from a step.
- **Failed attempts:** The allowance of 2 s alone still failed at 700 ms for each sync, in 8 of 8 runs. A record that is in flight at the failure can be applied as late as the end of the outage. On paper, keeping the estimate across each record without a gap: after a step back in an outage, it would stay too high.
- **Cost of the first fix:** A step forward of up to 2 s at a change of the leader counts as an outage. A time that it skips then means the moment of the step, even if the clock has shown it earlier.
- **It also left:** With syncs of 700 ms that begin after the step, `TestReadAtRepeatedTimeInOutageAfterSlowSyncs` still fails in about 1 of 100 runs, with and without the fix of [K342](K342.md). The cause was not traced, and that test is marked as a race.
- **Fix:** [One clock](../one-clock.md) has replaced the conversion of times by a fixed function.
- **Test:** `TestReadAtRepeatedTimeInOutageAfterSlowSyncs`, `TestReadAtRepeatedTimeInOutageAfterStepDuringSlowSyncs` and `TestReadAtRepeatedTimeInOutageAfterStepDuringStalls` in `internal/integration/timetravel`
