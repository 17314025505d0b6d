# K1051: A crashed gateway's staged rows block writers for over 5 s

Status: fixed

- **Found by:** independent testing of 0.4.0, after a step of the meta nodes' clocks.
- **Symptom:** A transaction that had been open for 60 s staged rows in another region, and its gateway was killed. Writers waited for 11 s.
- **Cause:** The expiry of a lock was the start timestamp plus the gateway's elapsed time, while the oracle ran at 7/8. The fix of K80 corrected that once, when the heartbeats began. A staged commit places locks long after that.
- **Fix:** Each expiry is extrapolated from the timestamp of the last heartbeat.
- **Cost:** None: the heartbeats request that timestamp anyway.
- **Test:** `TestLateStagingExpiresAfterClockWasSetBack` in `internal/integration/timetravel`
