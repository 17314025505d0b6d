# K1361: A missing manifest makes `check` and `restore` succeed with an older state

Status: fixed

- **Found by:** independent testing of 0.5.1, in 2 of 2 runs.
- **Symptom:** The only full backup after a second `start` lost its manifest. A restore without a time returned 10 of 1,010 covered rows, with exit code 0.
- **Cause:** The fix of [K1056](K1056.md) could not tell a lost manifest from a full backup that had not finished.
- **Fix:** Each piece names the last complete full backup since the start. If the last piece names one and the log leads to none, the error is XX001. The worker reads that after the timestamp of the piece, so each commit after `start` has returned is in such a piece. The remaining fallback prints a notice, which is all that a log of 0.5.1 gets.
- **Cost:** An optional field in a piece.
- **Test:** `TestResumedBackupThatHasLostItsManifestIsDamaged` in `internal/integration/backup`.
