# K24: A large update never commits beside small ones

Status: fixed

- **Found by:** independent testing of concurrent transactions
- **Symptom:** An `UPDATE` of 100,000 rows was rerun until it failed, beside 50 single-row updates a second.
- **Cause:** A rerun reserved only the one key on which it had failed, and each attempt failed on another.
- **Fix:** After a second failure, the next attempt reserves all keys that it wrote at their leaders, waits for the locks on them, and then takes its snapshot. The gateway renews the reservation while it works. Younger prewrites fail rather than wait, so there is no deadlock. A store may lose a reservation, which costs one more attempt.
- **Cost:** Younger writers of those rows wait for the whole attempt, or get 40001 if they cannot be rerun. A lost gateway's reservation lasts up to 1 s. The stores have two new methods.
- **Since 0.3.0:** [Row locks](../row-locks.md#on-the-code-of-022) replace the reservations.
- **Test:** `TestLargeUpdateCommitsBesideSmallOnes` and `TestRowLocksLastAsLongAsTheirGateway` in `internal/integration/isolation`
