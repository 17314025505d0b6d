# The figures of release 0.1.0

These runs are of release 0.1.0 and of commits before it, against the targets of that release. [Performance](../docs/performance.md) has the current figures.

Unless a section says otherwise, the machine is an otherwise idle virtual machine with 32 vCPUs of an AMD EPYC (AVX2, no AVX-512) and
125 GiB of memory. All nodes and the load generator share it. There are three replicas, fsync is on, and reads are fresh.

## The ledger, dense profile

20 million transfers, 40 million entries and 2 million accounts, on 6 stores with 96 MiB regions. For 2 minutes, 10,000 transfers and
67 queries a second arrive open-loop, and 20 region changes a minute are forced. Latency counts from the arrival. An arrival that gets
no connection within 10 s is an error, and has no latency. Tessel ran at commit `be60d86` with default settings, alternately with
[`baseline`](baseline.md), which has only the row store and no TLS. Each run loaded new data.

```sh
scripts/run-profile
```

| | Tessel, three runs | `baseline`, three runs | PostgreSQL 15, one earlier run |
| --- | --- | --- | --- |
| Transfers/s | 9,996 to 10,007 | 1,683 to 1,942 | 1,081 |
| Failed transfers; failed queries | 0; 0 | 77 to 79%; 61 to 62% | 87%; 36% |
| Wrong answers | 0 | 0 | 0 |
| Lookup p50; p99 | 3.5 to 4.5 ms; 15 to 22 ms | 10 s; 10 s | 9.9 s; 10 s |
| Range p50; p99 | 6.3 to 8.5 ms; 37 to 49 ms | 10 s; 28 to 35 s | 10 s; 12 s |
| Scan p50; p99 | 17 to 27 ms; 54, 76 and 116 ms | 34 to 41 s; 59 to 67 s | 12 s; 28 s |
| Heavy p50; p99 | 110 to 220 ms; 264 to 667 ms | 36 to 54 s; 63 to 69 s | 26 s; 48 s |
| Commit p50; p99 | 15 to 22 ms; 48 to 72 ms | 10 s; 10 to 11 s | 10 s; 11 s |
| Cores of the stores; of the gateway | 16 to 17; 2.2 | 30; 0.8 to 1.0 | |
| Memory of the stores | 48 GiB | 13 to 15 GiB | |

The last two columns are overloaded, so their latencies are mostly queueing and do not give a ratio of service times.

PostgreSQL 15.18 ran unreplicated with fsync on, after `VACUUM ANALYZE`, under the same `tessel workload ledger run`, which gives it 32
connections for queries and 48 for transfers. Its settings were `shared_buffers=24GB`, `work_mem=256MB`, `max_wal_size=8GB`,
`max_parallel_workers=32`, `max_parallel_workers_per_gather=4`, `random_page_cost=1.1` and `jit=off`.

### Other loads and the targets

Three runs each, p99 in ms, with no error and no wrong answer. The first two rows followed each run above on its cluster.

```sh
scripts/run-profile --query-rate 0
DURATION=1m scripts/run-profile --write-rate 5000
ACCOUNTS=200000 TRANSFERS=2000000 WARMUP=10s DURATION=1m scripts/run-profile --query-rate 670
```

| Load | Lookup | Range | Scan | Heavy | Commit |
| --- | --- | --- | --- | --- | --- |
| No queries; segments are still kept current | | | | | 27 to 39 |
| 5,000 transfers/s | 9.7 to 14 | 29 to 36 | 58 to 98 | 307 to 379 | 34 to 44 |
| 670 queries/s on a ledger of a tenth the size | 11 to 14 | 19 to 22 | 25 to 31 | 112 to 131 | 31 to 39 |

| Target | Result |
| --- | --- |
| Scan p99 of 100 ms | Met in two runs and **missed** in one; met at 670 queries/s |
| Scan p99 10 times below `baseline` | Met |
| Range p99 of 50 ms | Met, also at 670 queries/s |
| Lookup p99 of 10 ms | **Missed**, also at 670 queries/s. The four round trips of a lookup take 1.4 ms without load |
| Commit rate with queries within 10% of that without | Met: all offered transfers commit |
| Commit p99 likewise | **Missed**: 1.4, 1.9 and 2.4 times as high |
| Segment files at most 30% of the row store | Met: 2.53 of 8.64 GB, or 29.3%, after a load. This [depends on the data](segment-file-size.md) |

The machine is 70 to 80% busy, mostly with transfers. [The journal](admission.md) has the profile and the attempts at the misses.

### Thirty minutes with retention

One run on 21 million transfers, with churn. Each second, 5,000 transfers were added and the oldest 5,000 deleted. GC removed 50 million records, mostly after the
retention of 10 minutes had passed. The processor had AVX-512. Fault tests used up to 10 of its cores throughout, and other benchmarks up to 5 more in minutes 6 to 21.

```sh
DURATION=30m scripts/run-profile --write-rate 5000 --delete-rate 5000 --json report.json
scripts/plot-report report.json retention.png
```

| p99 in ms, by minute | 0 to 5 | 5 to 10 | 10 to 15 | 15 to 20 | 20 to 25 | 25 to 30 |
| --- | --- | --- | --- | --- | --- | --- |
| Lookup | 28 | 27 | 34 | 40 | 34 | 28 |
| Range | 58 | 56 | 58 | 75 | 64 | 47 |
| Scan | 116 | 98 | 116 | 140 | 115 | 101 |
| Commit | 93 | 81 | 128 | 152 | 135 | 103 |

Latency does not grow, but it is mostly above the targets on that shared machine. From minute 10 on, it reaches about 200 ms once a minute. That build did not yet [spread the rounds of GC](#failover-and-many-regions).
None of 9 million transfers and 120,611 queries failed, and no answer was wrong. The stores' memory leveled off at 53 GiB, and their files at 16 GiB.

![The p99 of each second over 30 minutes](retention.png)

## Scans against DuckDB

CPU milliseconds per query on all Tessel nodes together, against DuckDB 1.5.1 on one thread with a static, sorted copy of the same rows. Parameters cover
their ranges evenly, and every answer is compared. Tessel was timed three times under 10,000 transfers/s and churn, less the CPU time of those, and once
right after they had stopped. [The highest figure counts](duckdb-comparison.md), which was the last for all but `total_balance`.
DuckDB's is the best of two or three. The processor had AVX-512, and other jobs shared it with both systems.

```sh
tessel cluster start --data-dir data --stores 6
tessel workload ledger init --url "$(jq -r '.nodes[0].sql_passfile_url' data/cluster.json)"
scripts/compare-duckdb --data-dir data --write-rate 10000 --warmup 12 --runs 3 --seconds 2 --json ledger.json
```

| Query | Rows of its tables | Tessel | Million rows/s per core | DuckDB | Ratio | [Roofline](duckdb-comparison.md#roofline), ms; Tessel over it |
| --- | --- | --- | --- | --- | --- | --- |
| `total_balance` | 2 million | 11 | 180 | 18 | 1.7 | 0.7; 15 |
| `trial_balance` | 40 million | 101 | 400 | 308 | 3.1 | 17; 6 |
| `risk_by_channel` | 20 million | 99 | 200 | 403 | 4.1 | 5.2; 19 |
| `largest_risky_transfers` | 20 million | 71 | 280 | 459 | 6.5 | 2.6; 27 |
| `fees_by_category` | 20 million | 115 | 170 | 280 | 2.4 | 9.2; 13 |
| Geometric mean of these | | | | | 3.2 | |
| `card_velocity` | 20 million | 1,355 | 15 | 3,865 | 2.9 | 85; 16 |
| `full_reconciliation` | 42 million | 456 | 92 | 1,144 | 2.5 | 35; 13 |

The targets are met: a mean of 2 for the scans, and 1 for every query. Keeping the segments current is not included: at 10,000 transfers/s it takes
about 11% of the stores' CPU, or 1.6 cores.

Other data gains less. Each row is one run on 2 million rows under 200 write transactions a second, with 3 stores at `GOMAXPROCS=4` on 8 shared cores of an overloaded machine:
`scripts/compare-duckdb --data-dir data --workload NAME --rows 2000000 --write-rate 200`. DuckDB's time is the lower of two such runs, which differed by up to 2.2 times
for one query, so a single ratio is rough. Some operators were optimized with profiles of these queries.

| Workload | Queries | Geometric mean | Below 1 | Slowest |
| --- | --- | --- | --- | --- |
| `billing`: joins of four tables, skew, free text | 24 | 2.0 | 8 | 0.50, a large broadcast join and a grouped `count(DISTINCT)` |
| `orders`: UUID keys, text keys, NULLs, wide numerics | 34 | 1.8 | 3 | 0.74, sums of `CASE` |

![DuckDB's CPU time over Tessel's for each query of these two workloads, from scripts/plot-comparison](duckdb.png)

## Many machines

Virtual machines in 3 zones, with a round trip of 2 ms through software tunnels that use their cores. The hosts were shared, and each figure is one run. No run had a wrong
answer. **Tessel has not run on more than 110 machines**, and these runs predate the release commit. [Deployment](../docs/deployment.md) has the layout and a capacity model.

| | 110 machines | 100 machines |
| --- | --- | --- |
| Stores | 102 of 2 cores | 270, three on each one-core machine |
| Gateways of 4 cores | 5 | 6 |
| Transfers; regions; regions in a scan | 20 million; 152,000; 64,000 to 80,000 | 2 million; 15,000; 7,200 |
| `--region-size`; TLS | 48 KiB; no | 80 KiB; yes |
| Length of a run | 120 s | 25 to 60 s |

```sh
tessel workload ledger init --url $URLS --transfers 2000000 --accounts 200000 --regions 15000
tessel workload churn --url $URL --rate 400 &
tessel workload ledger run --url $URLS --write-rate 1000 --query-connections 300
```

| With 67 queries/s and 400 region changes a minute; p50 and p99 in ms | Version | Scan | Lookup | Transfer |
| --- | --- | --- | --- | --- |
| Target for p99 | | 1,000 | 50 | |
| 110 machines, 5,000 transfers/s | `19095e2` | 247; 902 | 24; 157 | 140; 881 |
| 100 machines, 500 transfers/s | `2f61985` | 127; 672 | 16; 319 | |
| 100 machines, 1,000 transfers/s | `2f61985` | 269; 1,211 | 17; 216 | 61; 649 |
| The same, just after an overload | `7ba00db` | 385; 1,985 | 22; 253 | 81; 648 |
| 100 machines, 3,000 offered and 2,340 committed | `7ba00db` | 1,457; 3,363 | 71; 905 | 3,658; 7,447 |

The lookup target is missed in every run, and the scan target on the one-core machines from 1,000 transfers/s. Range queries missed 50 ms as well, with a p99 of 322 ms on 110 machines.

Without queries, the 100 machines commit 7,100 to 7,600 transfers/s when 12,000 are offered, far from the target of 200,000. The [bottleneck](small-machines.md) is
packets: such a machine saturates at 1,700 a second each way, which allows 5,500 unbatched transfers a second on 90. Per core, that is 27% of the rate on 12 machines (target: 80%).

```mermaid
xychart-beta
  title "Transfers/s on 100 machines, with 12,000 offered"
  x-axis "Seconds" [5, 10, 15, 20, 25, 30, 35]
  y-axis 0 --> 12000
  line [5329, 6370, 8763, 7573, 8640, 7583, 7951]
```

| Fault on 100 machines, at 500 transfers/s; no query failed | Target | Result |
| --- | --- | --- |
| Power loss of a store machine | Stall of 1.5 s | Within the usual tail |
| Power loss of the meta leader | 1.5 s | p99 of 1.2 to 1.9 s around the fault |
| Partition of one zone | 3 s | Longest scan 1.8 s, longest commit 1.7 s |
| One machine's network delayed by 200 ms | Scan p99 within 2x | 640 to 1,370 ms |
| One machine's disk throttled | | One commit took 3.1 s |

Later, on 980 one-core machines with three stores each and 400 region changes a minute, 0.1.0 failed twice to load the ledger. On the part that it had loaded, it committed at most about
2,500 transfers/s in single runs of 25 to 30 s. With 4,700 offered, 17% failed, and scans of 30,000 regions had a p99 of 5.3 s.

## Ten minutes with region changes and failures

6 stores and 2 gateways of 4 cores and 3 meta nodes of 2 cores, on separate virtual machines with a round trip of 2 ms. 2 million transfers
in 2,500 regions of 512 KiB; 1,000 transfers and 67 queries a second, half of them on leaders and half on followers, beside `tessel workload history`.
`tessel workload churn --rate 480` completed 1,603 splits, merges and moves each. Two stores and twice the meta leader were killed with `SIGKILL` and
restarted, one store lost power for 45 s, and one was cut off for 10 s.

| One run of 600 s at commit `03c024f` | |
| --- | --- |
| Queries; failed; wrong | 40,352; 0; 0 |
| Transfers; failed | 599,806; 0 |
| Longest gap without an answer; without a commit | 0.82 s; 0.82 s |
| p50 of look-ups; ranges; scans; commits | 13; 19; 48; 30 ms |
| p99 of the same | 40; 87; 4,645; 189 ms |

The scan p99 comes from the seconds after a restart, when a store without segments had to serve `leader` and `follower` reads. Concurrent
scans now [share one build](scans-after-restart.md); this run has not been repeated since.

## SQL features against PostgreSQL

Milliseconds for Tessel and then for PostgreSQL 15, as medians of three alternating runs, on ledgers of 1,000 and of 1 million transfers. Other jobs
kept the machine at a load average of 50 to 180, so differences under 2x are noise. Tessel had 3 stores and `GOMAXPROCS=6` for each node. PostgreSQL was
unreplicated, with `shared_buffers=2GB`, `work_mem=256MB`, `jit=off`, and so at most 3 processes for a query.

```sh
scripts/compare-postgres --tessel-url URL --postgres-url URL
```

| Feature | Small | Large | Feature | Small | Large |
| --- | --- | --- | --- | --- | --- |
| `in_list` | 1.1; 0.9 | 1.6; 2.4 | `rollup` | 4.4; 1.2 | 4.0; 234 |
| `keyset_page` | 1.6; 1.3 | 1.2; 1.8 | `gap_filling` | 1.5; 2.7 | 16; 243 |
| `time_buckets` | 2.0; 1.8 | 62; 312 | `string_agg` | 1.8; 1.5 | 38; 254 |
| `time_zone_days` | 1.7; 2.1 | 9.5; 387 | `sort_all` | 1.4; 1.2 | 84; 306 |
| `to_char` | 1.9; 1.5 | 74; 460 | `recursive` | 0.4; 0.6 | 16; 22 |
| `patterns` | 1.6; 1.4 | 131; 104 | `sliding_sum` | 2.5; 2.1 | 92; 1,524 |
| `jsonb` | 2.9; 1.9 | 254; 256 | `excluded_row` | 3.8; 2.4 | 78; 1,118 |
| `large_join` | 1.9; 1.5 | 11; 130 | `with_ties` | 1.5; 1.0 | 60; 62 |
| `fact_join` | 2.5; 1.7 | 36; 519 | `correlation` | 2.1; 1.3 | 13; 61 |
| `full_join` | 2.5; 1.5 | 20; 879 | `table_sample` | 1.2; 0.8 | 4.8; 21 |
| `not_exists` | 2.0; 1.4 | 18; 191 | `jsonb_each` | 2.6; 3.2 | 433; 498 |
| `not_in` | 1.9; 1.0 | 4.9; 58 | `fraud_ring` | 4.2; 2.8 | 140; 767 |
| `correlated_aggregate` | 48; 1.8 | 79; 59,393 | `create_index` | 34; 2.0 | 633; 291 |
| `correlated_range` | 21; 1.4 | 134; 169 | `create_unique_index` | 30; 2.2 | 691; 401 |
| `lateral_latest` | 5.7; 1.4 | 30; 82 | `add_check` | 21; 1.3 | 28; 68 |
| `cte_twice` | 1.4; 1.4 | 18; 168 | `add_column` | 6.9; 1.3 | 7.9; 1.1 |
| `except` | 2.5; 1.3 | 115; 1,198 | `analyze` | 8.1; 3.3 | 130; 136 |
| `distinct_on` | 1.5; 1.6 | 92; 545 | `copy_out` | 1.7; 1.4 | 304; 329 |
| `running_balance` | 1.6; 1.9 | 162; 786 | `copy_in` | 9.3; 4.7 | 2,229; 1,760 |
| `velocity_window` | 1.6; 1.8 | 60; 860 | `insert_select` | 31; 3.1 | 2,102; 1,725 |
| `top_per_group` | 1.5; 1.5 | 30; 1,076 | `upsert` | 9.0; 4.9 | 9,748; 5,026 |
| `percentiles` | 1.3; 1.4 | 38; 500 | `update_from` | 7.8; 4.5 | 2,720; 4,856 |
| `stddev` | 1.4; 1.3 | 10; 70 |  | |  |

Two are over 2x slower on the large input: `add_column`, whose time is that of a replicated catalog change at any size, and
[`create_index`](online-indexes.md#sorted-runs).

## Writes

6 stores, 3 meta nodes and 1 gateway, with TLS. Only the storm has dashboard queries. Other jobs typically took 2 to 7 of the 32 cores at the lowest priority, and the host's
speed varied. Ranges span three runs. "Full size" is the ledger of 20 million transfers; `pgbench` ran on 4 million.

| Measure | Target | Result | |
| --- | --- | --- | --- |
| Transfers/s for 10 minutes at full size, with compaction and GC | 25,000 | 24,988 of 25,000 offered as Poisson arrivals, none failed; p50 34 ms, p99 90 ms (one run) | Met |
| Transfers/s per core of all nodes, in that run | 1,000 | 1,230 (0.81 ms of CPU each) | Met |
| Commit p99 at 10,000/s, full size | 25 ms | 26 to 29 ms (p50 14 ms) | [Missed](group-commit.md#the-p99-at-10000-transfers-a-second) |
| Transfers/s into one account, from 1,000 `pgbench` connections | 20,000 | 36,600 to 41,000, none failed | Met |
| `COPY` of 62 million rows, 10,000 in each atomic statement | 1 million rows/s | 1.18 million from the first statement on (one run). With the 10 s before it, in which the client only generates rows, 0.95 to 1.11 million in five runs | Met without that time |
| Storm: p99 of look-ups; of ranges, on the locked accounts | 50 ms | 103 to 135 ms; 178 to 217 ms | [Missed](lock-table.md#the-storm-misses-its-latency-targets) |
| Storm: scan p99 over that of the dense profile | 1.5 | 1.6 (305 against 191 ms, three runs of each merged); single pairs 0.9 to 4.4 | Missed |
| Time until 104,000 to 112,000 locks of a killed gateway are gone | 5 s | 2.9 s, and every outcome is right | Met |
| Reading a row after 10 million increments, against a cold one | 2x | p50 1.26 against 1.34 ms, and scans within 1.2x (one run, on a busy machine). On an earlier build, [a reverse scan of the row store](increments.md#garbage-collection-made-the-hot-row-slow-again) took 6 to 9 times as long after GC | Met, except for that |
| Timestamps/s for 100 gateways with 200 callers each | 2 million | 3.4 to 3.7 million (0.9 to 1.1 million with 50 callers each) | Met |
| The same with all three meta nodes on one core | 400,000 | 1.2 to 1.6 million (450,000 with 50 callers each) | Met |

```sh
TRANSFERS=20000000 RETENTION=1m SETTLE_SECONDS=10 scripts/measure-writes 10000:25 25000:600
CONNECTIONS=1000 SECONDS_PER_RUN=12 scripts/measure-writes one-account pipeline statements
PROFILE=storm DURATION=24s scripts/run-profile
scripts/measure-contention orphaned-locks hot-row
go test ./internal/meta -run - -bench Oracle -benchtime 1x   # -meta-addresses names separate nodes
```

### Cost of a transfer

At the end of the 10-minute run, a commit group had 170 transfers. Each transfer of five rows caused 0.62 log entries, 2.5 Raft messages and 0.13 syncs.
The floor counts 15 insertions into a small Pebble database at 6.6 µs with their compactions, five cached reads at 6 µs, and a read and a write of the client's socket.

| CPU µs per transfer | Measured | Floor |
| --- | --- | --- |
| Insertions, flushes and compactions | 310 | 100 |
| Conflict checks | 115 | 30 |
| Locks and versions | 75 | |
| Raft, network, scheduling and the rest of the stores | 200 | |
| Gateway | 140 | 25 |
| Total | 840 | 155 |

So a transfer costs 5.4 times the floor. At 10,000/s the groups are smaller, and it costs 1.45 ms. The floor of a commit's latency is two replicated entries and a
timestamp, about 3 ms; a lone client's read-modify-write takes 5 to 7 ms with its read.

| `pgbench`, 1,000 connections, prepared statements | Transfers/s | CPU ms each |
| --- | --- | --- |
| One pipeline for each transfer | 25,700 to 31,600 | 0.65 to 0.74 |
| Statement by statement | 12,500 to 12,700 | 1.6 to 1.7 |

The storm keeps its locks with 1,800 further transactions a second that join no group. They take 7 more cores and saturate the machine, which delays all queries.
Its figures come from a build whose stores had larger heaps.

Beside 25,000 transfers/s, one run of 30 s (`WRITE_RATE=25000 scripts/run-profile`) had a p99 of 194 ms for scans, 50 ms for look-ups and 161 ms for commits, with no error or wrong answer.

### Contention, large transactions and overload

`POSTGRES_URL=... SECONDS_PER_RUN=3 scripts/measure-contention read-modify-write large-transaction` gave these figures. Clients read a row and write it back at
REPEATABLE READ, and retry after 40001. PostgreSQL 15 ran unreplicated, with its default settings. No client starved on either.

| Clients; rows | Tessel: commits/s | Attempts each | Slowest, ms | PostgreSQL: commits/s | Attempts each | Slowest, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 1; 1 | 141 to 181 | 1.0 | 20 | 1,128 to 1,258 | 1.0 | 5 |
| 64; 1 | 151 to 179 | 2.0 | 503 | 794 to 840 | 26 | 768 |
| 64; 10 | 1,059 to 1,162 | 1.9 | 263 | 3,550 to 5,075 | 6.1 | 305 |

| Case | Result |
| --- | --- |
| One `UPDATE` of a million rows | 2.7 to 5.2 s |
| 500 reads/s of that table meanwhile | p50 2.5 to 3.7 ms, p99 39 to 120 ms, maximum 132 ms; alone 1.8 ms and 3 to 5 ms |
| A transaction above 512 MiB | Refused with its size and the limit; no row is stored |
| 500 clients insert increasing keys; random keys; update a table of 100,000 rows (one run of 4 s each) | 37,800; 34,000; 39,700 a second. The last table was split by load after 5 to 9 s, and then took about 35,000: its stores share the same cores. |
| 50,000 transfers/s offered on 2,000 connections, 1.7 times the capacity (one run of 15 s) | 30,000/s; the nodes' memory stays at 10 GiB |
| 80,000/s offered on 8,000 connections, 2.7 times the capacity (one run of 25 s) | 23,500/s, and 14,000 in the worst 5 s; 14 GiB. The host took up to a tenth of the CPU time. |

In an overload the excess waits. The load generator counts an arrival that gets no connection within 10 s as an error; those runs had 30 and 1.2 million errors, not broken down by cause.
The commands are `scripts/measure-contention hot-ranges` and `CONNECTIONS=8000 scripts/measure-writes 80000:25`.

## Failover and many regions

The wide profile puts the ledger on 30 stores with 150,000 regions, under 5,000 transfers and 67 queries a second. There are two layouts: 30,000 regions
in each fact table beside an empty table of 87,500, and 72,000 in each fact table.

```sh
PROFILE=wide REGION_SIZE=240KiB REGIONS=62500 EMPTY_REGIONS=87500 scripts/run-profile
PROFILE=wide scripts/run-profile
```

Each layout was loaded once and ran three times at commit `6446970`, on an idle 32-vCPU AMD EPYC guest. A run began 14 s after a restart of the cluster, with 120 s at
400 forced region changes a minute, and then 40 s at 4,000. No query or transfer failed. All 64,000 answers passed the checks under load; the exact comparison at the end was left out.

| | Target | 30,000 regions a table | 72,000 regions a table | Verdict |
| --- | --- | --- | --- | --- |
| Scan p50, ms | | 46, 80, 49 | 87, 93, 93 | |
| Scan p99, ms | 200, for 30,000 | 172, 419, 355 | 462, 725, 719 | **Missed**, except in one run |
| Scan p99 at 4,000 changes, ms | Within 2x | 181, 169, 302 | 372, 397, 419 | Met |
| Lookup p50, ms | | 5.5, 10, 5.7 | 8.5, 7.9, 8.3 | |
| Lookup p99, ms | 10 | 62, 91, 94 | 76, 97, 115 | **Missed** |
| Commit p99, ms | | 377, 808, 582 | 770, 844, 1,247 | |
| Idle cores of all 34 nodes | 1 | 0.72, 0.66, 0.92 | 0.72, 0.72, 0.70 | Met |
| Idle resident KB a replica, with caches and column segments | 20 | 129, 310, 134 | 134, 134, 133 | **Missed** |
| Restart of a store, until it is ready and a scan has answered, s | 10 | 3.0, 1.5, 2.7 | 2.4, 2.8, 2.6 | Met |
| Restart of the gateway, s | 2 | 0.27, 0.19, 0.39 | 0.31, 6.0, 0.26 | **Missed** once |
| Restart of the meta leader, until a query has answered, s | 1.5 | 0.64, 0.63, 0.50 | 0.64, 0.62, 0.61 | Met |

In the second run of the first layout the empty table was merging, which left 64,000 regions. The probable cause of the slow gateway start has been fixed since.
A store with 15,000 empty replicas holds 17 to 18 KB for each, 24 KB just after their creation, and 34 KB just after scans. Creating 150,000 regions and loading 62 million rows into them took 71 s (target: 2 minutes for
the regions), and `tessel.presplit` made 87,500 empty ones in 4.3 s.

**Roofline.** A scan of 30,000 regions needs about 110 ms of CPU time for its barrier and its rows, or 3.5 ms of this machine. A lookup's four round trips take 1.4 ms. Without transfers, one run had
a scan p50 of 19 ms and p99 of 93 ms, and a lookup p50 of 3.2 ms and p99 of 9.8 ms. The transfers alone keep most cores busy, because nearly every row needs two Raft entries of its own, and queries wait for a core.
[The journal](wide-profile.md) has the profile and the attempts.

**One run of the first layout at `03c634e`** (`CHURN=400`, idle machine) had a p99 of 97 ms for scans, 26 ms for lookups and 85 ms for commits, with no error or wrong answer, and then 148 KB a replica.
It followed the load and the script's warm-up, not a restart, so it does not show a gain over the table.

**Latency peaks.** The table predates two changes, which were compared only on smaller clusters: a store spreads each round of GC over time, and a node on amd64 takes the page faults of its growing heap in the background.
The builds alternated, without TLS, on a machine that other jobs kept busy. Each run began 10 s after a restart.

| ms | Without | With |
| --- | --- | --- |
| Page faults: scan p99 of the first 15 s; 6 stores, 12,500 regions, 1,000 transfers/s | 77, 48, 106, 85, 81, 94 | 55, 39, 64, 58, 47, 55 |
| GC: scan p99 of 150 s on that cluster | 176, 156, 251 | 164, 203, 147 |
| GC: commit p99 of 110 s with a round of 1.25 million records; 3 stores, 96 MiB regions, 2,500 transfers/s | 532, 211, 241 | 155, 197, 50 |

**Memory.** Most of an idle store's memory follows `--memory-limit`, not its replicas. Three stores with a limit of 2.4 GB and 15,000 replicas of the ledger each held 137 to 146 KB a replica after 20 idle seconds, and 82 KB after
8 minutes. In a heap profile, 8 KB of that is the replica's state and its segment's description, and 10 KB is column data. The rest is the block cache, the memtables and unused Go heap.

`scripts/measure-scaling 30 300` gives each store the same regions, rows and transfers, and scans the whole cluster. These are the means of a store in one run; the 300 share the same 32 cores.

| Stores | Share of a core: idle; under load | Write calls/s: idle; under load | Sockets | Memory | Scan p50 |
| --- | --- | --- | --- | --- | --- |
| 30 | 3.4%; 11% | 68; 224 | 29 | 77 MiB | 13 ms |
| 300 | 2.2%; 5.5% | 54; 152 | 40 | 68 MiB | 39 ms |

`go test ./internal/meta -run - -bench Fleet -benchtime 1x` runs three meta nodes and simulated stores in one process, on an in-memory network and file system. Each row is one run.
The last is from an earlier commit, on a machine that other jobs kept busy.

| Stores | Regions | One reported change | Failover | A gateway loads all routes | Restart of a meta node | Idle CPU, simulated stores included |
| --- | --- | --- | --- | --- | --- | --- |
| 30 | 15,000 | 0.25 ms | 0.56 s | 0.06 s | 0.1 s | 0.05 cores |
| 450 | 225,000 | 0.29 ms | 0.52 s | 0.5 s | 1.5 s | 0.24 cores |
| 3,000 | 1,500,000 | 0.39 ms | 0.85 s | 3.7 s | 17 s | 3.3 cores |

A gateway serves while it loads the routes, by looking up those that it lacks. The following are single runs of an earlier commit too, on the busy machine:

| Longest gap between commits, 6 stores and 2,000 regions | |
| --- | --- |
| Meta leader killed; paused; wiped; restarted on an old disk | 0.65 s; 0.72 s; 0.72 s; 0.52 s |
| Store killed; paused; wiped; restarted on an old disk | 0.71 s; 0.91 s; 0.83 s; 0.73 s |

## Scans alone

One core of a busy AMD EPYC with AVX-512, scan and filter only, three runs: `go test ./internal/scan -run '^$' -bench 'Scan$'`

| Million rows/s | A range of times, two output columns | Two conditions, four output columns |
| --- | --- | --- |
| Row store | 2.0 to 3.7 | 2.3 to 3.0 |
| Segments, unchanged | 2,200 to 3,600 | 1,100 to 1,700 |
| 0.1% of the rows in the overlay | 2,300 to 2,600 | 990 to 1,200 |
| 1% | 1,300 to 2,100 | 990 to 1,200 |
| 10% | 860 to 1,700 | 450 to 720 |

A grouping of 3 million rows on 4 stores that share 4 cores of that machine, in one run of `scripts/measure-overlay --data-dir data --rows 3000000`.
The changes are inserts, updates and deletes in equal shares. No step read a row from the row store.

| After | Loading | Changing 0.1% | 1% | 10% | Killing all stores | Moving every region |
| --- | --- | --- | --- | --- | --- | --- |
| The first scan, ms | 7.1 | 6.6 | 16 | 189 | 8.3 | 12 |
| Later scans: ms; CPU ms | 9.1; 13 | 6.5; 12 | 6.3; 12 | 11; 35 | 12; 27 | 14; 18 |

One store with 104 million rows in 6.8 GB of regions, and only 270 MB of memory for segments, sums two thirds of them in 448 to 467 ms from the disk, which it
reads at about 1.3 GB/s, and in 197 to 287 ms from the page cache. These are three runs of `scripts/measure-cold-scans` on an earlier commit and a busy machine.

## Operators

CPU time of stores and gateway together, without scans and network, in three runs on 4 cores of a busy AMD EPYC with AVX-512:
`GOMAXPROCS=4 go test ./internal/exec -run '^$' -bench .`

| Benchmark | Rows | CPU ns per row |
| --- | --- | --- |
| Broadcast join with 5,000 rows, then 20 groups | 20 million | 3.6 to 4.2 |
| 10,000 scattered groups | 20 million | 2.4 to 2.9 |
| 2 million clustered groups, joined with 2 million rows | 40 million | 8.9 to 9.5 |
| 2 million scattered groups | 20 million | 40 to 45 |
| The same with `count(DISTINCT ...)` | 20 million | 90 to 101 |

## Replication

Three nodes in one process, over loopback TCP with fsync, on 6 threads. CPU time is the total of all three replicas; ranges span three runs.

| Measure | Result |
| --- | --- |
| A 200-byte command, 512 clients on 30 regions | 52 to 58 µs of CPU, 0.18 entries, 0.71 messages |
| The same on 3,000 regions | 190 to 191 µs, 0.98 entries, 4.8 to 5.0 messages |
| Barrier and capture over 15,000 idle regions | 2.6 to 3.2 µs of CPU a region, 15 to 18 ms in all |
| Heap of an idle replica, without its state machine | 4.2 KB |

The Raft library alone, without disk and network, takes 23 to 32 µs for a lone entry. So the second row is about 7 times that floor, and batching closes most of the gap.

```sh
GOMAXPROCS=6 go test ./internal/replication -run '^$' -bench 'Propose/.*/clients=512' -benchtime 100000x
GOMAXPROCS=6 go test ./internal/replication -run '^$' -bench IdleRegions -benchtime 40x
```

## Backup, restore and verification

Three runs each, on a shared machine. The source has 6 stores, and the target of the restore 4. The backup goes to a directory on the
same disk. Each cell has the range of the times, and then the median CPU time of all nodes.

```sh
TRANSFERS=200000 scripts/measure-backup
scripts/measure-backup
REGIONS=20000 REGION_SIZE=128KiB scripts/measure-backup
```

| Ledger | 200,000 transfers | 2 million transfers | The same in 20,000 regions |
| --- | --- | --- | --- |
| Rows; their size; the backup's | 621,000; 29 MiB; 15 MiB | 6.2 million; 298 MiB; 156 MiB | The same |
| `backup create` | 0.20 to 0.24 s; 0.9 s | 0.55 to 0.63 s; 7.4 s | 0.68 to 0.83 s; 9.1 s |
| `backup check` | 0.12 to 0.13 s; 0.2 s | 0.29 to 0.37 s; 1.6 s | 0.32 to 0.45 s; 1.6 s |
| `backup restore` | 0.96 to 1.06 s; 6.3 s | 6.0 to 6.4 s; 71 s | 5.7 to 6.7 s; 67 s |
| `verify`, with segments | 0.23 s; 2.5 s | 0.97 to 1.02 s; 25 s | 2.2 to 2.3 s; 42 s |

A restore writes about a million rows a second, as the parallel `COPY` of the same ledger does (5.7 s, in one run).

## Cost of TLS and privilege checks

`scripts/measure-tls insecure` and `secure`, alternately, three times each, on an idle 32-core AMD EPYC with 6 stores and 500,000 transfers.
The secure runs use TLS on every connection, and a role without `SUPERUSER`. CPU time is that of all nodes: the median, then the range.

| Operation | Insecure | Secure | Change of the median |
| --- | --- | --- | --- |
| Transfer, at 10,000/s | 1,123 µs (1,121 to 1,225) | 1,159 µs (1,159 to 1,175) | +3% |
| Its share on the gateway | 213 µs (208 to 214) | 227 µs (223 to 230) | +7% |
| Dashboard query, at 200/s | 6.5 ms (6.5 to 8.0) | 7.2 ms (6.5 to 7.5) | +11% |
| Its share on the gateway | 1.39 ms (1.37 to 1.57) | 1.68 ms (1.48 to 1.69) | +20% |

Only the ranges of the second row do not overlap. The tables are small, so a query's fixed costs weigh more than on a full ledger.
In a profile of `go test ./internal/integration/... -bench 'PipelinedTransfer|PointRead'`, privilege checks take 0.5% of the connection's CPU time.
