# Round trips of a payment, and the look-ups of a lock storm

> The figures are of commit `4dbd9b3`. [Row locks](row-locks.md) has what differs since.

On 32 cores, payments sent statement by statement reached 12,000 a second (target 18,000), pipelined ones 23,000 (25,000), and a lock storm was slower than in release 0.1.0.
Unless a line says otherwise, each figure here is **one run** of about 7 s on 32 cores with six stores, and the stores' write path changed between some of them. Runs in which the host
took more than a few CPU seconds from the machine are left out or marked. [The figures of 0.5.0](figures-of-0.5.0.md#payments) have the repeated runs. `PROFILE_DIRECTORY` makes the scripts save the profiles.

## Statement by statement

**Roofline.** The client's six round trips cost about 0.45 ms of CPU in `pgbench` and its kernel, and 0.2 ms in the gateway's socket calls; the commit costs about 0.3 ms, as in a pipeline. That allows 33,000 payments a second.
With 512 clients in a closed loop, 18,000 a second also need a mean latency of 28 ms.

**Profile.** At 12,055/s the gateway took 10.2 cores, the stores 7.6, and 8 were idle. A payment waited 14 times: for 6 statements, 4 timestamps, 3 lock calls and the commit. A woken goroutine waited 0.5 ms for a
thread, although most processors were idle, so each round trip of the gateway took 1.5 to 4 ms. The lock calls took 1.1 cores of the gateway and 1.5 of the stores, plus their packets.

| Change | Gain |
| --- | --- |
| A write by primary key starts without its timestamp. It needs one only for a read behind a barrier, or to check the catalog at the first write of a table, which overlaps the lock call. | Of 4 waits for the oracle, 2 are gone and 1 overlaps a lock call. Its own run was lost to a busy host. |
| The lock requests of many sessions share a call, a barrier and a snapshot. Two calls to a store are in flight. | With the row above, on 4 busy cores: 1,524/s, then 1,941 to 2,551. |
| Releases share one timer and one callback; members of a batch no longer select on a shared channel | Each was about 1.5% of the gateway's profile. With all of the above: 16,411/s. |
| Four calls in flight instead of two, and the concurrent check below | 16,746/s, within the noise |
| The local cluster's gateway gets 12 processors instead of 32. The scheduler had taken 22% of its time. | 19,374/s, and 0.50 instead of 0.62 ms of the gateway's CPU. With 1,024 clients, 25,656/s against 23,193. |

The price of the last row is that a large query or import has at most 12 cores of that gateway; `GOMAXPROCS` overrides it. A gateway on its own machine is not affected.

Not built:

- **No timestamp at all for a new table.** The commit would find the changed definition, but a transaction that has returned rows would then fail with 40001, where PostgreSQL succeeds.
- **`FOR UPDATE` before its timestamp.** It needs a barrier that ignores the replica's safe timestamp, for about 6% of the latency.
- **A shared call that waits.** One row that a prewrite holds would delay all requests. The store undoes such a request, and the gateway sends it alone.

## Pipelined

The machine was 70% idle, so the rate was 512 clients over the latency. The mean commit took 20 ms, but its steps only 14 ms in the mean batch: clients that commit together return together, and the large batches were the slow ones.
The leader checked all keys of a region on one goroutine, at about 15 µs each. It now divides more than 64 keys among goroutines. In adjacent runs, that took 21,612/s to 25,696/s, and the commit from 20.7 to 16.9 ms.

## The gateway's share of a transfer

At 25,000 transfers/s all nodes took 0.65 ms for each, and the gateway 0.19: 30% in the scheduler, 13% in socket calls, 5% in decoding messages, and under 3% in any other function.
With 12 processors it took 0.17 of 0.60 ms. Two goroutine switches and three system calls for each transfer remain, about 0.07 ms.

## The lock storm

**Roofline.** A read that meets a lock of an undecided transaction needs two more round trips (to the gateway, and to the primaries' regions), a second barrier, and the rest of each commit entry in flight there.
That is about 5 ms under this load. A dense scan takes 9 to 15 ms, so a ratio of 1.2 is out of reach even at the median, unless the scan runs during the look-up. That was not built.

**Profile**, on 4 million transfers. The storm added 5 cores to 19, with 11,600 requests to the stores a second. Its live transfers each extended their own lock and sent their own notices. A store's look-up took 21 ms in the mean.
With 3,000 paused transfers and no other load, 30% of the stores' CPU went to finding primary locks, at about ten cache misses each, twice for each look-up.

| Change | Gain |
| --- | --- |
| One heartbeat for all slow commits of a gateway: one timestamp, and one request to each store. The reader asks the gateways and the primaries' regions at the same time, in up to 8 look-ups instead of 4. | 9,700 requests a second, and a look-up of 11 ms. Medians: locked lookups 12 to 15 ms instead of 18 to 25, scans 27 to 28 instead of 32 to 45 (two runs, with a busy host during parts of them, against three). |
| A region counts its primary locks in a map by `start_ts`, and a look-up lists its transactions in one byte string | Answering look-ups took 0.75 instead of 3.8 s of CPU in 5 s of scans on 4 busy cores. The latency there did not change. |
| A region with 32 holders, instead of 128, checks only new outcomes for resolutions | That check took 0.5 cores. Its gain was not measured alone. |

Garbage collection is the likely cause of the slowest requests, but they were not traced to it. A store stops for up to 9 ms and marks for 40 to 55 ms about every 15 s, and a wide read meets the collections of all seven processes.
The storm's 1,800 transfers a second also join no batch, and raise the log entries to 25,000 a second. Letting them share a tick would only speed up the test's own faults, so it was not tried.

## The repeated runs

The three runs of `e56e8b6` gave 23,756, 12,278 and 20,999 pipelined payments a second, and 11,717, 7,584 and 10,640 statement by statement. The host took 88, 215 and 11 CPU seconds during them.
The third was slow without much stolen time, but so was release 0.1.0 beside it. **A regression between the idle runs above and that commit is not ruled out.**
The idle runs of 25,696/s and 19,374/s had all changes above; the second set `GOMAXPROCS=12` by hand, and the first had no limit on the gateway.

A lone client's transfer, statement by statement, took 7.1, 17.2 and 10.4 ms against 6.9, 11.5 and 9.0 ms of release 0.1.0 in the runs before each. It is still slower.

## A full batch does not wait for the tick

This section and the next are of 0.3.0. Serial inserts and pipelined payments had fallen behind with an idle machine, so the rate was the clients over the latency, and most of that was the wait for a tick.
Each figure is the range of three runs of 4 s, with 512 clients, one gateway and six stores on 32 idle cores. All variants of a run shared one cluster.

| Variant | Serial inserts/s | Pipelined payments/s | Stores' CPU for a payment, µs |
| --- | --- | --- | --- |
| `4dbd9b3` | | 24,400 to 28,200 | 151 to 241 |
| A tick of 5.5 ms | 32,700 to 33,500 | 21,700 to 22,300 | 174 to 191 |
| A tick of 2 ms | 44,700 to 52,000 | 27,000 to 27,800 | 189 to 231 |
| A batch also starts at 128 members | 50,600 to 51,200 | 28,900 to 30,700 | 162 to 178 |
| The same at 64 | 57,100 to 57,800 | 30,100 to 30,700 | 182 to 206 |

A shorter tick costs CPU at every rate. A large batch is worth its packets at any time, so it starts at 20 members for each store of the previous one, and at least 64.

## What a row lock's barrier and timestamp cost

The same runs, statement by statement. The variants are unsafe, and only bound the gain.

| Variant | Payments/s | Gateway, µs | Stores, µs |
| --- | --- | --- | --- |
| `4dbd9b3` | 13,800 to 18,100 | 590 to 784 | 342 to 414 |
| 0.3.0 before the change above | 12,500 to 13,800 | 716 to 760 | 450 to 522 |
| No barrier for a lock | 14,000 to 15,000 | 694 to 705 | 363 to 402 |
| No timestamp for later writes by key | 13,900 to 14,800 | 668 to 703 | 431 to 476 |
| Neither | 15,200 to 16,800 | 633 to 662 | 348 to 403 |
| One call in flight to each store, not four | 12,200 to 12,800 | 759 to 779 | 445 to 519 |

So each costs about 9%, and neither was removed. Without the timestamp, a statement would miss an acknowledged `REVOKE` or schema change. Without the barrier, a gateway that has missed a
[recovery](row-locks.md#locks-that-outlast-their-leader) could read from a deposed leader. Untried: meta could return, with each timestamp, the time of the last recovery that any gateway has missed,
and a lock would pass the barrier only at that time, which is nearly always cached. That requires that no leader ever gives up on meta.

## Packets of a hot store

Lock requests and point reads pass through a store's owner, so they add no peers, but each is a call of its own. In the fleet's network model, 384 clients of one region gave its busiest store 14,000 packets a second.
With at most one write a millisecond on an owner's busy connection, it got 7,300 to 9,400 in eight runs, and about as many from 96 clients. That is not in the product: its latency on real machines was not measured.
[Shared calls](shared-calls.md) have since bounded those packets.

## Why statement by statement stays below 20,000 a second

This section is of the code after 0.5.0, with 512 clients and six stores on 32 virtual cores. A patched build timed each wait, and changed variants every 1.5 s on one cluster, three times each.
The stores' background work moved single figures by 10%, so only larger differences mean much.

| A payment, at 17,500/s | Latency, ms | | CPU time, µs |
| --- | --- | --- | --- |
| The commit | 11.3 | Gateway: a third in system calls, a third in sessions | 580 |
| Three lock requests, with calls of 1.5 ms and barriers of 0.5 ms | 9 | Stores | 350 to 550 |
| Three timestamps, with calls of 0.75 ms | 4.2 | `pgbench` | 290 |
| The client and the rest | 4.5 | Meta | 40 |

**Wrong guess: that the waits limit the rate.** Three quarters of the virtual cores are busy, and each wait is twice its round trip, because its goroutine queues for a processor or a call. Removing 10% of the latency gains 5%, and a shorter tick loses.
At that utilization, 20,000/s need 1,200 µs for a payment instead of 1,370. No function of the profile has more than 3% but the system calls and the scheduler.

| Variant | Gain with one gateway; two | |
| --- | --- | --- |
| **A lock call starts 1 ms after the previous one, while that is in flight** | 2 to 8%; 3 to 10% | Kept. It halves the calls, and a request waits no longer, because a burst no longer takes all four with its first requests. |
| One or two calls in flight; 16 | None | |
| Releases in the lock calls | None beyond the first row | |
| No Go processors for a gateway's query threads | -3 to 3%; 7 to 9% | Not kept. It also halves the workers of large queries and index builds, whose cost was not measured. |
| No timestamp for later writes by key (unsafe) | 2 to 13% | A safe form would run the statement during the request, and undo it after a change of the catalog. Not built. |
| No barrier for a lock (unsafe) | Up to 15% | |
| The first, fourth, fifth and sixth together, with fewer processors for the stores | 19,200 to 20,400/s; 18,300 to 19,800/s | The bound of this design |

## Rounds of decisions in a small cluster

Pipelined payments had fallen to 27,000 to 31,000 a second, against 33,700 to 37,700 for 0.4.0 in alternating runs, at the same CPU time. A decision took 5.3 instead of 4.2 ms, and a prewrite 8 to 10 instead of 7.
Full batches start every 2 ms, but [rounds](saturated-triples.md#rounds-of-decisions) were 2.75 ms apart. They save the packets of a fleet, so only large clusters now have them.
By itself that was measured only beside a busy host: 12% in the median of 12 adjacent pairs, from -37% to 31%.

Five alternating runs of `scripts/compare-releases payments` on idle cores, with both changes and the other work since 0.5.0:

| Thousands a second | New | 0.5.0 |
| --- | --- | --- |
| Pipelined | 33.4, 34.0, 32.0, 33.0, 33.7 | 28.2, 30.3, 28.4, 29.3, 29.0 |
| Statement by statement | 17.6, 16.9, 18.2, 18.7, 17.8 | 16.4, 15.5, 14.4, 17.8, 18.2 |

With two gateways, in three alternating runs of 9 s at `9b71a5c1`. The host took 41 and 114 CPU seconds from the first pair.

| Statement by statement, thousands a second | New | 0.5.0 |
| --- | --- | --- |
| 512 clients | 12.5, 15.9, 17.9 | 9.6, 15.6, 14.9 |
| 1,024 clients | 17.8, 21.6, 23.1 | 13.7, 21.1, 22.8 |
