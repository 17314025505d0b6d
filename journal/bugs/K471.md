# K471: A delayed request locks a row for a transaction that has ended

Status: fixed

- **Found by:** `TestFailover`, in 1 of 150 seeds
- **Symptom:** The writers of a row waited 2.5 s after a partition had healed.
- **Cause:** The gateway had repeated a lock request through a relay, and finished the transaction. The first request arrived at the heal, and began a new lease.
- **Fix:** The release says whether a request was unanswered. The store then grants that transaction nothing for 30 s.
- **Test:** `TestRequestThatAPartitionHasDelayedLocksNothingAfterItsTransaction` in `internal/integration/isolation`
