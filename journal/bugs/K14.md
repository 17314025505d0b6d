# K14: A backup ignores tessel.read_timestamp

Status: fixed

- **Found by:** independent testing of the operator's tools
- **Symptom:** `create_backup` saved the present in a session that read the past.
- **Cause:** The job always began a transaction of its own at a new timestamp.
- **Fix:** It reads at the session's `tessel.read_timestamp`, if that is set.
- **Cost:** None known.
- **Test:** `TestBackupSavesTheStateAtTheReadTimestamp` in `internal/integration/isolation`
