# K325: Queries fail with 08006 just after a store has started again

Status: fixed

- **Found by:** independent testing of the operator's tools
- **Symptom:** During a rolling restart, a join of a window function's result failed 0.3 to 2.4 s after a store's start. [K258](K258.md) covers only its stop.
- **Cause:** The gateway already used the store, but a peer remembered its failure until the next ping, up to 2 s later. The peer sent no fetch, and reported the rows as lost.
- **Fix:** If a task's query cannot compute its inputs again, the peer pings such a store at once, and fetches if it answers.
- **Failed attempt:** Marking single sources. A report names a store, so an unsent fetch of a repeatable input also dropped that store's share of the unrepeatable one.
- **Cost:** After a real loss, such a query fails up to 0.6 s later. A request has a new field, so both the gateway and the stores need the fix.
- **Test:** `TestQueryWithUnrepeatableOutputsUsesStoreThatHasJustStarted` in `internal/integration/queries`
