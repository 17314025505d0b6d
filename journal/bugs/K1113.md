# K1113: A recheck draws another TABLESAMPLE

Status: fixed

- **Found by:** the search for other forms of K1110.
- **Symptom:** A write or locking query that uses `TABLESAMPLE` without `REPEATABLE` waits for rows that their holder updates. It then skips those that a second sample lacks. With `REPEATABLE`, the sample depends only on the seed and the key.
- **Cause:** The sample is a filter with `random()` on the table's scan, which the recheck evaluates again.
- **Fix:** Such a statement draws one seed, as an InitPlan that its rechecks share (K1110), and samples as with `REPEATABLE`.
- **Rejected:** Storing the sampled rows, because the sampled table may be the locked one.
- **Cost:** A hash of each row's key in place of a random number; not timed.
- **Test:** `TestRecheckKeepsTheRowsOfATableSample` in `internal/integration/isolation`.
