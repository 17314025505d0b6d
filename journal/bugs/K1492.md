# K1492: `--keep 14` keeps a backup's history for 14 seconds

Status: fixed

- **Found by:** independent testing of 0.5.2.
- **Symptom:** `tessel backup start --keep 14` was accepted, and each full backup then deleted all older files. `--max-lag` and `--full-interval` counted seconds too.
- **Cause:** That of [K1021](K1021.md): an interval's default unit is the second.
- **Fix:** These options need a unit, or fail with 22023.
- **Cost:** A script that gave seconds as a bare number must add the unit.
- **Test:** `TestContinuousBackupRefusesBadLocationsAndKeepsSecrets` in `internal/integration/backup`.
