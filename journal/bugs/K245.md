# K245: A rerun skips the value that its setval has set

Status: open

- **Found by:** independent testing of the fixes
- **Symptom:** A transaction calls `setval(s, n, false)`, stores `nextval(s)` and is rerun after a conflict. It stores a value above `n`, although no other session uses `s`. PostgreSQL and 0.1.0 store `n`.
- **Cause:** Since [K235](K235.md), the rerun keeps the shared counter, from which the first attempt has taken `n`.
- **Fix:** None yet. The rerun could reuse the values that the earlier attempt took after that call.
- **Cost:** None.
- **Test:** `TestRerunReturnsTheValueOfItsSetval` in `internal/gateway`, an expected failure
