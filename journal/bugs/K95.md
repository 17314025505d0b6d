# K95: Two backups to one location both succeed

Status: fixed

- **Found by:** independent testing of the operator's tools
- **Symptom:** Two clusters that backed up to one prefix at the same time both reported success, and the second manifest replaced the first.
- **Cause:** A backup only checked that its location was empty, and claimed nothing.
- **Fix:** Each backup writes its catalog file under a recognizable name and then lists such files. It continues only if it finds no other.
- **Cost:** One more listing for each backup. Two backups that start at the same moment can both fail with 55006.
- **Failed attempts:** Not built: an exclusive write of the manifest. Some S3 servers ignore `If-None-Match`, and some mounts have no hard links.
- **Test:** `TestAtMostOneOfTwoBackupsToOneLocationSucceeds` in `internal/integration/backup`
