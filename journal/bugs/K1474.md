# K1474: A leader with a slow disk stays if one follower's syncs take 250 ms

Status: fixed

- **Found by:** independent testing of the first fix of [K1471](K1471.md). No release has it.
- **Symptom:** With syncs of 900 ms on the leader and 260 ms on one follower, commits took 8 to 18 s, where 0.5.2 changes the leader and takes 2 s.
- **Cause:** That fix left each voter with a sync of 250 ms out of the majority that may replace a leader, however much slower the leader was. Its stated cost, a replacement after 2 s, held only for single syncs of that length.
- **Fix:** Heartbeats carry the duration instead of a flag. A leader stays only if the last syncs of all live voters, its own too, took at least 250 ms and 40% of its own.
- **Test:** `TestSlowLeaderIsReplacedBesideLessSlowFollowers` in `internal/replication`.
