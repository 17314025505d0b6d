# K258: A rolling restart fails queries with 08006

Status: fixed

- **Found by:** independent testing of the operator's tools
- **Symptom:** A query that joins the result of a window function failed when a store got SIGTERM, although the manual promises restarts without a failed query.
- **Cause:** The store waited only for its leaders to move, and took intermediate rows with it that could differ if they were computed again.
- **Fix:** Requests mark such rows. A stopping store waits until all of them are released, and then retains no more. Reads prefer other replicas meanwhile.
- **Cost:** A stop can take up to `--shutdown-timeout`, and a query that runs for longer still fails. Two requests have a new field, so both the gateway and the store need the fix.
- **Test:** `TestRollingRestartFailsNoQueryWithUnrepeatableOutputs` in `internal/integration/queries`
