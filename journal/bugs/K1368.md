# K1368: A cluster on an old copy of its disks writes a second history into its continuous backup

Status: fixed

- **Found by:** independent testing of 0.5.1, by reading.
- **Symptom:** The log continued from the time of the copy, beside the later pieces of the original. A restore to one time could take either history.
- **Cause:** The copy has the owner ID and the record of the running backup.
- **Fix:** The head names the last end that the cluster had committed to its record. A worker that finds a later one than its own record has fails the backup before its first piece. Comparing with the end of the log was rejected: a gateway that is replaced has often written pieces that it has not recorded.
- **Cost:** An optional field in the head. A `start` of the copy at the same location is still accepted, because a loss of catalog writes looks the same and must allow that.
- **Test:** `TestOldCopyOfTheClusterDoesNotExtendTheLog` in `internal/integration/backup`.
