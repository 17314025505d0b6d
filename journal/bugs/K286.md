# K286: A canceled SET NOT NULL leaves an invalid check after a concurrent one

Status: fixed

- **Found by:** independent testing of the operator's tools
- **Symptom:** If another session had made the column `NOT NULL`, the pending check of a disconnected statement stayed in `pg_constraint` until it counted as abandoned.
- **Cause:** A failed build whose goal another transaction had reached skipped its clean-up. But each `SET NOT NULL` has a check of its own.
- **Fix:** Such a build removes its pending checks.
- **Cost:** None.
- **Test:** `TestCanceledSetNotNullLeavesNoCheckAfterConcurrentOne` in `internal/integration/ddl`
