# K1287: An unavailable or very slow region affects its neighbors

Status: partly fixed

- **Found by:** independent testing of the [credits for all prewrites](../credit-lanes.md), and the test of [slow quorums](../slow-quorums.md).
- **Symptom:** While 12 imports waited for a region without a majority, commits of 1.3 MB to another region took 5 s instead of 0.1. With 24 imports, some failed with 53200.
  And if the link to the only live follower took about 10 s for the first window, the writers got 58000 with "no leader".
- **Cause:** Both guesses were wrong. For the first, that was the store's slots for large requests. But the waiters held the *gateway's* admissions, so every other large statement waited for the stall timeout of that queue.
  For the second, it was a loss of leaders, which the error's text suggests. But no peer was suspected. A prewrite timed out after 2.5 s without an answer, which returned its credits and left the window at its full size. So the same rows joined the link's queue every 2.5 s.
- **Fix:** A write that waits for a region's leader gives up its admission, and an import its credits too. A statement whose transaction has written to such a region waits before it grows.
  A timeout without an answer counts as the store's latency, which shrinks the minimum window to an eighth.
- **Cost:** Such a statement can fail with 58000 before `COMMIT`. After the outage, the imports that have waited go on without an admission, still charged to the pool. After a timeout, the window is small until the next answer.
- **Open:** A link that takes over 2.5 s for that eighth too. In the test, 12 and 8 kB/s now pass, and 5 kB/s fails. A smaller window would still pay for each region's log entry, and for the rollback. Keeping the credits after the timeout was not built: the canceled call brings no answer that could return them.
- **Test:** `TestWritersOfUnavailableRegionHoldNoAdmission` in `internal/integration/recovery`, and `TestSlowQuorumCausesNoRepeatedPrewrites` in `internal/txn`, whose slowest link is an expected failure.
