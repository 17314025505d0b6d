# Overdraft checks and idempotency keys without row locks

## Problem

`CHECK (balance >= 0)` or `AND balance >= $1` turned an increment into a read and a write under an exclusive lock, also for
a credit. One hot account then took one transaction for each commit latency. `ON CONFLICT DO NOTHING` cost a lock request.

## Design

The bound is an entry among the increment's deltas, so sums, combined increments and the stored lock carry it with no new field.
A region keeps one invariant: its newest version plus all pending decreases satisfies every pending lower bound, and likewise
upward. The cached sum that served the overflow check serves this one too. Only a failure visits each member of a batch.

A refusal decides nothing: the session reruns the transaction, at first under row locks and [now without](contended-failover.md). A condition is
deferred only if no result of the transaction can have reached the client.

| Option | Why not |
| --- | --- |
| Count pending credits | A credit may be excluded after a debit has spent it. The model overdraws in three steps. |
| Check only the increments that have a guard | An unguarded debit can then commit before a guarded one that has passed. The model shows it. |
| Return the store's refusal as 23514 or `UPDATE 0` | Pending debits may roll back, and later statements may depend on the result. |
| Rerun with an exclusive lock after meeting a row lock | Each new debit would meet the queue and join it. Such a rerun takes an increment lock and keeps its guard. |
| Let the store skip a duplicate for `DO NOTHING` | It needs a no-op lock and the row's other keys undone. A rerun is exact, and duplicates of an idempotency key are rare. |
| Defer `DO NOTHING` of several rows | One duplicate would repeat them all. |

A duplicate of a prewrite finds its key locked. It must name the members that the first delivery refused, or the gateway would
commit them without their debit.

## Measurements

`scripts/measure-payments` with 100,000 wallets, three stores and single runs of 5 s. The servers and pgbench shared three cores
of a busy machine, so only the large ratios mean anything. Tessel had 256 clients; PostgreSQL 15 had 16, which beat 64.

| Transactions a second | Before | After, two runs | PostgreSQL, unreplicated |
| --- | --- | --- | --- |
| Pipelined payment | 228 | 3,223 and 3,676 | 5,202 |
| Statement by statement | 265 | 1,189 and 1,288 | 3,540 |
| Debits of one account, each with an insert | 47 | 4,667 and 4,884 | 517 |

The gain of `DO NOTHING` was not measured apart from that of the guards. Bare guarded debits of one account ran at 11,400 a second,
and at 9,500, 7,500 and 6,300 when 0.1%, 1% and 10% of them were refused.
