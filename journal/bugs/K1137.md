# K1137: Autovacuum stops a healthy subscription after `VACUUM FULL`

Status: fixed

- **Found by:** a review of the tests' `autovacuum=off`. No release had it.
- **Symptom:** While the subscription was behind, an empty partition got a `VACUUM FULL`, rows, and an automatic `ANALYZE`. It stopped with "truncated or rewritten its partition".
- **Cause:** Only `reltuples = 0` marked that `VACUUM FULL` as harmless, and `ANALYZE` overwrites it.
- **Fix:** The comparison of [K1130](K1130.md) decides. It also ends the stop after a `VACUUM FULL` whose rows have all changed since.
- **Cost:** That of K1130.
- **Test:** `TestVacuumWithoutARemainingRowDoesNotStop` in `internal/integration/subscription`.
