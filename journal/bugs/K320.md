# K320: A `FOR UPDATE` cursor returns rows that its transaction has changed

Status: fixed

- **Found by:** independent testing of the clients
- **Symptom:** A loop that settles both payments of a pair at the first one also fetched the second, with its old status, and paid twice. PostgreSQL skips it.
- **Cause:** A locking query runs to completion when its cursor opens, and a fetch did not look at later writes.
- **Fix:** A fetch skips each row whose locked key the transaction has written since. Buffered writes are numbered for that, and a lock, also by an upsert, takes no number.
- **Failed attempt:** Comparing with the buffer as of the end of the query. Independent testing showed that asyncpg binds a portal without executing it, so changes before the first fetch were missed. Dropping those rows at the first fetch then lost one whose change `ROLLBACK TO` undid later.
- **Rejected:** Running the query lazily. With `LIMIT`, PostgreSQL returns a further row in place of a skipped one, which needs that. Such a fetch now fails with 0A000 where it returned the changed row.
- **Cost:** One look-up in the write buffer for each fetched row and locked table; not measured. A cursor keeps the rows of its `OFFSET` until the first fetch.
- **Test:** `TestMatchesPostgres/locking_cursors.sql` and `locking_cursor_test.go` in `internal/integration/protocol`
