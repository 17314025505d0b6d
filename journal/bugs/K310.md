# K310: Concurrent key lists and moving array aggregates fail with 53200

Status: fixed

- **Found by:** independent testing of the fixes
- **Symptom:** 24 clients with lists of 50,000 keys, and `array_agg` over a moving frame of 100,000 rows, failed where 0.2.0 succeeded. Never released.
- **Cause:** The fix of [K269](K269.md) charged for all keys and then waited for an admission, so waiters filled the pool. That of [K270](K270.md) charged for the results of a whole window partition.
- **Fix:** Keys need no admission, and are charged only beyond 16 MiB and the size of the longest list. A window computes its results 256 rows at a time, and emits long ones at once.
- **Cost:** That part of the keys is outside the pool, as all of them were in 0.2.0. `string_agg` or `array_agg` over a whole partition of 800,000 rows takes 657 ms instead of 269.
- **Test:** `TestConcurrentKeyListsDoNotFillThePool` and `TestWindowResultsNeedNotFitInMemoryTogether` in `internal/integration/memory`
