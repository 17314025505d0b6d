# K1293: Late heartbeats depose a leader whose appends arrive

Status: fixed

- **Found by:** reading, after stores of a saturated cluster had suspected live peers thousands of times in 15 s. That run was not repeated.
- **Symptom:** When the connection with a store's heartbeats stalled for 0.6 s, as after lost packets, its followers elected other leaders, although its Raft messages kept arriving on another connection.
- **Cause:** Only heartbeats counted as a sign of life.
- **Fix:** A Raft batch postpones the suspicion, by up to 2.4 s. One within 0.2 s of the last heartbeat postpones nothing, so a crash is detected as early as before. Only a heartbeat ends a suspicion or prevents a fence.
- **Cost:** One atomic load for each batch. Batches of a dead peer that are still queued on a slow link delay its suspicion.
- **Test:** `TestLateHeartbeatsDeposeNoLeaderWhoseAppendsArrive` in `internal/replication`, and the scripts of `internal/liveness`.
