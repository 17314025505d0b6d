# K137: A large transaction can read a commit that conflicts with its writes

Status: fixed

- **Found by:** review of the fix of K5
- **Symptom:** At `READ COMMITTED`, a transaction with over 1,024 written keys in a query's tables could see another commit's row under a unique value of its own, or through an index. No release had this bug.
- **Cause:** Buffered writes take no locks. Above that threshold, a query checked only the written keys that it read against its snapshot.
- **Fix:** The threshold is deleted: a query checks all written keys of its tables.
- **Cost:** The time of a transaction that alternates writes and queries of one table is quadratic. After 10,000 inserts, 200 look-ups by key took 9.1 s of CPU time in place of 0.14 s (one run, in one process). `REPEATABLE READ` is not affected. [K186](K186.md) removes that cost for look-ups.
- **Test:** `TestLargeTransactionNeverReadsTwoRowsWithOneUniqueValue` in `internal/integration/isolation`
