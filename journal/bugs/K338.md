# K338: After a step back of the clock, a read at a time in a failover of meta with slow disks misses commits

Status: open

- **Found by:** independent testing of the fixes
- **Symptom:** The clock stepped back by 25 s, meta's syncs took 400 ms, and its leader was killed. Reads at times of the failover returned the state of 25 s earlier. It is a regression from the fix of [K322](K322.md), which [K328](K328.md) left.
- **Cause:** Each late reservation starts a period, and so resets a follower's estimate of the leader's clock. The new estimate is behind by the latency of that command. If that was over 250 ms, the next leader took the outage for a step forward, and the period before the step back won.
- **Test:** `TestReadAtRepeatedTimeInOutageAfterSlowSyncs` and `TestReadAtRepeatedTimeInOutageAfterRepeatedStalls` in `internal/gateway`
