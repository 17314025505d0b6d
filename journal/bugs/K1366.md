# K1366: A role without grants takes a gateway above its limit with statistics

Status: fixed

- **Found by:** independent testing of 0.5.1, in 3 of 3 runs.
- **Symptom:** After about 220 analyzed temporary tables of 250 text columns, a gateway of 512 MiB passed 820 MiB.
- **Cause:** The gateway kept the decoded statistics of each table that it had planned, without a bound or a charge.
- **Fix:** They are charged to the pool. Above an eighth of it, or when the pool refuses, the least recently used ones are evicted, and read again for the next plan. The row count stays. Cached plans no longer refer to them, and one statement gets at most as much as the cache.
- **Cost:** Planning a table with evicted statistics takes a timestamp and a read.
- **Test:** `TestStatisticsAreEvictedAndLoadedAgain` in `internal/integration/memory`.
