# K431: An increment failed with an overflow that no state had

Status: fixed

- **Found by:** seed 21 of `TestSimulation`, in a replay. Breakpoints on that replay showed the statement that failed, and the model's values around it.
- **Symptom:** `UPDATE ... SET amount = amount + $1` in a transaction that takes row locks failed with 22003, although the sum was in range. Nothing wrong was stored.
- **Cause:** The statement added its change to the row that came with its increment lock. That row lacks the increments that are still locks, also committed ones. Of +7,797 and -5,299 with one commit timestamp, only the first was resolved.
- **Fix:** Such an overflow only makes the statement read its row under an exclusive lock, and that read decides.
- **Cost:** A statement that overflows first waits for the other writers of its row, as in PostgreSQL. That includes the retry of a pipeline: `TestRefusedAndContendedPipelinesWaitForNoRowLock` failed in 4% of its runs, and no longer asserts that an overflow takes no lock.
- **Test:** `TestIncrementOverflowsOnlyWithAllCommittedIncrements` in `internal/integration/isolation`
