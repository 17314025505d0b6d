# K1115: DISCARD TEMP fails in a read-only session

Status: fixed

- **Found by:** independent testing of the fix of K1062.
- **Symptom:** With `default_transaction_read_only`, `DISCARD TEMP` failed with 25006 and kept the tables. PostgreSQL drops them, as `DISCARD ALL` does.
- **Cause:** The drop is a change of the catalog, which a read-only transaction refused.
- **Fix:** Both statements drop the tables with modes that allow writes and keep the snapshot. A transaction that already reads the past, through `tessel.max_staleness` or `tessel.read_timestamp`, still refuses.
- **Test:** `TestDiscardTempDropsTablesInAReadOnlySession` in `internal/integration/queries`.
