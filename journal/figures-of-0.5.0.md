# The figures of release 0.5.0

The conditions are those of [the manual](../docs/performance.md), which has the current figures.

## The main job, against 0.2.2

64,000 regions on 30 stores, over 30,000 of them in a scan of a fact table, with 4 million transfers. 5,000 transfers and 67 dashboard queries a second arrive in an open loop, beside 400 forced region changes a minute.
Here and in the next two sections, the releases take turns on new clusters, with the same new seed and load generator, and no result is cached. In the ledger's runs no request failed, and no checked answer was wrong.
Three runs of 18 s at `7fcfd282`. A run has under 200 scans, so its p99 is rough.

```sh
SECONDS_PER_RUN=18 scripts/compare-releases wide ./tessel ./tessel-0.2.2
```

| | 0.5.0 | 0.2.2 (`a6c79c1`) | Target |
| --- | --- | --- | --- |
| Scan p50 | 37, 29, 31 | 38, 31, 31 | |
| Scan p99 | 188, 63, 169 | 81, 73, 54 | 120: **missed in two runs** |
| Lookup p99 | 79, 59, 99 | 24, 18, 17 | |
| Commit p50 | 28, 17, 19 | 31, 25, 25 | |
| Commit p99 | 154, 121, 180 | 81, 60, 60 | |
| Scan p99 in the first 8 s after the load | 77, 76, 157 | 2,656, 2,734, 2,892 | |
| Completed region changes | 213, 215, 235 | 129, 132, 135 | |

**On one machine, the p99s of 0.5.0 are worse than those of 0.2.2**, except right after a load. It also makes more region changes by itself; whether they are the cause is not known.
The baseline cannot create regions in advance, and was not run.

## The ledger

Six stores, with 10,000 transfers and 67 dashboard queries a second, and 20 forced region changes a minute. Three runs at `7fcfd282`: of 10 s on 4 million transfers, and of 18 s on one cluster with 20 million.

```sh
scripts/compare-releases writes ./tessel ./tessel-0.2.2   # `small` is the part that the baseline can run.
scripts/compare-releases dense ./tessel
```

| | 0.5.0, 20 million | 0.5.0, 4 million | 0.2.2 | The baseline (`d420d84`) | Target at 20 million |
| --- | --- | --- | --- | --- | --- |
| Scan p50 | 11, 12, 13 | 7.9, 7.9, 8.1 | 8.5, 8.7, 8.0 | 421, 436, 464 | |
| Scan p99 | 43, 34, 59 | 14, 35, 161 | 15, 20, 14 | 955, 1,080, 1,045 | 30: **missed** |
| Lookup p99 | 17, 15, 13 | 11, 15, 9.1 | 7.0, 7.1, 8.7 | 139, 129, 195 | 8: **missed** |
| Commit p50 | 10, 10, 11 | 8.7, 8.8, 8.7 | 11, 11, 11 | 141, 131, 154 | |
| Commit p99 | 73, 43, 74 | 24, 275, 157 | 20, 21, 22 | 481, 625, 665 | 25: **missed** |

The older releases ran on 4 million, and the baseline without the exact check at the end. **The p99s are worse than those of 0.2.2** here too.

## Payments

Payments come from 512 clients in a closed loop, for about 4 s, and have an idempotency key, an index and an overdraft check. Transfers arrive in an open loop for 10 s, on a ledger of 4 million, or 2 million on 90 stores.
CPU time is that of all nodes. Three runs: of `writes` at `7fcfd282`, and of the others at `0d285508`.

```sh
for case in payments writes stores; do scripts/compare-releases $case ./tessel ./tessel-0.2.2; done
```

| Measure | 0.5.0 | 0.2.2 | Target |
| --- | --- | --- | --- |
| Payments a second, one pipeline each | 30,100, 30,900, 31,100 | 1,490, 1,700, 1,680 | 27,700 |
| The same with `FOR UPDATE`, statement by statement | 15,900, 18,100, 17,800; none fail | 4,440, 3,430, 3,300; 44% fail | 17,400: **missed in one run** |
| CPU for a transfer at 25,000/s, µs | 553, 578, 542 | 842, 860, 876 | 350: [**missed**](write-cpu.md#roofline-and-what-is-left) |
| Commit p99 at that rate | 35, 27, 26 | 51, 51, 57 | |
| Lookup p99 of locked accounts, in a storm of 10,000 locks | 15, 12, 22 | 26, 28, 36 | 50 |
| Scan p99 in that storm | 116, 31, 33 | 106, 92, 75 | |
| 90 stores with 45,000 regions at 5,000/s: commit p99 | 58, 119, 49 | 169, 204, 174 | 63: **missed in one run** |
| The same: CPU for a transfer, ms | 4.0, 3.7, 3.7 | 5.3, 5.3, 5.2 | 2: **missed** |

## Many machines

**The fleet profile itself, with 972 storage machines, has not run on 0.5.0.** These are **single runs** of `scripts/run-fleet` on about half as many, one after another on each cluster, without cached results.
Each storage machine has three stores, and each gateway has 8 cores with its load generator. There are 67 queries a second, and 400 region changes a minute. The machines are virtual, differ in speed by up to 2.6 times,
and spend about a third of their busy time on network tunnels. Runs with faults have the history workload beside them, whose schema changes also delay commits.

The full load, at `66536be6`: 471 storage machines with **two** cores, except 18 with four, and `STORE_MEMORY=2200MiB`; 24 gateways; 150,000 regions, about 72,000 in a scan.

| Offered transfers/s | Committed | Scan p50; p99 | Commit p50; p99 | Range; lookup p99 | Targets |
| --- | --- | --- | --- | --- | --- |
| 200,000 for 3 minutes | All but 0.1%, on one gateway | 99; 358 | 182; 9,740 | 265; 236 | p99 250, 250, 80 and 40: **missed** |
| 200,000 for 70 s, while a storage machine, a gateway and the meta leader lose power | All but 0.6%, on the other gateways | 146; 537 | 407; 10,355 | 442; 468 | Scan 750; commit 750: **missed** |
| 200,000 for 50 s, while all stores of a zone lose power | All, in 56 s | 223; 1,595 | 551; 7,016 | 607; 482 | The full rate within 10 s: not recorded |
| 400,000 for a minute | 84%, at 270,000/s | 158; 1,372 | 3,465; 14,148 | 1,051; 921 | All, and scan 500: **missed** |

Half the profile, at `a2a56b89`, with `REGIONS=75000 TRANSFERS=10000000 WRITE_RATE=100000`: 483 storage machines with one core, except 9 with four; 12 gateways; about 36,000 regions in a scan.

| Offered transfers/s | Committed | Scan p50; p99 | Commit p50; p99 | Range; lookup p99 |
| --- | --- | --- | --- | --- |
| 100,000 for 3 minutes | All | 76; 336 | 167; 2,286 | 261; 198 |
| 100,000 for 70 s, with the same three power losses | All but 23 ([K630](bugs/K630.md), fixed since) | 115; 539 | 334; 5,603 | 602; 553 |
| 100,000 for 50 s, with the loss of a zone | All but 6 (K630); the rate was back after 2 s | 191; 775 | 291; 4,338 | 419; 334 |

No query failed, no answer that was checked under load was wrong, and the history workload found no violation. The transfers that did not commit in the first table had found no connection within 10 s.
Afterwards each load generator read its own transfers back: 81 and 30 million, none lost or doubled. The generator that lost power had lost its records too. The final comparison of all queries with the model was not run.

The gateways are the limit: hosts took up to 42% of their cores, and a few such gateways set the commit p99 ([K631](bugs/K631.md)). In the first run, 15 of the 24 had a commit p99 of 470 to 800.
The stores used 172 of their 978 cores. The same packets and syncs without a database give a scan p99 of 47 to 101.

90 one-core machines and 12 gateways took 25,000 transfers/s in two runs, on earlier builds of 0.5.0, with a scan p99 of 240 and 355 (target 120), and a commit p99 of 511 and 885 (target 150): **missed**.
[The journal](saturated-triples.md) has the causes.
