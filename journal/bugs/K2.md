# K2: A migration loses a concurrent write

Status: fixed

- **Found by:** independent testing of concurrent transactions
- **Symptom:** A rename, copy and drop in one transaction lost a deposit that committed meanwhile. So did add column, backfill, drop column.
- **Cause:** The copy came from the migration's snapshot, and nothing made a read conflict with a later write.
- **Fix:** With the lock of K1 held, the commit asks the stores whether a table that it has read and whose data it replaces has a newer version. If so, it is rerun with the lock still held, or fails with 40001.
- **Cost:** That commit scans the table's keys once more, and the table's writers wait during the scan and the rerun.
- **Test:** `TestMigrationLosesNoConcurrentWrite` and `TestMigrationInOneQueryCommitsUnderLoad` in `internal/integration/ddl`
