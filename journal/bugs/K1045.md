# K1045: A returning store exceeds its memory limit while it catches up

Status: fixed

- **Found by:** independent testing of 0.4.0 on real processes.
- **Symptom:** After 250 to 600 MB of missed writes in 60 to 200 regions, a store with a limit of 650 MiB took 1,157 to 1,901 MiB.
- **Cause:** The limit on appends in flight was for each region, and a follower acknowledged whatever it had yet to apply.
- **Fix:** [One window for each pair of nodes](../catch-up.md), which applied entries return, and a limit on each store's backlog. The store now peaks at 574 to 615 MiB.
- **Tests:** `TestReturningNodeGetsEntriesAsItAppliesThem`, `TestSlowFollowerBoundsItsBacklog` and `TestRegionThatNeedsItsLaggingFollowerCatchesUpFirst` in `internal/replication`.
