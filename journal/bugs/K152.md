# K152: Each query checks all writes of its transaction again

Status: fixed

- **Found by:** independent testing of transactions
- **Symptom:** After the fix of K5 and 1,000 writes, look-ups in another table were several times slower.
- **Cause:** A query sent all written keys to the stores.
- **Fix:** It checks only the writes of the tables that it uses, and of their indexes.
- **Cost:** A query of a written table still checks the written keys in the ranges that it scans.
- **Test:** `TestQueryChecksOnlyTheWritesOfItsTables` in `internal/integration/isolation`
