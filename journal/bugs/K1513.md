# K1513: `pg_blocking_pids` omits the writers that a schema change waits for

Status: open

- **Found by:** the work on [K1302](K1302.md).
- **Symptom:** While `ALTER TABLE` waits for an open writer of its table, `pg_blocking_pids` of its session is empty.
- **Cause:** That drain is no wait for a lock, so it has no holder to report.
- **Tried:** Nothing. The first such wait ends after a second ([L31](L31.md)).
- **Workaround:** Look for the writers of the table in `tessel.locks`.
- **Test:** `TestBlockingPidsNameTheWriterThatAMigrationAwaits` in `internal/integration/isolation`, an expected failure.
