# K1200: The nodes of a local cluster collect garbage together and saturate its cores

Status: fixed

- **Found by:** the [trace](../one-machine-stalls.md) of [K1171](K1171.md).
- **Symptom:** With 30 stores on 32 cores, all requests stalled for 150 to 300 ms every 7 s. The commit p99 was 152 to 284 ms, and the scan p99 up to 214.
- **Cause:** The collection pacer starts the cycles of all nodes at one time, which suits nodes with cores of their own. Each cycle occupies all processors of its process.
- **Fix:** Stores no longer run the pacer (`c44220ef`).
- **Test:** None: it needs separate processes and the real clock. `scripts/compare-releases wide` shows it.
