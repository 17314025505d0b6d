# K1493: `LOCK TABLE NOWAIT` fails right after another session has released the table

Status: fixed

- **Found by:** `TestLockStatement`, which failed in 4 of 150 runs on a loaded machine.
- **Symptom:** 55P03 after the other session's `ROLLBACK` or error had returned.
- **Cause:** A table lock includes a row lock on the definition, whose release was a notice that nobody waited for.
- **Fix:** The session waits for the store's answer, as it does for the lock's other parts.
- **Rejected:** A short wait of `NOWAIT`, which only narrows the race. The same for all row locks, which would add a round trip to each rollback; the manual names that difference.
- **Cost:** One round trip at the end of each transaction with definition locks.
- **Test:** `TestFailedLockHasEndedWhenItsErrorReturns` in `internal/integration/ddl`.
