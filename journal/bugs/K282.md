# K282: A backup that loses its snapshot reports 58030

Status: fixed

- **Found by:** independent testing of the operator's tools
- **Symptom:** After a long pause of its gateway, a backup failed with 58030 and a hint about shared files.
- **Cause:** Every error of a store's export counted as one of the storage.
- **Fix:** The gateway recognizes the error of a collected snapshot, and reports 72000. It compares the text, because a gateway of 0.2.0 would ignore a new field and repeat its request forever.
- **Cost:** None.
- **Test:** `TestBackupThatLosesItsSnapshotReportsThat` in `internal/integration/backup`
