# K1103: A read right after a lost connection can precede the commit

Status: open

- **Found by:** a lead of the independent testing behind K1003, reproduced on virtual time.
- **Symptom:** A client closes its connection during a commit, reads at once and finds no row. The commit in flight is then applied. By reading, the same holds if the gateway dies. PostgreSQL has this race too.
- **Cause:** The fix of K1003 delays the error until the commit's limit has passed. Nothing can delay a client that has left.
- **Also:** Independent testing paused the client's gateway. Another gateway's `pg_stat_activity` then lacked the session, the client retried, and the resumed gateway committed the first attempt: 59 of 60 payments twice.
- **Done:** The gateway sends no further commit once it has noticed the disconnect, and the session keeps its locks and its row in `pg_stat_activity` until a read is final. A dead gateway's commit expires 2 s after its timestamp.
- **Fixed, the paused gateway:** It resumed with each statement and the end of its connection in one socket, and committed long before the watcher's 400 ms. A gateway now notices that it has not run for 0.75 s. Before any caller gets another timestamp, it polls each connection and cancels the sessions of closed ones.
  Every commit needs a timestamp, so only one that was sent before the pause can land, within its limit. A read is thus final 4 s after the close has reached the machine. It costs a tick each 250 ms and a clock reading for each batch of timestamps; `TestPausedGatewayCommitsNothingForAClosedConnection` in `cmd/tessel` had 20 of 20 rows before. Only Linux has that poll.
  Polling before every commit was rejected: a client that sends its last statement and closes at once would lose it, which PostgreSQL commits.
- **Why the rest is impossible:** The close and the read take different paths, and nothing ties the new connection to the old one. Until the close arrives, the cluster has received exactly what it would from a client that still waits for its `COMMIT`, beside an unrelated reader. There it must answer the read and then commit.
  The same holds for a `COMMIT` that is still in the network, however late it arrives. Only the client can tell the cases apart, by naming its first attempt: the same primary key does that.
  Ending all sessions of a gateway whose lease has lapsed would bound the wait for a machine that is cut off from both sides, at 30 s. It was not built: each such partition would also end the connections of clients that are still there, and the read right after the close would stay as it is.
- **Considered, not built:** A limit of a few milliseconds narrows the race and makes an overloaded cluster send its decisions twice. A read that aborts or awaits the pending commit breaks the promise that readers and writers do not wait for each other. Neither covers a `COMMIT` that is still on its way to the gateway.
- **Test:** `TestReadRightAfterADisconnectIsFinal` in `internal/integration/isolation`
