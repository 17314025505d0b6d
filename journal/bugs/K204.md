# K204: verify ignores a lock that only a follower has

Status: fixed

- **Found by:** independent testing of the operator's tools
- **Symptom:** A replica had lost the resolution of a lock under 0.1.0 (K43). `verify` passed it. Once the outcome record was collected and the replica led, it rolled the lock back, and half of a transfer vanished.
- **Cause:** The checksum counts a committed lock as its version, and only leaders sweep locks.
- **Fix:** Each replica reports its committed locks, and `verify` resolves them through the region's log. Comparing the locks instead would need a common log position.
- **Cost:** One log entry for each region that has such locks.
- **Test:** `TestVerifyResolvesLockThatOnlyFollowerHas` in `internal/gateway`
