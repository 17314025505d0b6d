# K309: A drop without a majority loses an acknowledged write

Status: fixed

- **Found by:** independent testing of the fixes
- **Symptom:** A table was dropped and created again while its region had no majority. Inserts in flight were then acknowledged with later timestamps, and were in no snapshot. After a rerun of the drop, a transfer showed only its debit. Never released.
- **Cause:** An attempt at [K147](K147.md) waited for the commits on all other tables instead. It took a missed write of dropped rows for harmless, but a new table of that name makes the drop a `TRUNCATE`. Its rerun also kept the wait for an outdated list of tables.
- **Fix:** The attempt is reverted.
- **Cost:** K147 is open again.
- **Test:** `TestWriterOfAnUnavailableRegionDoesNotOvertakeADrop` in `internal/integration/ddl`
