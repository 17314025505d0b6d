# Contended rows and schema changes during a failover

## Problem

After row locks and guards, about 2 of 32 seeds of `TestFailover` made a client wait over 1.5 s. The failover took 0.7 to 0.8 s; the rest was the slowest transaction of a burst,
which took 0.6 s and more without any fault. [Tuning the tick and the deadline](batches.md#contended-rows-after-a-failover) had gained little.

## Method

An overlay logged the duration of each statement, commit attempt, lock wait, catalog read and slow call, and kept the logs of seeds with a wait over 1.1 s.
All failing seeds had bursts and a mean delay of 1 ms. That is a quarter of the seeds, called *hard* below, and only those were run.

Their network delays one write in a hundred 30-fold, and a connection is ordered. So any second has a stall of 100 ms somewhere, and a transaction's tail grows with its round trips,
and with those of every transaction that it waits for.

## Causes

| Step | Cause | Fix |
| --- | --- | --- |
| 1 | An overflow of the pending sum failed all increments of the row in the batch. They became puts, conflicted, and reran one at a time under a reservation, 130 ms each. | The store refuses each member by itself. |
| 1 | A refusal did not tell a false guard from pending debits, so both took the exclusive lock, and all other writers then met that. | `CONTENDED` waits for the locks that are present, and retries up to 8 times. A false guard reruns on its snapshot without a lock; PostgreSQL also checks a row before it waits. |
| 2 | After a change of the catalog or a duplicate key, the rerun's guards took exclusive locks. | They stay deferred, unless a statement has failed. |
| 3 | During any schema change, each statement waited for up to two observations of the catalog's locks, of about ten round trips each: 100 to 400 ms. | A statement reads only the version key, shared with others. Writers wait for one observation, which needs two timestamps fewer and loads roles and relations together. |
| 3 | Inserts of one existing key queued for its lock only to fail. | They fail on their snapshot. |
| 4 | A gateway gave up a silent store after 700 to 800 ms, although the election had ended earlier. A retry then paused for up to 100 ms. | The new route ends both waits. |
| 4 | A deadlock lasted 1.17 s. Its searches were 20, 40, ... 500 ms apart, and two changes of leader hid the cycle from them. | The pause is a sixth of the wait. A handover carries the awaited keys, and ends the waits at once. |
| 4 | After a graceful stop, a waiter needed 2.3 s. The log did not show why, but a test showed that renewals and releases reached the successor only through the stopped store. | They also go to the current leaders. |
| 5 | Any schema change failed all pipelines that had begun at a spare timestamp. | Any later timestamp with the same watermark confirms their catalog. |
| 5 | A rerun after one refused key locked all other rows. | It checks only that key. |
| 6 | A repeated release made an arbitrary store the relay of all calls. That store needed its own 700 ms to notice the failure. | A release keeps its relay to itself, and an election ends relayed calls. |

| After step | Hard seeds | Node faults | Median | p90 | Maximum | Over 1.5 s |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | The first 24 | 86 | 0.85 s | 1.30 s | 2.63 s | 2 |
| 2 | The first 24 | 86 | 0.84 s | 1.20 s | 1.65 s | 2 |
| 3 | The first 32 | 116 | 0.79 s | 1.05 s | 1.30 s | 0 |
| 3 | The next 72 | 271 | 0.82 s | 1.12 s | 1.59 s | 2 |
| 4 | 56 of those | 211 | 0.77 s | 1.08 s | 1.64 s | 1 |
| 5 | The same | 211 | 0.76 s | 1.09 s | 1.47 s | 0 |
| 6 | 130 further ones | 493 | 0.75 s | 1.03 s | 1.43 s | 0 |

Each row is one run, and a seed does not fix the interleaving. The changes of one step were not measured apart.

## All seeds

Runs of all seeds, and of partial partitions alone, found rarer causes.

| Wait | Cause | Fix |
| --- | --- | --- |
| 1.57 s | Probably the choice of a relay: one that was cut off too locked out all others for 100 ms, repeatedly. | The one whose failure is oldest is chosen. |
| 1.61 s | A follower had missed the election of a leader that it could not reach. Each read of the catalog waited 100 ms there. | After one such wait it rejects at once. |
| 1.37 and 1.50 s | An exchange found the cut links between stores one after another, 0.7 s each. | After a loss, up to 32 MiB of an output go through the gateway. A store behind a relay gets no task. |
| 1.53 s | No election ends a partition between a gateway and a leader. | The interval before a ping counts as silence, which saves 100 ms. |
| 1.88 s | A former leader kept its copy of a row lock, and led again after the store that passes on the release had crashed. | Notices go to all voters once a route has changed. |
| 1.47 to 2.30 s | An idle leader with a slow disk refused row locks, but only a proposal made its followers replace it. | A lock request does too. |

| Run | Faults | Median | p90 | p99 | Maximum | Over the bound |
| --- | --- | --- | --- | --- | --- | --- |
| About 400 seeds before the last two fixes, nodes | 1,509 | 0.63 s | 0.87 s | 1.13 s | 2.30 s | 3 |
| Seeds 1 to 512 at the end, nodes | 1,943 | 0.63 s | 0.87 s | 1.15 s | 1.56 s | 1 |
| The same, zones | 105 | 0.79 s | | | 1.72 s | 0 |
| Zones alone, 80 seeds from 3021001, after step 6 | 320 | 0.78 s | | 1.50 s | 1.82 s | 0 |

No query waited for the healing of a zone. In 200 seeds of `TestSimulation` from 40001 with only `rollback-unnoticed`, no region stayed without a leader; five failed on a read of staged rows, which has been fixed.

## What remains

- The wait of 1.56 s was a burst's writer that met pending debits, a row lock, the failover and a false guard in turn, beside network delays of 126, 162 and 213 ms.
- Detections can still follow one another: a gateway's of a store, and then that store's of its owner or of a peer with which it shares no region. That took up to 1.48 s.
- Once, `verify_replicas` ran into its timeout of 5 s, which fails the test. It needs every replica, and some still rejected it a second after a partial partition had healed.

## Wrong guesses

- The batches were the main suspect, because no seed failed without them. They had only made one overflow fail its neighbors.
- The largest gain came from the catalog, which no earlier trace had covered.

## On the fixed code

Row locks and guards were ported onto code with table locks, and without the catalog's shortcuts of step 3. One of the first 100 seeds failed, at 1.89 s.
This time every seed was made hard, and an overlay attributed each millisecond of each wait over 300 ms to the innermost call. That gives thousands of samples from 40 seeds, where failures give none.

| Cause | Fix | Hard seeds | Waits of a seed over 0.7 s | Over 1.0 s | Over 1.3 s |
| --- | --- | --- | --- | --- | --- |
| | None | 60 | 14.9 | 2.7 | 0.30 |
| A connection's writer ran right after the first sender, so the 32 writers of a burst caused 32 writes. A late write delays all that follow it, so that delay grows with the rate of writes. | The writer yields once. | 20 | 12.4 | 0.5 | 0 |
| After a change of any table or grant, each statement of a writer waited for a new list of the table locks: nine round trips, or twice that behind an earlier list. | A statement waits only after a drain of its own tables. The commit's check still needs the list. | 135 | 8.8 | 0.9 | 0.04 |
| The yield cost a lone client of a real cluster about a fifth of its rate on a busy machine, probably for the wake-up of a thread. | It yields only with several open calls. | 60 | 9.7 | 0.75 | 0.05 |

Each row includes the rows above it. Long waits come in clusters, so the last two columns of a small row say little: the second fix shows in the time that the traces attribute to the lists, not in those columns.
The last row also has a fix for a rare case. A store that was cut off from its owner had lost outcomes, and asked that owner for them until its own timeout, after the gateways had spent theirs. It now asks its standby after 150 ms.

What remains is diffuse: 0.55 to 0.7 s until the failure is detected, and a guarded writer that needs up to five attempts, each of which can meet a delayed write.
