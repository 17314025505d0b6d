# Pipelines and transaction reruns

## Problem

Writes are buffered, so conflicts appear at the commit, and most clients do not retry on 40001. A transfer is six
statements, and run one at a time it waits for 13 round trips inside the cluster.

## Design

The wire layer queues the statements of a pipeline and reserves a position in the output for each. The session can then
see what follows, and can replace a result that has not been sent.

Rerunning the protocol messages was the first idea. It fails on messages with effects of their own (a named `Parse` would
be a duplicate) and does not cover interactive transactions. The log holds statements instead, and one code path serves
both cases: an unsent result is rewritten, and a sent one must have no rows and keep its tag.

Comparing a hash of the sent rows would also be sound, and would save some 40001 errors in pgbench's built-in script.
It is not done: the rule that a client which has seen rows keeps its snapshot is easier to rely on.

## Gain of each step

In-memory cluster on virtual time, 2 ms round trip between nodes, no disk latency; mean of 20 transfers.

| Step | Before | After |
| --- | --- | --- |
| One batched read for the pipeline, and no read for inserted keys (`REPEATABLE READ`) | 26 ms | 16 ms |
| Increments: no read at all | 16 ms | 12 ms |
| A spare start timestamp for a write-only pipeline | 12 ms | 10 ms |

An unnamed statement used to wait for the oracle twice, at `Parse` and at `Execute`. The second now reuses the first
timestamp if its message had already arrived when that was requested. A point read takes 6 ms either way now; the
former 8 ms is derived, not measured.

The spare timestamp looked safe because the commit checks the catalog. Three cases are not covered by that check, and
each reruns the transaction: a statement that fails under the old schema, one that falls back to reading its row, and one
that writes nothing. A fourth, `setval` on another gateway, made the check cover the whole catalog.

## Gateway CPU

pgbench with 128 clients, one hot account, 3 stores, `GOMAXPROCS=6`, on 32 cores shared with other work (load average 29),
one run each, before the spare timestamps. The figures include group commit and the transport.

| Client | µs per transaction |
| --- | --- |
| Pipelined, prepared | 187 |
| One statement at a time, prepared | 478 |
| One statement at a time, literals | 914 |
| Point read, prepared | 97 |

The ledger's load generator cost about 145 µs per transfer. The guess was that allocations would dominate. A small
transfer makes about 70 (7 KB), and the allocator takes 10% of the profile. System calls take 23% (34% for point reads),
the scheduler 12%, and running the statements 12%. Nothing was pooled, since no item is worth more than a few percent.
With literals, parsing takes 26% and planning 11%. Replacing literals by parameters would save those, but changes type
resolution (`1` is an integer, `$1` is inferred), so it was left out.
