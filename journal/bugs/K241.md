# K241: Timestamps resume up to 0.86 s after the loss of the meta leader

Status: fixed

- **Found by:** traces of the longest waits in `TestFailover`
- **Symptom:** In replays of two seeds in which a burst of writers meets that loss, the longest waits were 1.67 s (298 runs) and 1.45 s (42 runs).
- **Cause:** The followers noticed the loss up to 700 ms later. Clients that had failed with the old leader then had the new one confirm its own term, over a connection that was crowded after the election.
- **Fix:** Meta nodes exchange heartbeats every 100 ms, so they notice a loss within 600 ms and tolerate the same delay. A new term ends a client's fallback, also for the requests that wait. The longest waits were then 1.26 s (310 runs) and 1.19 s (212 runs). The two changes were not measured apart.
- **Cost:** Twice as many heartbeats between meta nodes.
- **Test:** `TestTimestampsResumeWithTermConfirmationsAfterMetaFailover` in `internal/testcluster`
