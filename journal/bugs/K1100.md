# K1100: Garbage collection revives a deleted row after a merge and a split

Status: fixed

- **Found by:** two independent testers, by reading. It was reproduced on the state machine, not on real processes.
- **Symptom:** A row that a large `UPDATE` had changed, and that was deleted later, returned with the value of that `UPDATE`.
- **Cause:** A merge makes a committed staging sealed again if the other region has not resolved it. After a split at the same key, a collection that was queued before the merge still ran. It kept the change as pending, and removed the deletion above it.
- **Fix:** A deletion stays while a pending change lies below it. The resolution starts another pass.
- **Rejected:** Keeping the staging committed in the merge. The segments would not learn of the other region's rows, and the result of a logged command would differ between releases.
- **Cost:** None.
- **Test:** `TestCollectionKeepsADeletionAboveAChangeThatIsSealedAgain` in `internal/mvcc`
