# K120: A crash during a start destroys the proof of the disk

Status: fixed

- **Found by:** independent testing of the core
- **Symptom:** A store that was killed in the first sync of its start later waited for a store that was down.
- **Cause:** The new run's ID reached the disk before the mirror, so the next start took the disk for an old one.
- **Fix:** The disk also records the run that the mirror had. If the mirror still has it, the last run has promised nothing.
- **Cost:** One field in the host record.
- **Test:** `TestCrashBeforeFirstSyncCounterWriteKeepsProof` in `internal/replication`
