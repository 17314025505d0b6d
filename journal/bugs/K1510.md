# K1510: A deadlock of an import with the commit of another lasts 10 s

Status: open

- **Found by:** the history checker, without a fault. Three concurrent imports of 3,000 equal keys showed it in 2 of 14 rounds, and in 2 of 18 with 0.5.2. It is the remainder of [K1049](K1049.md).
- **Symptom:** Both transactions wait for up to 10 s. Then the committing one is rerun, and the results are right.
- **Cause:** The commit of a staged transaction prewrites its buffered rows. One leader accepts its keys, and another refuses a key that a second import has locked, so the commit queues for that lock and keeps its prewrites. The second import then reaches a prewritten key. `retryWhileRefused` polls on `StatusLocked`, which is no edge of the [deadlock search](../deadlock-search.md) and ignores `lock_timeout`. Only `ConflictRetryTimeout` ends the wait.
- **Tried:** On paper only. An edge for a prewrite needs the refusal to name its transaction's row lock owner. A rollback of the prewrites before the wait needs a new attempt that keeps the staged rows, whose commit has the same start timestamp. Both change the commit of every import, for a wait that ends by itself. A shorter timeout would fail or rerun imports behind ordinary lock holders.
- **Workaround:** Give concurrent imports disjoint keys, or start each with `LOCK TABLE`.
- **Test:** `TestDeadlockOfAnImportWithAStagedCommitEndsInTime` in `internal/integration/isolation`, an expected failure. It needs two leaders. Without its network delay, the refusal can cancel the other prewrite before that is sent.
