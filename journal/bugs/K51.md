# K51: An insert overwrites rows through the hidden key

Status: fixed

- **Found by:** independent testing of schemas and of restores
- **Symptom:** `INSERT ... ON CONFLICT DO NOTHING` that named `tessel_row_id` replaced committed rows, also for a role with only `INSERT`. After 59 restores of a cluster's own backups, it did so without naming it.
- **Cause:** `Table.FindColumn` returned the hidden column to every statement. An insert assumed that a hidden key is unused, and with `ON CONFLICT` the commit did not check it either. A restore added the backup's counter of hidden keys to the cluster's, which doubled it until it wrapped.
- **Fix:** `FindColumn` skips hidden columns, so only a query can name the key. The commit checks every generated key, which also protects tables in which 0.1.0 stored a chosen key. A restore raises the counter to the maximum of both, and a counter that would wrap fails.
- **Cost:** A statement that wrote, indexed or renamed the undocumented column now fails with 42703. Speed was not measured.
- **Test:** `TestStatementsCannotNameHiddenKey` and `TestRepeatedRestoresDoNotWrapHiddenKeys` in `internal/integration/isolation`
