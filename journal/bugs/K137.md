# K137: A large transaction can read a commit that conflicts with its writes

Status: open

- **Found by:** review of the fix of K5
- **Symptom:** At `READ COMMITTED`, a transaction with over 1,024 written keys in a query's tables can see another commit's row under a unique value of its own, or through an index. Its commit then fails or is rerun.
- **Cause:** Buffered writes take no locks. A query checks all written keys of its tables against its snapshot only if there are at most 1,024, or 16 for each that it reads. Otherwise it checks those that it reads.
- **Fix:** None. Checking all keys for each query makes the time of a transaction that alternates writes and queries quadratic. `REPEATABLE READ` is not affected.
- **Cost:** None.
- **Failed attempts:** Checking all written keys passed this bug's test. But after 10,000 inserts, 200 look-ups by key took 9.1 s of CPU time in place of 0.14 s (one run, in one process). A fix needs the stores to list a table's keys that have changed since the previous statement.
- **Test:** `TestLargeTransactionNeverReadsTwoRowsWithOneUniqueValue` in `internal/gateway`, an expected failure
