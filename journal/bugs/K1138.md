# K1138: A backup during a subscription's copy has partial tables without a mark

Status: fixed

- **Found by:** reasoning about the fix of [L12](L12.md).
- **Symptom:** Such a backup, or such a time of a continuous one, restored tables with some of their rows, and nothing said so.
- **Cause:** The list of incomplete copies was in no backup.
- **Fix:** The manifest has their IDs, and the log their changes. The summaries of `create`, `check` and `restore` name the tables that are incomplete at the chosen time.
- **Rejected:** Refusing the backup or its restore: a copy may take hours, and the other tables would have no backup meanwhile. Restoring the tables as unreadable: no subscription is restored that would end that state, and their rows may be all that is left.
- **Cost:** One more key in each backup and piece. The restored rows are readable, as after `DROP SUBSCRIPTION`. Backups of 0.4.0 have no such list.
- **Test:** `TestBackupNamesTheIncompleteCopies` in `internal/integration/subscription`.
