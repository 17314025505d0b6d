# K106: A slow transaction starves on a hot row

Status: fixed

- **Found by:** independent testing of concurrent transactions
- **Symptom:** A transaction that took over 100 ms never committed on a row that others kept writing.
- **Cause:** A rerun's turn at the row ended after 100 ms. A client's retry lost its priority if the transaction had used a cursor or `COPY`.
- **Fix:** The reservation of K24 lasts as long as the attempt, also for a client's retry. A retry is recognized by its first statement even if the transaction has no log.
- **Cost:** That of K24.
- **Test:** `TestSlowTransactionCommitsOnAHotRow` in `internal/integration/isolation`
