# K1103: A read right after a lost connection can precede the commit

Status: open

- **Found by:** a lead of the independent testing behind K1003, reproduced on virtual time.
- **Symptom:** A client closes its connection during a commit, reads at once and finds no row. The commit in flight is then applied. By reading, the same holds if the gateway dies. PostgreSQL has this race too.
- **Cause:** The fix of K1003 delays the error until the commit's limit has passed. Nothing can delay a client that has left.
- **Also:** Independent testing paused the client's gateway. Another gateway's `pg_stat_activity` then lacked the session, the client retried, and the resumed gateway committed the first attempt: 59 of 60 payments twice. The manual now names the gateway to ask.
- **Done:** The gateway sends no further commit once it has noticed the disconnect, and the session keeps its locks and its row in `pg_stat_activity` until a read is final. A dead gateway's commit expires 2 s after its timestamp.
- **Considered, not built:** A limit of a few milliseconds narrows the race and makes an overloaded cluster send its decisions twice. A read that aborts or awaits the pending commit breaks the promise that readers and writers do not wait for each other. Neither covers a `COMMIT` that is still on its way to the gateway.
- **Test:** `TestReadRightAfterADisconnectIsFinal` in `internal/integration/isolation`
