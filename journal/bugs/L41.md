# L41: After a lost lock, a write by key returns a value of the overwritten row

Status: fixed

- **Found by:** an independent review of changed tests.
- **Symptom:** `UPDATE ... RETURNING` of a row that the transaction believed it held succeeded after another had overwritten it. Only the commit failed.
- **Cause:** A write or lock by key of a held row reads the write buffer, and sends no request.
- **Fix:** Such a statement first checks the transaction's locks, if that was last done over 0.5 s ago (L8).
- **Rejected:** A check before each such statement adds a round trip to every `FOR UPDATE` with an `UPDATE`. No store gives up on a gateway in less than 0.5 s, and the commit checks the row in any case.
- **Cost:** At most one round trip every 0.5 s for a transaction with exclusive locks.
- **Test:** `TestLostLockFailsAStatementOnItsOverwrittenRow` in `internal/integration/isolation`.
