# K1115: DISCARD TEMP fails in a read-only session

Status: open

- **Found by:** independent testing of the fix of K1062.
- **Symptom:** With `default_transaction_read_only`, `DISCARD TEMP` fails with 25006 and keeps the tables. PostgreSQL drops them, as `DISCARD ALL` does.
- **Cause:** The drop is a change of the catalog, which a read-only transaction refuses. `DISCARD ALL` runs outside a block, and so can replace the transaction's modes.
- **Tried:** Nothing, for lack of time.
- **Test:** `TestDiscardTempDropsTablesInAReadOnlySession` in `internal/integration/queries`, an expected failure.
