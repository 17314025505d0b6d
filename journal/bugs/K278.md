# K278: A restore ignores READ ONLY

Status: fixed

- **Found by:** independent testing of the operator's tools
- **Symptom:** `tessel.restore_backup` created tables in a read-only transaction, and under `tessel.read_timestamp`.
- **Cause:** It runs transactions of its own, and did not check the session's mode.
- **Fix:** It fails with 25006 there. The procedures that change regions or stores change no rows, and still run.
- **Cost:** None.
- **Test:** `TestRestoreIsRefusedInReadOnlySession` in `internal/integration/isolation`
