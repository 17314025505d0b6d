# K327: A canceled query delays a store's stop by 30 s

Status: fixed

- **Found by:** independent testing of the operator's tools
- **Symptom:** For a minute after a canceled query, an idle store needed the whole `--shutdown-timeout` to stop. It came with the fix of [K258](K258.md).
- **Cause:** The gateway released intermediate rows only on the stores whose responses it had accepted. A stop waits for unrepeatable ones.
- **Fix:** It also releases them after a call that failed or whose response it dropped. A store retains nothing more for an exchange that it has released within the last minute.
- **Failed attempt:** Retaining nothing for a canceled request. The release uses another connection, and overtook the cancellation: independent testing still saw 3 of 12 stops take 30 s.
- **Cost:** Such a query can end up to 1 s later if one of its stores has just fallen silent. The rows of a gateway that crashes still expire only after a minute.
- **Test:** `TestCanceledQueriesDoNotDelayTheStopOfAStore` in `internal/integration/queries`
