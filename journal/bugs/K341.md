# K341: A `FOR UPDATE` portal returns unlocked rows after `ROLLBACK TO`

Status: fixed

- **Found by:** independent testing of the fixes
- **Symptom:** asyncpg bound a cursor, and fetched its first row in a savepoint that was rolled back. A payout for the next row and a concurrent cancellation of that order both committed. All releases have this bug.
- **Cause:** The first fetch locks all rows. `ROLLBACK TO` undid those locks, and kept the portal, which was older than the savepoint.
- **Fix:** A fetch locks its rows again if the transaction no longer has their locks.
- **Cost:** One look-up in the write buffer for each fetched row and locked table; not measured. The commit gets 40001 if another transaction has changed such a row while it was unlocked, and the fetch gets 25006 if the transaction has become read-only.
- **Test:** `TestLockingPortalLocksRowsThatItFetchesAfterARollback` in `internal/integration/isolation`
