# K204: verify ignores a lock that only a follower has

Status: fixed

- **Found by:** independent testing of the operator's tools
- **Symptom:** `verify` passed a replica that had lost the resolution of a lock, as K43 can cause, and the lock stayed. By the code, the replica would roll it back as a leader once the outcome is collected. 12 runs on processes showed no wrong answer.
- **Cause:** The checksum counts a committed lock as its version, and only leaders sweep locks.
- **Fix:** Each replica reports its committed locks, and `verify` resolves them through the region's log. Comparing the locks instead would need a common log position.
- **Cost:** One log entry for each region that has such locks.
- **Test:** `TestVerifyResolvesLockThatOnlyFollowerHas` in `internal/integration/recovery`
