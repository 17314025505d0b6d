# K176: An empty node with a stopped store's address and name declares its disk lost

Status: open

- **Found by:** review of the fix of K118
- **Symptom:** One store returned on an old disk, one lagged, and an empty node started with the address and name of the third. The regions resumed without acknowledged rows. When the third store's disk returned, its replicas saved their rows in `replaced/` and were replaced.
- **Cause:** An empty store with the same address and name cannot be told from the replacement of a lost disk, so the regions stop waiting for that disk.
- **Fix:** None yet. Give each store its own `--name`.
- **Cost:** None.
- **Test:** `TestEmptyNodeWithNameOfStoppedStoreLosesNoRows` in `internal/gateway`, marked
