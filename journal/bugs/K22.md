# K22: With 300 clients a join almost never finishes

Status: fixed

- **Found by:** independent testing of resource limits
- **Symptom:** Nearly every join failed with 58000, which named live stores as not responding.
- **Cause:** All requests ran at once and grew together. Each also ran its first step outside the scheduler, which starved the answers to pings. The scheduler advanced equal statements evenly.
- **Fix:** Work above 2 MiB waits for an admission and holds nothing meanwhile. Direct steps are bounded by the thread count. In an overload most turns go to one statement at a time, and a gateway parks long statements.
- **Cost:** Statements queue: on four shared cores, 300 clients completed 570 joins in 60 s without an error, at a median of 26 s, against 53 in 10 s for 3 clients. The p99 of a concurrent commit was 23 ms. This is one run.
- **Test:** The tests of the pool, the scheduler and the throttle in `internal/admission`. No Go test reproduces the whole overload.
