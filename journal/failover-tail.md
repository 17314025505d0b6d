# The tail of the failover times

## Problem

At `dcb8c6e1`, seed 28 of `TestFailover` replayed a commit that waited 1.534 s after a stalled disk. Every edit gives the seeds new schedules, so each commit had some chance of such a seed.

## Tracing a replay

A log line changes a replay, but a debugger does not: the patched runtime reads no real clock. gdb attached to `replay.test`, started with the arguments and the environment of
`replaySeed`, and printed the virtual time (`g.bubble.now`), the goroutine and the stack at 19 breakpoints. The traffic digest stayed the same.

| Time of seed 28, s | Event |
| --- | --- |
| 8.10 | The disk stalls. The commit begins 11 ms later, and waits for a row lock. |
| 8.70 | The leader finds its sync slow, and wakes its followers. |
| 8.80 | They campaign, at their next tick. |
| 8.99 to 9.17 | It gets the lock, its commit is refused, and its rerun waits for another row. |
| 9.27 to 9.40 | That wait is sent to another store. Meanwhile a further region of the slow leader is replaced, again over two ticks. |
| 9.65 | It commits, after one more refusal and a list of the table locks. |

For the other seeds, an overlay recorded a span for each function with a context, linked the spans across calls and batches, and printed the critical path of each long wait.
*Hard* seeds have bursts and a mean delay of 1 ms, as in [the earlier search](contended-failover.md).

## Causes

| Cause | Fix | Gain in hard seeds |
| --- | --- | --- |
| The notice of a slow leader, the campaign and the end of its proposals each waited for a tick. The first two did so again for each idle region. | Each happens at once, unless the follower's own sync is over a tick old. | Stalled disk of a store: median 897 ms (27 faults) to 698 ms (43) |
| A pipeline with a duplicate key or a false guard ran twice more: its statement failed in the first rerun, and a second one under row locks looked for an earlier failure. Those locks refused the other writers, which then took locks too. | The stores have accepted all other keys, so the first failure is final. A guard may be refused twice before it takes a lock. | Median of a duplicate 91 to 58 ms. Waits over 0.3 s without a fault, a seed: 23 to 17. |
| A staged `UPDATE` of 300 rows took about five round trips for each region, in turn. Once that was 1.6 s without any failover, and its other writers waited. | After its first flush, a statement joins its short batches. | Not measured apart. A test bounds 60 regions by 60 round trips. |

With the first two, all faults of a node in hard seeds had a median of 711 ms instead of 740, and a p90 of 928 instead of 990 (696 and 500 faults). The share above 1.2 s hardly changed: 8 and 7.

A restore in the simulation took up to its whole timeout of 5 s. It waits up to 2 s for the log, and then wrote one small file after another, because each was charged 32 MiB
of the query's memory. A file is now charged eight times its content.

## What failed

Joining the batches of every `UPDATE` and `DELETE` saves round trips without a staging too. It broke two tests: `RETURNING currval` needs batches of one row, and a statement that locked its later rows
before it found a moved one deadlocked with another waiter in half of the runs.

## New seeds

Each ran once, with a random schedule and the bounds unchanged. The aim of 2,000 seeds without a failure was missed.

| Code | Seeds | Above the bound |
| --- | --- | --- |
| With the first two fixes | 100000 to 100260 | 1: a commit waited 2.14 s around an empty disk of the meta leader. 12 traced runs of that seed and 71 further such faults took at most 1.0 s, so it is unexplained. |
| `bfd9e0b1` and `044b084c`, with all three | 85 from 110000, and 132 from 120000 | 0 |
| `d73f366f` | 743 from 130000 | 1: a commit of seed 130356 waited 1.75 s in a partial partition of a store from both gateways. That run had no trace. |

At `d73f366f`, the 2,781 faults of a node had a median of about 0.6 s and a p99 of 1.04 s. Three took over 1.2 s, two of them in partial partitions of a store.

## A second search

An overlay recorded each call and each function with a context that took 25 ms, and kept them for waits above about 80% of the bound. The machine had no time for 2,000 seeds.

| Faults | Code | Seeds | Above the bound | Longest wait after the fault of a node |
| --- | --- | --- | --- | --- |
| Unchanged | 0.5.1 | 80 | 0 | 1.10 s |
| Partial partitions, empty disks of the meta leader and zones | 0.5.1 | 67 | 0 | 1.33 s |
| A store is cut off from both gateways | Before [K1292](bugs/K1292.md) | 34 | 1 | 1.75 s |
| Unchanged | With K1292 and [K1293](bugs/K1293.md) | 106 | 0 | 1.19 s |
| One-way partitions, repeated short isolations, resets | The same | 62 | 0 | 1.38 s |

The 2.14 s of seed 100167 did not recur: over 70 empty disks of the meta leader took at most 1.03 s.

In a one-way partition, a gateway twice gave up a store only after 1.2 s. In the trace that was followed, the response to an earlier call arrived 0.6 s into the fault, and restarted the count of its ping.
Ignoring such responses was rejected, because they are also all that a saturated store sends.

## What remains

The detection takes 0.5 to 0.7 s. Most other traces above 1.2 s show several network delays of 100 to 290 ms in a row, in the attempts of a writer of a contended row.

A store that is cut off from both gateways adds a second detection. In a trace of 1.45 s, a gateway found the broken link after 0.65 s and used a relay. The relayed request then took 0.76 s,
until about when a store's pings of the gateways failed. Seed 130356 has the same kind of partition. Later traces show the two overlapping: the store needs 0.85 s from its first call to meta, which an idle one makes with its next heartbeat.

| Not built | Why |
| --- | --- |
| Shorter timeouts, or elections for a stalled write | They would add elections on a saturated store ([K622](bugs/K622.md)). |
| A refused connection as proof of a crash | It would shorten 2 of the 17 kinds of fault, and not the bound. |
| Pings of idle stores by a gateway | In a zone's partition, a gateway finds the stores one after another, which took up to 1.7 s. The bound is 3 s. |
