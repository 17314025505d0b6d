# K251: `set_config` and `setval` fail with a row limit

Status: fixed

- **Found by:** a lead of independent testing, reproduced with asyncpg on 0.1.0 and 0.2.0
- **Symptom:** `fetchval("SELECT set_config(...)")` and the same for `setval` failed with 0A000.
- **Cause:** The driver sends a row limit of 1. Such a query ran as a cursor, which computes rows ahead of the client and so may not change the session.
- **Fix:** A query with one of these calls runs to completion, and its rows are kept. It still fails if it has made a call and has more rows than the limit, because PostgreSQL makes only the calls of fetched rows.
- **Cost:** Its result must fit `tessel.query_memory_limit`, even if no row makes the call.
- **Test:** `TestProtocolSequencesMatchPostgres` and `TestCallsBeyondARowLimitHaveNoEffect` in `internal/integration/protocol`
