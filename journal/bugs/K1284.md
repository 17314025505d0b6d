# K1284: A fast leader with a slow quorum is sent an unbounded load, which is then rolled back

Status: fixed

- **Found by:** the loss of a zone on 90 machines with 0.5.1, at half their capacity
- **Symptom:** One follower had no idle time. Its triple's prewrites took 2.5 s, 73,561 members timed out and were sent again, and the cluster fell from 20,000 to 6,600 commits a second for 60 s.
- **Cause:** A store's latency was the time to its first report, and any report let pending rows lose their credits after 500 ms. Three timeouts then took the queue for an outage: those of the prewrite, of the primary lock and of a queued decision.
- **Fix:** [Latency is that of half the rows, and the timeouts follow it.](../slow-quorums.md)
- **Cost:** A member whose region loses its majority while its store is overloaded holds its other locks for up to 10 s instead of 2.5 s.
- **Test:** `TestSlowQuorumCausesNoRepeatedPrewrites` in `internal/txn`
