# K199: A meta disk from before the first store issues old timestamps

Status: fixed

- **Found by:** review of the fix of K47
- **Symptom:** The only meta node restarted on such a disk, with its clock behind. Before the store had started, a new client got a timestamp below an earlier one.
- **Cause:** The check of the state waits for half of the known stores, and there were none.
- **Fix:** It waits for at least one store with replicas.
- **Cost:** A new cluster whose meta group has lost power issues no timestamp before its first region exists.
- **Test:** `TestMetaDiskFromBeforeFirstStoreIssuesNoOldTimestamp` in `internal/integration/recovery`
