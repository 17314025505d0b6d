# K320: A `FOR UPDATE` cursor returns rows that its transaction has changed

Status: fixed

- **Found by:** independent testing of the clients
- **Symptom:** A loop that settles both payments of a pair at the first one also fetched the second, with its old status, and paid twice. PostgreSQL skips it.
- **Cause:** A locking query runs to completion when its cursor opens, and a fetch did not look at later writes.
- **Fix:** A fetch skips each row whose locked key the transaction has written since. A second lock of the row, also by an upsert, no longer writes it again, so it does not count.
- **Rejected:** Running the query lazily. With `LIMIT`, PostgreSQL returns a further row in place of a skipped one, which needs that. Such a fetch now fails with 0A000 where it returned the changed row.
- **Cost:** Two look-ups in the write buffer for each fetched row and locked table; not measured.
- **Test:** `TestMatchesPostgres/locking_cursors.sql` and `TestLimitedLockingCursorRefusesToReturnAChangedRow` in `internal/gateway`
