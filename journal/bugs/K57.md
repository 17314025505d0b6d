# K57: Deferred checks change results

Status: fixed

- **Found by:** independent testing of the clients
- **Symptom:** `UPDATE 1` for an absent row, then a false 23505 or 40001; the statements after a duplicate key still ran.
- **Cause:** Checks were left to the commit whenever the pipeline reached one, even if the statements between could send rows, change the session or exceed the log. The error of a later statement was reported without those checks.
- **Fix:** Checks are deferred only if all statements up to the commit are writes without `RETURNING` that fit the log. After an error of such a statement or of the commit, a rerun without deferral finds the first failure. It also restores the savepoints.
- **Cost:** `INSERT ... RETURNING`, `EXECUTE`, and an insert before a query now read their keys: one more round trip. Not measured.
- **Test:** `TestShortcutsOfGeneratedTransactionsMatchPlainExecution`, `TestNothingRunsAfterInsertOfDuplicateKey` and `TestScriptBeyondTheRerunLimitChecksItsRows` in `internal/integration/isolation`
