# K273: max of a key takes time in proportion to the transaction's writes

Status: fixed

- **Found by:** independent testing of the clients
- **Symptom:** A transaction that numbered its rows with `max(id) + 1` took quadratic time, several times more than in 0.1.0.
- **Cause:** A scan listed all writes in its spans, sent a page of them and, at `READ COMMITTED`, checked all of them against its snapshot, whatever its limit.
- **Fix:** An ordered scan with a limit first reads only up to the transaction's 128th written row, or as many as its limit. After 10,000 inserts, a statement took 2.7 and 4.7 ms; 0.2.0 took 30 and 32 ms, and 0.1.0 16 and 6.6 ms (medians of two runs, shared machine). [K301](K301.md) has the cases that this does not cover.
- **Cost:** A scan whose filter rejects those rows sends one more request.
- **Test:** `TestMaximumOfAKeyDoesNotListAllWrites` and `TestLimitAfterManyWritesSelectsTheRowsOfASort` in `internal/integration/isolation`
