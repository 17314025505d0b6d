# K93: ON CONFLICT skips a row beside an index build

Status: fixed

- **Found by:** independent checking of client histories
- **Symptom:** Beside index builds, `INSERT ... ON CONFLICT DO NOTHING` committed without a row that the model inserts.
- **Cause:** A unique index that was still being built counted as a conflict. If its build then failed, the row had been skipped for a constraint that never held. A test reproduces this; the original histories were not available to confirm that it is their cause.
- **Fix:** Such a conflict fails with 40001. The checker then found no wrong result among 53,751 in one run of 180 s with the original seed. Its model has one snapshot per transaction, so its transactions that read in several statements ran at REPEATABLE READ.
- **Cost:** The client retries until the build has ended.
- **Test:** `TestOnConflictSkipsNoRowForAnIndexWhoseBuildFails` in `internal/gateway`
