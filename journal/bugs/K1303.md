# K1303: The victim of a deadlock of staged changes is rerun into the same cycle

Status: fixed

- **Found by:** an independent test of the staging of changes with foreign keys, on real processes.
- **Symptom:** A `DELETE` was rerun 55 to 76 times in 8 s, until its `statement_timeout`, and its waiter made no progress.
- **Cause:** The victim released its staging's lock before the stores had discarded the rows. The waiter found them still staged, and slept with a growing backoff while the rerun staged them again.
- **Fix:** A transaction discards its stagings first.
- **Remains:** The waiter has no position in the row's queue. It wins because it needs one request and the rerun several, and since [K1433](K1433.md) the rerun also backs off.
- **Cost:** The row locks of a failed import last until its rollback, which waits for at most 1 s.
- **Test:** `TestVictimDiscardsItsStagedRowsBeforeItsWaitersWake` in `internal/integration/isolation`.
