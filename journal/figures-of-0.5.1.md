# The figures of release 0.5.1

The conditions are those of [the manual](../docs/performance.md), which has the current figures. The sections from stalled machines to the change feed measure builds before 0.5.0.

## The main job

64,000 regions on 30 stores, over 30,000 of them in a scan of a fact table, with 4 million transfers. 5,000 transfers and 67 dashboard queries a second arrive in an open loop, beside 400 forced region changes a minute.
No result is cached. A run has a few hundred scans at most, so its p99 is rough.

```sh
scripts/compare-releases wide ./tessel
```

Three runs of a build shortly before 0.5.1 had a **scan p99 of 58, 51 and 43**, against a target of 120. Earlier runs of [0.5.0](figures-of-0.5.0.md) had 188, 63 and 169. The baseline cannot create regions in advance, and was not run.

## The ledger

Six stores with 4 million transfers take 10,000 transfers and 67 dashboard queries a second, and 20 forced region changes a minute. Here and in the next section, the releases take turns on new clusters, with the same new seed and load generator.
Five runs at `2b459125`, with the changes of `0e977c96` and `eca9aac0`.

```sh
scripts/compare-releases small ./tessel ./tessel-0.5.0
```

| | 0.5.1 | 0.5.0 (`82344912`) | Target |
| --- | --- | --- | --- |
| Scan p99 | 25, 18, 17, 15, 17 | 22, 17, 28, 16, 15 | |
| Lookup p99 | 8.8, 6.2, 7.2, 7.0, 6.5 | 8.9, 7.4, 8.4, 9.0, 6.6 | |
| Commit p50 | 10, 8.9, 9.2, 8.8, 8.7 | 10, 8.7, 10, 8.8, 9.3 | |
| Commit p99 | 29, 18, 18, 18, 19 | 30, 17, 397, 21, 20 | 30 in each run |
| Resident memory of all nodes, GiB | 15 to 16 | 12 to 14 | |

The baseline (`d420d84`) had a scan p99 of 955 to 1,080 and a commit p99 of 481 to 665, when it [last ran](figures-of-0.5.0.md#the-ledger).

## Payments

Payments come from 512 clients in a closed loop, and have an idempotency key, an index and an overdraft check.

```sh
scripts/compare-releases payments ./tessel ./tessel-0.5.0
```

| Thousands a second | 0.5.1 | 0.5.0 | Target |
| --- | --- | --- | --- |
| One pipeline each | 33.4, 34.0, 32.0, 33.0, 33.7 | 28.2, 30.3, 28.4, 29.3, 29.0 | 27.7 |
| With `FOR UPDATE`, statement by statement | 17.6, 16.9, 18.2, 18.7, 17.8 | 16.4, 15.5, 14.4, 17.8, 18.2 | 20: [**missed**](payment-speed.md#why-statement-by-statement-stays-below-20000-a-second) |
| The same on two gateways, in three later runs, the first on a busy host | 12.5, 15.9, 17.9 | 9.6, 15.6, 14.9 | 20: **missed** |
| Those with 1,024 clients | 17.8, 21.6, 23.1 | 13.7, 21.1, 22.8 | |

Release 0.4.0 took about 10% more pipelined payments. The cause is unknown.

## Statements by secondary indexes

Medians of three runs on 400,000 payments, before the budgets of the lookups were lowered. PostgreSQL 15 had three cores of a saturated machine, which five nodes then shared. Repeated sets differed by up to 2.5 times. The target is 5 times PostgreSQL's time.

| | 0.5.1 | PostgreSQL |
| --- | --- | --- |
| 4,000 pipelined updates by a unique index | 1,003 | 239 |
| 4,000 pipelined upserts by it | 1,037: **missed** | 191 |
| One upsert of 4,000 rows by it | 230 | 140 |
| A subscription applies 10,000 updates of a unique column | 909 | 292 |
| It applies 73,000 updates and deletes under another primary key than the publisher's | 15,042: **missed** | 1,069 |
| It applies 20,000 updates beside an unchanged value of 3.2 kB | 6,181: **missed** | 259 |
| A correlated subquery on an indexed expression | 2.6 | 0.6 |
| `IN (SELECT ...)` of 2 rows on it | 8.9: **missed** | 0.7 |
| A join of 1,200 rows on `a = x OR a = upper(x)` | 43 | 25 |
| The latest 20 rows of a join of three tables | 7.8 | 2.8 |
| A correlated `ORDER BY ... LIMIT 1` with only an inequality, for 265 rows | 181: **missed** | 6.5 |

The journal has all cases and the bottlenecks of [queries](speculative-plans.md#figures) and [writes](prefetched-writes.md#figures).

## Stalled machines

24 one-core machines with three stores each, and 4 gateways, take 6,670 transfers and 200 queries a second, with 400 region changes a minute.
A stall pauses each machine and gateway for 150 ms, 0.5% of the time. Three pairs of runs on one cluster at `0d285508`, without cached results. A run with stalls has 850 scans, so its p99 is rough.

```sh
PGOPTIONS='-c tessel.use_result_cache=off' WARMUP_SECONDS=5 scripts/measure-stalls steady:10 stalls:30
```

| p99 | Without stalls | With stalls | Target |
| --- | --- | --- | --- |
| Scan | 36, 27, 96 | 83, 105, 111 | Within 2 times: **missed in two runs**, and met only beside a slow steady one |
| Lookup | 17, 18, 43 | 30, 34, 33 | |
| Commit | 105, 115, 141 | 201, 230, 203 | |

[The journal](stalls.md) has what the slow scans wait for, and [the earlier figures](figures-of-0.4.0.md), of which those with stalls were better.

## Large ledgers

The large profile: 45 million transfers on 4 stores of 960 MiB and 10 cores, six times their memory. Queries run beside 1,000 transfers/s, without cached results.
**Single runs** at `fe04acda`. Up to two more such clusters ran on the machine's other cores, and on its disk.

```sh
taskset -c 0-9 scripts/run-large-profile --data-dir A --seconds 25 first_scan idle_scans scans scans_from_disk index
taskset -c 11-20 scripts/run-large-profile --data-dir B --memory-cap 1.1   # Only loads.
taskset -c 11-20 scripts/run-large-profile --data-dir B --seconds 600 mix
taskset -c 11-20 scripts/run-large-profile --data-dir B --seconds 90 --memory-cap 1.1 mix
taskset -c 11-20 scripts/run-large-profile --data-dir B --seconds 70 writes
```

| Case | Scan p50; p99 | Target | Commit p99 | A store's peak resident size over its limit; target 1.1 |
| --- | --- | --- | --- | --- |
| Two scans a second for 25 s, soon after the load | 61; 380 | 100; 400 | 143 | 0.99 |
| The same, with the files evicted from the page cache in a loop | 66; 235 | | 49 | 0.99 |
| Four dashboard queries a second for 10 minutes, with steady deletes | 146; 432 | p99 500 | 81 | 1.00 |
| The same for 90 s, with each store in a control group of 1.1 times its limit | 149; 383 | | | 1.00 |

The deletes removed 457 transfers a second, and 356 in the control groups, so they **did not keep up** with the 1,000 new ones. [Partitions](../docs/partitions.md) are the way to expire at that rate.
The kernel killed no store. Pages that were cached before that last run did not count toward its groups; the load below ran in them from its start.
Transfers alone, at 2,000 a second, take 4.3 ms of CPU time each on all nodes, with a commit p99 of 75.

| Query | CPU time of the stores' query threads beside writes, median of 5, at `990f8a88` | With [cached results](../docs/segments.md#cached-results): CPU time of all nodes in the first run; a refresh | Ratio, with a target of 20 |
| --- | --- | --- | --- |
| `trial_balance`, 90 million rows | 214; target 1,000 | 418; 16 | 25 |
| `risk_by_channel`, 45 million | 129 | 300; 19 | 16: **missed** |
| `fees_by_category`, 45 million | 263 | 602; 32 | 19: **missed** |
| `largest_risky_transfers`, 45 million | 137 | Not cached | |

The cached results are from one run of `--scale 0.5 --partitioned refresh`: half the rows in 30 daily partitions, with a moving bound, without writes, and beside another cluster's load.
With full overlays, a transfer makes the stores rebuild 57 rows of segments, and 66 with the deletes, against a target of 200. Those runs replace few bases: at `990f8a88` and a quarter of the size, a run that replaced each about once had 161.
[The journal](scans-from-disk.md) has the comparisons and the roofline.

## Retention

One run each of `scripts/measure-retention CASE`, on 5 cores of a saturated machine with a shared disk. So the sizes are small, and the latencies are noisy.

| Case and options | Result | Target |
| --- | --- | --- |
| `turnover --transfers 500000 --region-size 8MiB --memory-limit 2GiB`: 30 minutes, 1,000 transfers/s, a partition every 2 minutes | From minute 6 on: 25 or 26 regions, 204 to 311 MiB of row files, 1,277 to 1,355 MiB resident. No error. | Flat |
| Its transfer p99 in each 2 minutes | 34 to 4,145 ms, and above 1 s five times, all in the first 16 minutes. The longest coincided with another program's deletion of 11 GB on that disk; the others are unexplained. | Flat: **not shown** |
| The same on a calmer machine, at 500 transfers/s for 4 minutes, with a partition every 20 s; the first 5 s of a partition, and the rest | 21 to 43 ms; 36 and 27 | Flat; unchanged |
| `expire_days --write-rate 150 --query-rate 10 --memory-limit 2GiB --seconds 20`, on 3 million transfers: dropping a day | 25 to 60 ms, but once 1.8 s | 1 s: **missed once** |
| The row files of its first and its last day are gone after | 94 s and 110 s | 120 s |
| Its transfer p99 before, during the drops, while the space returns, and after | 22, 1,712, 3,441 and 17 ms, with the same stalls | 1.2 times: **missed** |
| `delete --stores 4 --transfers 9000000 --days 0.3 --write-rate 500 --query-rate 4 --memory-limit 5GiB`: 270,000 scattered rows | 29 s, and 4 s for the commit. On the large profile it did not end within a limit of about 140 s. | Any size |
| Its p99 before, during and after: transfers; scans | 57, 88, 50; 97, 167, 84 ms. In the 5 s after the commit, 179; 243. | 2 times: **missed** after the commit |
| `collection --stores 4 --transfers 6000000 --memory-limit 5GiB`, on 10 idle cores: a deleted row | 53 µs and 1.0 KB | 15 µs and 0.5 KB: **missed** |
| `partition_reads`, on release 0.4.0: 90 partitions over one table, by the whole key; the newest 20 rows; the newest 5, 50 and all 90 of a key prefix | 1.2; 1.1; 1.3, 2.1 and 2.5 times | 2 times: **missed** for the last two |

The journal has the bottlenecks of [large changes](large-changes.md), [collection](garbage-collection.md) and [partitions](partitions.md).

## Bulk paths

The large profile, in the [runs above](#large-ledgers). The index build runs beside 1,000 transfers and 4 queries a second. Release 0.4.0 had the machine to itself, in one run.

| | Result | 0.4.0 | Target |
| --- | --- | --- | --- |
| Rows loaded a second, with their segments on all replicas; the same in the control groups | 1,008,000; 952,000 | 851,000 | 1,200,000: **missed** |
| Bytes written for each byte stored | 1.55; 1.56 | 4.9 | 3 |
| A store's peak resident size over its limit | 1.02; 1.01 | 1.25 | 1.1 |
| The first `trial_balance` and `risk_by_channel` after the load; warm ones | 94 and 50; 41 and 27 | 120 and 42 | Within 2 times: **missed** for the first |
| `CREATE INDEX` on the transfers, s | 52 | 40 | 45: **missed** |
| Commit p99 before and during it | 23; 55 | 22; 100 | Within 2 times: **missed** |
| Replacing a lost store, in 3 streams, MB/s | 41, at 12 million transfers | 49 | |
| Commit p99 before and during it | 17; 36, there | 25; 60 | Within 2 times: **missed** |
| 96 GB among 450 stores of 8 cores, by [a model](store-replacement.md) with that rate for each stream, minutes | 3.8 to 4.4 | 3.2 to 3.7 | 3: **missed** |

The replacement is from an earlier build with an even lower priority for snapshots. At full size it did not end within a limit of about 200 s, of which it waits 30 s for the store.
A repair yields to requests: on 5 saturated cores it moved 16 and 19 MB/s in two runs, where **0.4.0 moved 33** in one.
The journal has the costs of [loads](entry-files.md) and of [background work](background-work.md).

## Subscriptions

Three runs at `cff1c48f`, against the subscriber of PostgreSQL 15, which has no replicas. The backlog has 200,000 transfers, and the publisher is on loopback.

```sh
TRANSFERS=500000 SECONDS_PER_RUN=8 WRITE_RATE=25000 scripts/measure-subscription
```

| | Tessel | PostgreSQL | Target |
| --- | --- | --- | --- |
| Transfers/s from a backlog | 31,500, 30,800, 31,400 | 13,500, 12,300, 12,900 | Twice PostgreSQL's |
| Copy of 1.7 million rows, s | 5.8, 4.5, 4.6 | 4.0, 3.3, 3.8 | |
| Highest lag beside the publisher's full rate of about 21,000/s, s | 0.20, 0.12, 0.12 | | 1 |

These runs precede the checks of the publisher's catalog, which [cost 6 to 15%](subscription-continuity.md#cost) of the rate for a short backlog on a busy machine.

`pg_recvlogical` reads the same backlog at 14,000 to 15,000 transfers/s, because the publisher sends it [a packet for each change](subscriptions.md#the-publisher-is-the-limit).

## Continuous backup

Six stores and a directory, on 32 cores. Each run has 15 s without the backup and then 15 s with it, on a ledger that has grown meanwhile, so the differences overstate its cost.

```sh
TRANSFERS=1000000 DURATION=15 scripts/measure-continuous-backup ./tessel
REGIONS=10000 REGION_SIZE=128KiB WRITE_RATE=8000 QUERY_RATE=10 TRANSFERS=1000000 DURATION=15 scripts/measure-continuous-backup ./tessel
```

| Without → with the backup | 20,000 transfers/s, four runs | 8,000 transfers/s in 10,000 regions, two runs | Target |
| --- | --- | --- | --- |
| Highest lag, s | 2.2 | 2.1 | 10 |
| CPU time of the nodes | +1 to 5% | +1% | |
| Commit p99, ms | 23 → 27, 27 → 32, 40 → 31, 95 → 163 | 29 → 27, 24 → 24 | |
| Query p99, of 300 or 150 queries, ms | 28 → 40, 30 → 57, 34 → 40, 75 → 71 | 28 → 34, 74 → 39 | |
| Log for each transfer, bytes | 105 | 120 | |
| Restore of `accounts`, s | 0.5 to 0.6 | 0.6 | |
| Restore of all, s | 2.4, 2.7 (4.3 million rows and 1.4 million changes) | 3.0 (3.6 and 0.6 million) | |

The run with the highest latencies waited for its host's CPUs. The restores of all are those of the three runs that [ingest files](point-in-time-recovery.md#replay).

## Change feed

One slot with all tables of the ledger, on six stores. 10,000 transfers/s make 50,000 changes/s, beside 134 queries a second. Four runs of 20 s each way, alternately, at `0d285508`, on a host that took CPU time away.

```sh
PGOPTIONS='-c tessel.use_result_cache=off' WRITE_RATE=10000 QUERY_RATE=134 scripts/measure-feed none live live none none live live none
```

| p99 | Without a slot | With it | Target |
| --- | --- | --- | --- |
| Commit: the runs; all together | 50, 31, 26, 20; 32.1 | 30, 31, 69, 22; 31.7 | Within 10% |
| Scan: the runs; all together | 31, 30, 26, 22; 27.9 | 24, 36, 34, 20; 30.7 | Within 10%: **missed** narrowly, at 10.1% |
| Lag | | 231, 225, 253, 223 | 1,000 |

Equal runs differ by far more than 10%, so neither result is certain. The medians rise by 1% for commits and 3% for scans.
The rate from a backlog was [last measured for 0.4.0](figures-of-0.4.0.md#change-feed), at over twice the target of 100,000 rows/s.

## Many machines

**The fleet profile itself, with 972 storage machines, has not run on 0.5.1.** These are **single runs** of `scripts/run-fleet` on about half as many, one after another on one cluster, without cached results, on builds shortly before 0.5.1.
There are 471 storage machines with three stores each and two cores, except 18 with four, and `STORE_MEMORY=2200MiB`. Each of 24 gateways has 8 cores with its load generator.
There are 150,000 regions, about 72,000 in a scan, 67 queries a second, and 400 region changes a minute. The machines are virtual, and their hosts took up to 60% of their time.

| Offered transfers/s | Committed | Scan p50; p99 | Commit p50; p99 | Lookup p99 | Targets for the p99 of scans and commits |
| --- | --- | --- | --- | --- | --- |
| 200,000 for 3 minutes | All | 118; 421 | 198; 990 | 273 | 200 and 250: **missed** |
| The same after the faults below, on a larger ledger and beside twice the moves | All | 198; 663 | 263; 2,339 | 397 | **Missed** |
| Release 0.5.0, 200,000 for 90 s | 98% | 147; 704 | 225; 10,691 | 277 | |
| 200,000 for 70 s, while a storage machine, a gateway and the meta leader lose power | 98% | 252; 916 | 1,624; 10,822 | | 750 and 750: **missed** |
| 200,000 for 110 s, of which a zone is without power for 45 | 88% | 335; 2,521 | 9,200; 12,517 | 744 | No failure: **missed** |
| 400,000 for 30 s | 99.6%, at 238,000/s | 349; 1,239 | 851; 10,535 | 517 | Scan 1,000: **missed** |

No query failed, and no answer that was checked under load was wrong. Transfers failed when they found no connection within 10 s.
The runs with faults had the history workload beside them, which found no violation, and also [delayed commits](bugs/K1264.md). Afterwards the load generators read the transfers of those runs back, and found none lost or doubled.
The generator that lost power had lost its record. The final comparison of all queries with the model was not run.

The same packets and syncs without a database give a scan p99 of 47 to 101. The median storage machine is over half idle: scans wait for the commits in flight, and for the gateways whose hosts take their cores.
On another cluster of this size, a build before 0.5.0 had [a scan p99 of 358](figures-of-0.5.0.md#many-machines), so clusters differ as much as releases do.

| 90 one-core machines and 4 gateways | Committed | Scan p50; p99 | Commit p50; p99 | Targets |
| --- | --- | --- | --- | --- |
| 25,000 transfers/s, two runs | All | 43; 128 and 43; 130 | 87; 222 and 84; 200 | Scan 120: **missed**; commit 250 |
| 40,000, two runs | All | 81; 258 and 76; 273 | 160; 3,453 and 146; 960 | That rate |
| 60,000 | 30,200/s | 180; 492 | 6,804; 13,173 | 90% of the capacity: **missed** |

[The journal](where-the-time-goes.md) has the phases, the machines' times and the causes.
