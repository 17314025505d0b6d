# K151: A clock jump fails snapshots within the retention

Status: fixed

- **Found by:** a review of the caveats in the documents
- **Symptom:** After a jump of the meta leader's clock by an hour, a snapshot of 3 s before failed with 72000.
- **Cause:** The safe point was the oracle's time minus the retention.
- **Fix:** The safe point follows a jump only after the retention has passed on the monotonic clock. A new leader continues from the stored safe point.
- **Cost:** After a downtime or a change of the meta leader, garbage can stay for one more retention period.
- **Test:** `TestRunningTransactionsSurviveClockJump` in `internal/store`
