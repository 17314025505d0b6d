# K1138: A backup during a subscription's copy has partial tables without a mark

Status: fixed

- **Found by:** reasoning about the fix of [L12](L12.md).
- **Symptom:** Such a backup, or such a time of a continuous one, restored tables with some of their rows, and nothing said so.
- **Cause:** The list of incomplete copies was in no backup.
- **Fix:** The manifest has their IDs, and the log their changes. The summaries of `create`, `check` and `restore` name the tables that are incomplete at the chosen time.
- **Second fix:** In 0.5.0 the restored rows were readable, so only the summary warned. The restore now keeps the mark, and adds a stopped subscription without a publisher that owns it. That shows the remedy, raises the alert, and `DROP SUBSCRIPTION` releases rows that may be all that is left.
- **Rejected:** Refusing the backup or its restore: a copy may take hours, and the other tables would have no backup meanwhile.
- **Cost:** One more key in each backup and piece. Backups of 0.4.0 have no such list.
- **Test:** `TestBackupNamesTheIncompleteCopies` in `internal/integration/subscription`.
