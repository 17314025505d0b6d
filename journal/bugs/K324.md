# K324: A lock that has outlasted its outcome blocks `verify`

Status: fixed

- **Found by:** independent testing of the operator's tools
- **Symptom:** One replica had the gap of [K43](K43.md) for longer than the retention. `verify` and `verify --repair` failed with 58000 after 15 s, named no replica in any region, and `count(*)` went on lacking rows.
- **Cause:** The gap held the resolution of a lock, whose outcome record was then collected. A replica rejects reads until such a lock is gone, but only a leader sweeps. `verify` retried the rejection, and dropped the findings of the other regions with the error.
- **Fix:** The rejection names those transactions. If a majority of the voters return a checksum without them, `verify` rolls their locks back, as a sweeper would, and compares again. After an error, it still handles the findings that it has.
- **Rejected:** Quarantining the replica that rejects, or ignoring the lock in its checksum. A healthy replica has such a lock for a moment before the sweeper's rollback.
- **Cost:** One more write and one more comparison for such a region. The rolled-back values are missing from the saved rows of the damaged replica; the majority has them. A region still fails if no majority returns a checksum.
- **Test:** `verify_orphan_lock_test.go` in `internal/integration`
