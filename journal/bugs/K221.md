# K221: Each node waits 100 ms for the previous meta leader

Status: fixed

- **Found by:** traces of the longest waits in `TestFailover`
- **Symptom:** After the loss of the meta leader, a commit on a contended row took 1.45 s, of which the election took 0.6 s.
- **Cause:** A request for timestamps has a random follower confirm the term. Half of the nodes chose the failed leader, and their timeouts added up along a queue of writers.
- **Fix:** A client does not ask the previous leader, until a request of the current term has failed.
- **Cost:** With three meta nodes, one follower confirms nearly all requests after a change of the leader.
- **Test:** `TestTimestampsDoNotWaitForPreviousMetaLeader` in `internal/testcluster`
