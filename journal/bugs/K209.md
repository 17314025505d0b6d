# K209: Relays to a cut-off leader are tried 100 ms apart

Status: fixed

- **Found by:** traces of the longest waits in `TestFailover`, with partial partitions only
- **Symptom:** After a gateway had noticed that it was cut off from a leader, writes waited up to 0.6 s more.
- **Cause:** A partial partition can separate the leader from some of its followers too. After such a relay had failed, the gateway waited for 100 ms and its backoff, and could then choose it again.
- **Fix:** One call tries each follower in turn, and later calls start at the one that has answered.
- **Cost:** A call to a failed leader asks two followers instead of one.
- **Test:** `TestOneCallTriesEveryRelay` in `internal/store`
