# K1302: Three gaps of the new search for deadlocks

Status: fixed

- **Found by:** an independent test of the fix of [K1049](K1049.md), on real processes.
- **Symptoms:** A schema change waited 2^n s for a writer that n changes had failed, although that writer waited for it. A victim that had taken an advisory lock and released another in one statement was rerun with its lock, 100 times.
  A shared request behind an exclusive one got 40P01 where PostgreSQL reorders the queue, and had no `pg_blocking_pids`.
- **Fix:** A writer that has waited 1 s for any lock gets only the drain's first timeout. That victim is not rerun. A search takes the shared requests of a cycle out of the queues of advisory locks before it chooses a victim.
- **Rejected:** Dequeuing every waiter. The victim's rerun then took the lock again before the waiter's next poll, and closed the same cycle.
- **Remains:** `pg_blocking_pids` does not name the writers for which a schema change drains: [K1513](K1513.md).
- **Cost:** A deadlock of a transaction-level advisory lock and a row needs one more search.
- **Test:** `deadlock_test.go` in `internal/integration/isolation`.
