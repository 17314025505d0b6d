# Sequences in order

## Problem

Each gateway reserved a block of values, so a later `nextval` could return a lower value ([K343](bugs/K343.md)). The blocks had also caused K140, K227, K296 and part of K247: a `setval` had to end the blocks of gateways that might not answer.

## Options

| Option | Result |
| --- | --- |
| Each gateway batches its callers, and advances the counter in a transaction | Rejected on paper. It adds a commit to each insert, and the gateways conflict on one key. |
| The counter in meta's Raft log | Rejected on paper. A backup reads the counter at the rows' timestamp, and meta's state has no history. |
| A pool in the memory of the leader of the counter's region | Rejected on paper. It needs the same rules, in a region that splits, merges and moves. |
| **A pool in the memory of the meta leader, refilled from the catalog's counter** | Chosen. It needs no new durable state, and a batch costs one confirmation of the term, as a timestamp does. |
| Also make `setval` ignore transactions, as PostgreSQL does | Not taken. An automatic rerun would call it twice ([K235](bugs/K235.md)), and the documented rollback would break. |

`internal/meta/sequencepool` states why the values ascend across terms.

## Statements of many rows

One request for each row would make a load wait for a round trip each time. A statement therefore takes half of what it has used so far, and gives the rest back at its end. That succeeds unless another take has followed. If the gateway's last two statements used equally many values, the first request asks for that many, so uniform inserts of several rows need one request and leave no gap.

## Cost

Single-row inserts a second from 512 clients on two gateways and six stores, on 32 cores; three runs of 6 s each. A hidden key takes the gateway's own block.

| Code | Serial key | `CACHE 1000` | Hidden key |
| --- | --- | --- | --- |
| 0.2.2 | 54,300 to 59,600 | | |
| With the pool only (`ae8f456`) | 50,900 to 53,600 | 44,700 to 52,100 | 58,100 to 60,300 |
| With commit batches too (`3cf6763`) | 38,300 to 41,100 | 41,000 to 45,000 | 45,300 to 46,100 |

The pool keeps 84 to 89% of a hidden key's rate in the same run. The larger loss came with the later changes, and affects hidden keys too. Its cause was the batches' tick: 512 clients in a closed loop took two or three ticks of 5.5 ms for each insert. A [full batch](payment-speed.md#a-full-batch-does-not-wait-for-the-tick) now starts at once. Three million values in one statement took 1.8 to 3.0 s, against 2.7 to 5.6 s, on a busy machine.

## Wrong guesses

- Without a release of the pool at `setval`, the counter would never be rewound. But the values up to the block's end would then count as used, and a backward `setval` that is rolled back would leave a gap.
- A block of 1/64 of the remaining values looked harmless, because only a failover loses it. A restore loses it too: a `smallserial` skipped over 100 values. The bound is 1/1024 again, and a large unused take releases the pool.

## What it deleted

The counter bounds with their system table, their scan at each watermark and their check at commit, and both calls to all gateways. A backward `setval` that is rolled back no longer counts as a schema change ([K149](bugs/K149.md)).
