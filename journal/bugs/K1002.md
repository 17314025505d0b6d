# K1002: A lock or write by primary key uses a row that the rest of its statement cannot see

Status: fixed

- **Found by:** independent testing of 0.4.0, with concurrent clients at `READ COMMITTED`.
- **Symptom:** `SELECT (SELECT sum(balance) FROM accounts) FROM accounts WHERE id = 1 FOR UPDATE` saw half of a transfer in 4% of its runs. `WITH c AS (INSERT INTO archive SELECT * FROM inbox WHERE id = $1) DELETE FROM inbox WHERE id = $1` deleted a row that it had not archived. Guarded debits and increments beside a `WITH` did the same.
- **Cause:** Three shortcuts lock a key and use its newest version without reading the snapshot: `lockPointFirst`, `lockPoint` and `lockForIncrement`. For a statement that reads nothing else, that equals a later snapshot. Other parts of the statement still read the earlier one.
- **Fix:** `lockPointFirst` requires `IsPointLock`: the statement has one access. Beside a data-modifying `WITH`, a write by key goes through `lockSnapshotRow`. It applies the rules of a query: the row must match in the snapshot, is checked again if it has changed, and is skipped if it was deleted, even if its key has a new row.
- **Rejected:** Planning such writes as queries is simpler, but costs each a second round trip, and makes credits to a hot row exclusive. Moving the snapshot after the lock fails when an earlier part has already read.
- **Not affected:** `ON CONFLICT` finds rows that are newer than the snapshot, as in PostgreSQL. A write with a subquery in `SET` or `WHERE` was always planned as a query.
- **Cost:** Beside a `WITH`, one more read if the row is locked or has changed since the snapshot. A statement with one part sends the same requests as before. Three alternating runs of pgbench on a heavily loaded machine showed no difference beyond their noise: the cluster took 7.4 to 8.4 ms of CPU for a pipelined payment before and 5.5 to 7.9 after, and 11.8 to 14.8 against 11.2 to 14.7 with `FOR UPDATE`.
- **Test:** `statement_parts_test.go` in `internal/integration/isolation`. A first version raced transfers against the query in virtual time, and passed without the fix; a partition now delays the lock.
