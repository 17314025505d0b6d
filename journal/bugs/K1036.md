# K1036: The guide's cutover restarts a repositioned sequence at 1

Status: fixed

- **Found by:** independent testing of 0.4.0.
- **Symptom:** After `setval(s, n, false)` or `RESTART WITH`, every command succeeded and `nextval` returned 1.
- **Cause:** `copy_sequences` read `pg_sequences.last_value`, which is NULL until the next call.
- **Fix:** It reads `last_value` and `is_called` from each sequence, in both directions.
- **Test:** `TestMigrationGuideMovesCompositeKeysAndRepositionedSequences` in `cmd/tessel`.
