# K1150: A rerun leaves writes before a savepoint unchecked

Status: fixed

- **Found by:** independent testing of 0.5.0 before its release, on real processes.
- **Symptom:** In the pipeline `BEGIN; write; SAVEPOINT s; failing write; COMMIT`, a first write that changes nothing reported `UPDATE 1` or `INSERT 0 1`. After `ROLLBACK TO`, reads returned the refused row, and `COMMIT` failed. The failure was a duplicate key (new in 0.5.0), `lock_timeout` (also in 0.4.0) or `statement_timeout`.
- **Cause:** The rerun applied the deferral of the last statements to the whole log. The write before the savepoint had been checked in the first attempt, so no commit had seen its key, and the failure kept the next commit from checking it.
- **Fix:** The log records whether each statement could defer. A rerun starts to defer at the first one that could, and no savepoint follows that one.
- **Rejected:** Removing `confirmEarlierWrites` corrects only the duplicate key. A rerun after 55P03 or 57014 would wait for the timeout again.
- **Cost:** Such a rerun locks the rows of the earlier writes again, as its first attempt did. Not timed.
- **Second fix:** If a timeout or cancellation ended a pipeline, the tags of its deferred statements stayed unverified: `UPDATE 1` for a missing row. The error now replaces the first such response, and the later ones are discarded, as if that statement had failed. If the `COMMIT` had failed, the block stays open and failed. 40003 is not moved, because a commit verifies the tags.
  A rerun that verifies them was rejected, since it would run past the timeout. The cost is that such an error may name an earlier statement than the one that waited.
- **Test:** `TestRerunChecksTheWritesBeforeASavepoint` and `TestFailedPipelineReportsNoUnverifiedTag` in `internal/integration/isolation`.
