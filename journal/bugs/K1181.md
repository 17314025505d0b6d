# K1181: The query of an INSERT computes a time after a later set_config

Status: fixed

- **Found by:** `TestAcceptedSideEffectsMatchPostgreSQL` with 3,000 statements, at statement 2877 of seed 1
- **Symptom:** In `INSERT ... SELECT extract(hour FROM ...), set_config('TimeZone', ...)`, the first row's hour was in the new zone. PostgreSQL and the manual evaluate the list from left to right.
- **Cause:** Only the stateful calls of the query were computed in its own order. The other outputs followed, in the order of the table's columns.
- **Fix:** Beside `set_config`, every computed output stays in the query's list.
- **Test:** `TestQueryOfAnInsertReadsTheTimeZoneInTheOrderOfItsList` in `internal/sql/sqltest`.
