# K1160: An abandoned store that was lost during an import panics, and saves no row

Status: fixed

- **Found by:** independent testing of 0.5.0, in 3 of 3 runs. 0.4.0 has it too.
- **Symptom:** Each start ended with a nil pointer dereference in `storage.Engine.OpenFile`. The only copies of 100 acknowledged rows of another table were not saved.
- **Cause:** The replay of the unapplied log used an `mvcc.Engine` without `Files`, which an entry with staged rows or tombstones needs.
- **Fix:** The store and the replay share `mvcc.NewStoreEngine`. The replay now covers only the regions that may have lost writes, saves each before it replays the next, and goes on after the failure of one. The exit message then says to keep the directory, and the next start tries again.
- **Cost:** None.
- **Test:** `TestAbandonedStoreReplaysEntryWithFile` in `internal/integration/recovery`. It crashes the store between the append of that entry and its commit. With `Files` left out again, the other three regions were saved.
