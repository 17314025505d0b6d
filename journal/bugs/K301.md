# K301: min of a key checks all writes if they are deletions or lie far from it

Status: fixed

- **Found by:** testing the fix of [K273](K273.md)
- **Symptom:** At `READ COMMITTED`, a transaction that consumes a large queue by `min(id)` takes quadratic time. After 10,000 deletions, a statement takes 36 ms in 0.2.0, whose path is unchanged, and 7 to 8 ms in 0.1.0.
- **Cause:** The gateway does not know where the scan will stop, so it checks every write of the table against the statement's snapshot ([K186](K186.md)).
- **Failed attempt:** Checking up to 1,024 consecutive writes as one span brought this to 15 and 19 ms. Scans after scattered writes became 8% to 36% slower, because a span with over 4,096 rows counts as changed. It was removed.
- **Fix:** [Row locks](../row-locks.md) keep other commits off the written keys. A query checks only whether one of the latest 256 locks was lost.
- **Cost:** One request for a query of a table that its transaction has written.
- **Test:** `TestMinimumOfAKeyDoesNotCheckDistantWrites` in `internal/integration/isolation`
