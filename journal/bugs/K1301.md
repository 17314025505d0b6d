# K1301: A deadlock of rows lasts up to 0.5 s while a queue forms behind it

Status: fixed

- **Found by:** a load of 500 writers that each update two of 300 skewed rows in random order.
- **Symptom:** 14 commits and 7 deadlocks a second.
- **Cause:** Only the youngest transaction of a cycle searched for it, every 500 ms once it had waited for 3 s.
- **Fix:** The first search of each wait passes all owners, and has the victim's store end its wait.
  In one run of 12 s on a busy machine, that load had 53 to 75 commits a second after its first 3 s, against 14 to 23.
- **Cost:** A waiter behind a holder that waits follows that chain once, also if the holder is younger.
- **Test:** `TestDeadlockEndsAtOnceIfItsOldestTransactionClosesIt` in `internal/integration/isolation`.
