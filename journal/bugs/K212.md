# K212: A query waits for several timeouts in a row in a partial partition

Status: fixed

- **Found by:** traces of the longest waits in `TestFailover`, with partial partitions only
- **Symptom:** A query with an exchange took 1.4 s, even when it began 2 s after the partition.
- **Cause:** Stores without a common region exchanged no heartbeats. Each noticed a broken link only 0.7 s after it had begun to use it.
- **Fix:** In a cluster of up to 16 stores, all pairs exchange heartbeats. Larger clusters are unchanged.
- **Cost:** Up to 75 heartbeats a second from each store.
- **Test:** `TestStoresWithoutCommonRegionSuspectEachOther` in `internal/store`
