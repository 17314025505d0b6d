# K94: A row that an increment grew makes a backup unrestorable

Status: fixed

- **Found by:** independent testing of the operator's tools
- **Symptom:** After `SET c = c + value` had grown a row beyond 8 MiB, `backup create` and `backup check` succeeded, and the restore failed with 54000.
- **Cause:** A store applies an increment without the limit on a row's size, and the restore wrote each row under that limit.
- **Fix:** A restore writes rows of any size, so backups that exist already become usable.
- **Cost:** None known.
- **Test:** `TestRestoreAcceptsRowThatIncrementGrewBeyondLimit` in `internal/integration/backup`
