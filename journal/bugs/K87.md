# K87: Drivers never prepare an outdated statement again

Status: fixed

- **Found by:** independent testing of the clients
- **Symptom:** After `ADD COLUMN`, a cached statement of asyncpg or JDBC failed for the life of its connection.
- **Cause:** asyncpg, JDBC and postgres.js recognize the error by its routine field, which was empty.
- **Fix:** A changed result names `RevalidateCachedQuery`, and a parameter that no longer fits its column `transformAssignedExpr`, as in PostgreSQL. An error of planning replaces the response to `Bind`.
- **Failed attempts:** The routine alone was enough for asyncpg. postgres.js 4.4 still failed, because it retries nothing after `BindComplete`.
- **Cost:** None known.
- **Test:** `TestErrorOfOutdatedStatementNamesTheRoutineThatDriversExpect` and the sequence "outdated statement fails at its Bind" in `internal/integration/protocol`
