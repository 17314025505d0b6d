# The figures of release 0.4.0

These sections stood in the manual until 0.5.0, whose [own figures](../docs/performance.md) replaced them. Latencies are in ms, on one machine with 32 vCPUs.

## Payments

One gateway and six stores, in three runs at `e2f3c7be`. The host took CPU time from the first. Payments come from 512 clients in a closed loop, for about 4 s, and have an idempotency key, an index and an overdraft check.
Transfers arrive in an open loop, on a ledger of 4 million, or 2 million on 90 stores. CPU time is that of all nodes.

```sh
JOBS=32 CLIENTS=512 WARMUP_SECONDS=4 SECONDS_PER_RUN=7 scripts/measure-payments pipelined statements
SETTLE_SECONDS=0 scripts/measure-writes dashboards@10000:10 25000:10 storm@10000:10
STORES=90 REGIONS=45000 TRANSFERS=2000000 SETTLE_SECONDS=3 scripts/measure-writes 5000:6 5000:10   # The first is a warm-up.
```

| Measure | Runs | Target |
| --- | --- | --- |
| Payments a second, one pipeline each | 33,400, 36,300, 34,500 | |
| The same with `FOR UPDATE`, statement by statement; none fail | 16,900, 18,300, 17,800 | 17,400: **missed in one run** |
| CPU for a transfer at 25,000/s, µs | 527, 492, 520 | 350: [**missed**](write-cpu.md#roofline-and-what-is-left) |
| Commit p99 at 10,000/s, beside 67 queries a second | 32, 19, 20 | 25: **missed in one run** |
| Lookup p99 of locked accounts, in a storm of 10,000 locks | 34, 20, 52 | 50: **missed in one run** |
| Scan p99 in that storm | 68, 40, 115 | |
| 90 stores with 45,000 regions at 5,000/s: commit p99 | 54, 50, 51 | |
| The same: CPU for a transfer, ms | 3.6 in each | 2: **missed** |

On 90 one-core machines, payments that are sent statement by statement reached [4,200 a second](shared-calls.md) in one run, against a target of 12,500.

## The ledger

20 million transfers, with 67 dashboard queries a second beside the transfers, in an open loop. **Single runs** at `af147dcd`, without cached results.

```sh
export PGOPTIONS='-c tessel.use_result_cache=off'
TRANSFERS=20000000 scripts/measure-writes dashboards@1000:6 dashboards@10000:15
STORES=30 REGIONS=150000 TRANSFERS=20000000 scripts/measure-writes dashboards@1000:8 dashboards@10000:24
```

| p50; p99 at 10,000 transfers/s | Scan | Lookup | Commit | Targets for the p99 |
| --- | --- | --- | --- | --- |
| 6 stores | 12; 39 | 2.6; 10 | 9.4; 33 | 30; 8; 25: **missed** |
| 150,000 regions on 30 stores, 72,000 in a scan | 515; 3,295 | 56; 326 | 6,468; 9,314 | Scan 120: **missed** |

The second run saturated the machine, whose host took a part of its cores away, and committed 7,704 transfers/s. At 1,000 transfers/s its scans took 83; 280. In one run at `80b8a799` of an overload on 6 cores, 24,000 transfers/s committed of 30,000 offered, and 19,300 of 60,000.

## Stalled machines

24 one-core machines with three stores each, and 4 gateways, take 6,670 transfers and 200 queries a second, with 400 region changes a minute.
A stall pauses each machine and gateway for 150 ms, 0.5% of the time. Three runs at `a695cba9`; a run has 850 scans, so its p99 is rough.

```sh
WARMUP_SECONDS=5 scripts/measure-stalls steady:10 stalls:30
```

| p99 | Without stalls | With stalls | Target |
| --- | --- | --- | --- |
| Scan | 37, 32, 27 | 57, 64, 65 | Within 2 times: **missed in one run** |
| Lookup | 11, 11, 10 | 25, 24, 23 | |
| Commit | | 188, 193, 191 | |

One run at `af147dcd`, on a busy host and without cached results, had a scan p99 of 175 without stalls and 110 with them, so **a regression is not ruled out**.
[The journal](stalls.md) has what the slow scans wait for.

## Change feed

One slot with all tables of the ledger, whose transfers change four rows each. Three runs at `92d6f985`, of 10 and 13 s a case. The host took CPU time away from the first run of each column.

```sh
WRITE_RATE=26000 QUERY_RATE=20 SECONDS_PER_RUN=10 TRANSFERS=500000 scripts/measure-feed none live backlog
STORES=12 REGIONS=20000 REGION_SIZE=16KiB TRANSFERS=1500000 WRITE_RATE=5000 QUERY_RATE=67 SECONDS_PER_RUN=13 scripts/measure-feed none live
```

| | 6 stores, 26,000 transfers/s | 12 stores, 20,000 regions, 5,000 transfers/s | Target |
| --- | --- | --- | --- |
| Rows/s from a backlog | 278,000, 415,000, 408,000 | | 100,000 |
| Lag p99 | 350, 249, 251 | 228, 229, 240 | 1,000 |
| Commit p99 without a slot | 902, 42, 26 | 34, 27, 33 | |
| with it | 511, 25, 42 | 33, 30, 38 | Within 10%: **not shown** |
| Scan p99 without a slot | 454, 25, 31 | 38, 37, 34 | |
| with it | 217, 35, 60 | 36, 31, 49 | Within 10%: **not shown** |

The p99s vary by more than 10% between equal runs. The medians of commits rise by 2 to 12%, without the disturbed run of six stores.

## What the comparison of 0.5.0 showed

Earlier runs at these sizes had no old release beside them. In turn with 0.2.2 on the same machine, 0.5.0 has equal or lower medians, but commit p99s of 121 to 180 against 60 to 81 on 64,000 regions,
and of 24 to 275 against 20 to 22 on six stores. Its runs completed more region changes: about 220 against 130, and 20 to 24 against 4 to 13. Placement soon after the load is the first suspect, and was not tested.
A trial at `d004ed48`, one run each on a busy host, had the same sign on 64,000 regions, and on 20 million transfers a scan p99 of 39 against 48 and a commit p99 of 29 against 43.
