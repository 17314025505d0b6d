# K125: A backup with a `regclass` column cannot be restored

Status: fixed

- **Found by:** independent testing of restores
- **Symptom:** After the fix of K96, the restore of an intact backup failed with 54000 if the table also had a column added with a wide default. No release had this bug.
- **Cause:** Translating a row stores the defaults of its added columns and its index entries, and all rows of a file went into one transaction.
- **Fix:** A restore commits whenever its buffer reaches 4 MiB.
- **Cost:** More transactions for each file. Speed was not measured.
- **Test:** `TestRestoreOfFileWhoseRowsGrowBeyondTransactionLimit` in `internal/integration/backup`
