# K63: set_config with NULL keeps the old value

Status: fixed

- **Found by:** independent testing of the clients
- **Symptom:** A write used the previous user's ID after `set_config('app.user', NULL, false)`.
- **Cause:** The function was strict, so it was not called.
- **Fix:** A NULL value resets the setting, a NULL `is_local` is false, and a NULL name is an error.
- **Cost:** None known.
- **Test:** `TestMatchesPostgres/session_modes.sql` in `internal/integration/protocol`
