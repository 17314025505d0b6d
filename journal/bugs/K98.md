# K98: A backup under several new directories is lost in a power loss

Status: fixed

- **Found by:** reading the code; a test on the unchanged packages showed it, and it was not run on separate processes
- **Symptom:** After a power loss, a finished backup at a path with more than one new directory was gone.
- **Cause:** Only the direct parent of the backup's directory was synced.
- **Fix:** The parent of each directory that a backup creates is synced.
- **Cost:** One fsync for each new directory.
- **Test:** `TestBackupUnderSeveralNewDirectoriesSurvivesPowerLoss` in `internal/backup/archive`
