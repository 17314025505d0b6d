# K432: A deleted file in `/dev/shm` went unnoticed

Status: fixed

- **Found by:** a review of what the product assumes of its environment
- **Symptom:** A node kept writing its sync counter to a deleted file, as after systemd's `RemoveIPC`. The next crash of its process counted as a power loss, so its regions could wait for a node that was down.
- **Cause:** The file was opened once.
- **Fix:** The node looks for the file every 500 ms, and creates it and its directory again, with a warning.
- **Cost:** Two `stat` calls a second.
- **Test:** `TestRestoredSyncCounterFollowsLaterSyncs` in `internal/replication/recovery`
