# Advisory locks

Migration tools take an advisory lock so that two deployments do not migrate at once. A lock that a failover loses would let both run, and a session may hold one for days.

| Option | Outcome |
| --- | --- |
| A row lock in the leader's memory | It has queues, deadlock detection and a lease already, but a failed leader loses it. A commit can detect that for one transaction, and for an exclusive lock only |
| The same, with a grace period in which holders claim their locks from a new leader | Not built. Safety would depend on timing |
| A prewrite that never commits, like a table lock | It is replicated, but holds back garbage collection for as long as the session |
| A committed row of holders, and a lease row for each session | Chosen |

The argument is in `internal/sql/advisory/doc.go`. The lease is compared with the oracle's timestamps, and a commit exceeds its checked timestamp by at most `CommitCheckValidity`. So the fence of a paused holder costs no message and no key.

Both levels use the one mechanism, so a transaction-level lock costs two more commits. A row lock alone would be faster there, but needs a second protocol against session-level holders, and cannot verify a shared lock.
The row lock stayed as the queue: without it every waiter polls, and the fastest gateway wins each time.

A rerun would call `pg_advisory_lock` twice and leave a count behind, and forbidding it would fail the writes of any transaction that also takes a lock. The calls' results are recorded and repeated instead, as those of `setval` are.

At first each session rewrote the row of holders in its own transaction, which also renewed its lease. Sharers of one lock starved their renewals that way; [K1017](bugs/K1017.md) has the batches that replaced it.
