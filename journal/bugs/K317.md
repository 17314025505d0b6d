# K317: `COMMIT AND CHAIN` fails after its commit

Status: fixed

- **Found by:** independent testing of the core
- **Symptom:** With a full memory pool, a session with a setting of 200 KB got 53200, which means that nothing was committed. Its row was stored. 0.1.0 does not have this bug.
- **Cause:** After each statement, an open transaction is charged for the settings that the statement has replaced. The chained transaction was open, so it was charged for those of the committed one.
- **Fix:** `COMMIT`, `ROLLBACK` and `ROLLBACK TO` have no such charge: they drop everything that refers to those settings.
- **Failed attempt:** The first test filled the pool with queries, and passed without the fix. A refused query's own reservation had made the pool look full. It now uses `SET`.
- **Cost:** None.
- **Test:** `TestEndOfTransactionNeedsNoMemoryForItsSettings` in `internal/integration/memory`
