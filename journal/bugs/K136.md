# K136: A statement misses its own set_config

Status: fixed

- **Found by:** independent comparison with PostgreSQL
- **Symptom:** `current_setting` returned one value for all rows of a statement that changed the setting in each. A time zone that `set_config` had set applied only from the next statement.
- **Cause:** Both counted as constant during a statement.
- **Fix:** In a statement that calls `set_config`, `current_setting` is volatile, so it is evaluated row by row as in K62. Its expressions and result rows follow the new zone, and its literals keep the old one.
- **Cost:** Such a statement is planned twice.
- **Test:** `TestMatchesPostgres/session_modes.sql` in `internal/integration/protocol`
