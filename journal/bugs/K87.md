# K87: Drivers never prepare an outdated statement again

Status: fixed

- **Found by:** independent testing of the clients
- **Symptom:** After `ADD COLUMN`, a cached statement of asyncpg or JDBC failed for the life of its connection.
- **Cause:** asyncpg, JDBC and postgres.js recognize the error by its routine field, which was empty.
- **Fix:** A changed result names `RevalidateCachedQuery`, and a parameter that no longer fits its column `transformAssignedExpr`, as in PostgreSQL.
- **Cost:** None known.
- **Test:** `TestErrorOfOutdatedStatementNamesTheRoutineThatDriversExpect` in `internal/gateway`
