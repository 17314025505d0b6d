# K211: A store that is cut off from a lock's primary region blocks writers

Status: fixed

- **Found by:** traces of the longest waits in `TestFailover`, with partial partitions only
- **Symptom:** Two writers waited 3.2 s, until a partial partition ended.
- **Cause:** The resolution of a lock was lost, so the store looked up the outcome. Its own replica of the primary's region was cut off, and answered "pending" each time, because such a look-up passed no barrier. The store had no other way to the region. A waiter also stayed in an unanswered look-up for 300 ms after the lock was gone.
- **Fix:** Only a leader with a quorum skips the barrier. A store that suspects most voters of a region reaches them through a store outside it. A look-up ends when its locks are gone.
- **Cost:** One more round trip for a waiter's look-up at a follower.
- **Test:** `TestCutOffFollowerReportsNoTransactionAsPending`, `TestOutcomeIsLookedUpThroughStoreWithoutReplica` and `TestLockWaitEndsDuringUnansweredLookUp` in `internal/store`
