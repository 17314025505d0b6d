# K1003: A commit is applied after the read that follows its 40003

Status: fixed

- **Found by:** independent testing of 0.4.0, with a statement timeout and a partition of 2 s or two paused stores.
- **Symptom:** After 40003 the client read, found no row and retried, as the manual says. The first commit was then applied too. A commit also landed after its advisory lock had passed to another session.
- **Cause:** The error came 1 s after the cancellation, while the commit command was in flight, was sent again, or got a new timestamp. A read does not stop a pending commit; it only raises its timestamp. Commits outside a batch had the first of these faults too. `pg_terminate_backend` closed the connection after 1 s, whatever its commit did.
- **Fix:**
  - Every commit command has a highest timestamp, 2 s above its own. Only those with a check had one.
  - An unknown outcome is reported once the oracle has passed that limit. A later read sees the commit, or its barrier makes the region refuse it. The session holds its locks until then.
  - A canceled member gets no new limit, and an unanswered decision with such a member is repeated as a rollback. The other members are retried.
  - A terminated session keeps its connection until its commit has ended.
- **Rejected:**
  - Only a rollback after the cancellation: the command in flight still passes the read.
  - A limit of a few milliseconds, which would also cover most reads after a lost connection. Each scan raises a region's read timestamp, so an overloaded cluster would send most decisions twice.
  - A rollback of a decision that is canceled before its first command: in an overload nearly every decision has such a member.
- **Limits:**
  - The gateway cannot delay a client that has closed its connection, and a dead gateway delays nobody. A read is then final once the session has ended, or the limit has passed.
  - If the oracle is silent, the gateway waits until the limit is 15 s old. [K1315](K1315.md) covers a meta group whose clocks then lag.
- **Cost:** 40003 comes up to 2 s after the commit's timestamp instead of 1 s after the cancellation. A member's claim takes a mutex instead of an atomic operation.
- **Test:** `TestReadAfterACanceledCommitIsFinal` and `TestCanceledMemberIsNotSentAgainAndFailsAlone` in `internal/txn`, `TestReadAfterAnInterruptedCommitIsFinal` in `internal/integration/isolation`, and `TestUnknownOutcomeModel`. The history workload now reads its marker after each 40003, and half of the simulation's seeds cancel slow commits. With that, `TestReadsAfterUnknownOutcomesAreFinal` fails without the fix.
