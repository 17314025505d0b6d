# K271: Cached plans retain old catalogs and exhaust a gateway

Status: fixed

- **Found by:** independent testing of the operator's tools
- **Symptom:** With 500 tables and 100 roles, each pair of a schema change and a query with a new text added 1 MiB to the gateway, without a limit.
- **Cause:** A cached plan referred to its whole catalog snapshot, also when that was outdated, and the cache counted only the statement.
- **Fix:** A plan refers to its snapshot weakly, and keeps only the relations that it uses. Whenever new plans have used a cache generation's size in definitions, the cache drops the plans of other snapshots. After 2,000 pairs, the gateway had 276 MiB of its 512 MiB.
- **Cost:** A transaction on an older catalog may plan a statement again. Speed was not measured.
- **Test:** `TestCachedPlansDoNotRetainOutdatedDefinitions` in `internal/integration/memory`. It failed in 1 of 5 runs, because it also measured the writes of the rolled-back transactions: up to 50 MB, which were gone after 0.5 s of virtual time.
  What holds them for that time was not found. The test now waits before each measurement, and has a lower limit. It passed 12 of 12 runs, and without the fix the heap has 249 MB against a limit of 75.
