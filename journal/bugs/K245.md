# K245: A rerun skips the value that its setval has set

Status: fixed

- **Found by:** independent testing of the fixes
- **Symptom:** A transaction calls `setval(s, n, false)`, stores `nextval(s)` and is rerun after a conflict. It stored a value above `n`, although no other session used `s`. PostgreSQL and 0.1.0 store `n`.
- **Cause:** Since [K235](K235.md), the rerun keeps the shared counter, from which the first attempt has taken `n`.
- **Fix:** Each `setval` records the consecutive values that the transaction takes after it, and a rerun returns those again. The record ends where another session has taken a value.
- **Cost:** Two integers per call. A rerun that takes fewer values leaves a gap, as a rollback does.
- **Rejected:** A new counter for the rerun, as in [K227](K227.md), needs less code. But a gateway of 0.2.0 would then show K235 during an upgrade.
- **Test:** `TestRerunReturnsTheValueOfItsSetval` and `TestSetvalDeterminesAllLaterValuesWithAndWithoutReruns` in `internal/integration/isolation`
