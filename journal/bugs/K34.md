# K34: Recovery can take over 1.5 s

Status: partly fixed

- **Found by:** chaos runs
- **Symptom:** With 600 region changes a minute, after a stalled disk or on saturated cores, clients waited over 1.5 s. Seed 467 of `TestFailover` once took 1.73 s. At `dcb8c6e1`, seed 28 replays a commit that waits 1.534 s after a stalled disk.
- **Cause:** Detecting the failure takes up to 0.7 s. Writers of a contended row then rerun one after another, and each step slows down without CPU time.
- **Fix:** The causes of seed 28 and two others [have been removed](../failover-tail.md). One of 743 new seeds then still exceeded the bound, in a partial partition. [K1292](K1292.md) is a cause of such a wait, and 106 seeds passed after its fix. None for the queue itself. Traces of the longest simulated waits led to K209 to K214, K220, K221, K228, K231 and K241. What remains in them is a burst of writers on two rows, which alone takes up to 0.55 s with the simulated network's delays. An unrelated schema change makes such writers rerun, and that rerun loses its age; keeping the age was not tried. The real runs were not repeated.
- **Seed 28 again:** Its faults took at most 1.0 s in five random schedules after the fixes of K1471 and K1473.
- **Slow disks:** On virtual time, one writer waits 0.9 s for a failover if each sync takes 50 ms, 1.4 s at 100 ms, 2.5 s at 200 ms, and 3 to 5 s at 250 ms. From 600 ms, it can get 58000. The vote, the first entry and the commit need their syncs in turn, so no attempt was made. That search found [K1471](K1471.md).
- **Cost:** None.
- **Test:** `TestFailoverWithSlowDisksMeetsItsBound` in `internal/integration/recovery` is an expected failure. `TestRecoveryUnderContention` in `internal/simulation` replays seed 467. It rarely shows the bug, and virtual time cannot show a lack of CPU time. The fixes have `TestIdleRegionsOfSlowLeaderAreReplacedWithinATick` in `internal/replication`, and `TestPipelineWithOneRefusedKeyFailsAfterOneRerun` and `TestUpdateOfManySmallRegionsSharesItsRoundTrips` in `internal/integration/isolation`.
