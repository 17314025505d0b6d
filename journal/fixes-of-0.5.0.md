# The fixes of lost data in 0.5.0: checks, cost and leads

Models did the testing. No tester had written the code that it tested. The test machine's load average was 100 to 240, so its times prove nothing.

## The build cache

The first submission of 0.5.0 failed before any test, because the linter could not open a file of the machine's Go build cache, from which single files had been deleted to save space.
`.ci/run` now starts with empty caches of its own, so no test result is a cached one either. Checking and repairing the shared cache was the other option; it would still have depended on the machine.

0.5.0 keeps three additions that users see. The cluster version and its two columns of `tessel.nodes` are part of the formats. PostgreSQL's tuning statements are accepted because the migration guide needs them.
A few metrics and log fields were left in too.

## Before the fixes

Three testers took the core, the clients and the operator's tools. They found 17 bugs or groups of bugs, which are in the [index](bugs/README.md).
The history checker ran 14 times, with 201,392 commits, 132 rounds of faults and up to 21 stores.

| Promise | Requests checked | Violations |
| --- | --- | --- |
| P1, P4: results equal the model | 486,498 | 575 in one run, after two `DELETE`s had skipped a part of the rows that a large transaction had inserted again. The first 50 and the final state were traced to that. |
| The way of execution changes no answer | 8,087 | 0 |
| P2: fresh statements; commit order | 131,152; 106,218 | 0 |
| P3, P5: acknowledged commits are stored; failed ones are absent | 106,178; 13,481 | 0 |
| P3: a read after a lost connection; after 40003 | 672; 2 | 0; 2 (K1003) |
| P5: locks end within 5 s | 697 | 0 |
| P6: results around disk faults | 48,375 | 0 |
| No lost update; locked rows | 31,413; 4,648 | 0 |
| The feed's changes; restored tables | 74,589; 96 | 54 in the same run as above; 0 |
| No wait of 10 s beyond a fault | 359,077 | 315, nearly all in queues for row locks; 11 look like K1049 |

## After the fixes

Four more testers read the fixes and aimed at them. Most fixes held, but the testers found regressions in those of L1, L4, K1010, K1012, K1028, K1034, K1122 and K1170, and variants that those of K1012, K1028 and L13 had missed.
Each is in the index. Their fixes have had no tester, and the history checker has not run on the fixed code.

## Cost

One idle machine of 32 cores, three alternating runs of `scripts/compare-releases payments` and `small`, each release with its own load generator. No answer was wrong.
The figures are for all of 0.5.0, before the fixes of those regressions, and not for any fix alone.

| | 0.4.0 | 0.5.0 |
| --- | --- | --- |
| Pipelined payments a second | 28,205; 32,890; 36,718 | 27,032; 29,521; 32,006 |
| Payments with `FOR UPDATE` a second | 13,939; 15,361; 18,993 | 16,264; 17,847; 17,956 |
| At 10,000 transfers/s: commit p50, ms | 10.3; 9.4; 9.0 | 9.6; 8.5; 8.4 |
| Commit p99, ms | 52; 24; 29 | 133; 454; 17 ([K1171](bugs/K1171.md)) |
| Scan p99, ms | 30; 24; 17 | 19; 27; 14 |
| CPU for a transfer, µs | 1,535; 1,532; 1,515 | 1,524; 1,471; 1,343 |

Pipelined payments are 4% to 13% slower in each pair. Before the fixes 0.5.0 had 30,100 to 31,100 on another day, so that is probably not their cost.

## Leads without a case

Wrong answers or lost data, by reading. All have been examined since:

| Lead | Result |
| --- | --- |
| `verify --repair` of the catalog's region marks no table | Reproduced and fixed: [K1312](bugs/K1312.md) |
| A new label takes the rows of a lost one | Reproduced and fixed: [K1313](bugs/K1313.md) |
| A read after 40003 is not final if meta returns with lagging clocks | The low timestamp was reproduced, and is fixed: [K1315](bugs/K1315.md) |
| A delayed staged prewrite adds an entry that wins a merge | Ruled out while the index build keeps its hold: [K1104](bugs/K1104.md) |
| A subscription misses two exchanged column names | Reproduced and fixed: [K1311](bugs/K1311.md) |
| A restored partition policy drops restored partitions | Reproduced and fixed: [K1314](bugs/K1314.md) |

Of the leads below, two could give a wrong result. The skipped `nextval` is fixed in [K1114](bugs/K1114.md). A second reading of the four users of `syncutil.Recycler` found no use after a reuse,
and every test on real processes runs that path. [The generators](generators-for-lost-data.md) have been checked against four of the bugs.

Hangs, memory and speed:

- `storage/backlog.go`, `store/resolver.go`, `mvcc/resolution_claims.go` and `changefeed/stream.go` measure durations on the wall clock, so a step back freezes them.
- With 500 writers on 300 skewed rows, commits fell from 540 to 20 a second and stayed low. It was not repeated on idle cores.
- Old catalogs that open transactions hold are not bounded. `ALTER TABLE ... ADD` on 3,000 partitions took 80 s under load.
- A gateway whose mount hangs keeps the continuous backup. Each index build on a subscribed table restarts a large source transaction.
- A decommission cannot end the wait for a zone that is wholly down, although the manual says so. `verify --repair` may wait for a replica that placement has no space for.
- A new index together with a `COMMENT` on it is no longer built online. `DISCARD TEMP` fails in a read-only transaction. A `nextval` subquery is skipped if `OFFSET` discards all rows.
- Recording the reads of partitions (K1012) may cost 13% to 24% of a gateway's CPU time on partitioned tables; the ranges overlapped under load.
- Against 0.4.0, in one pair of runs each, a store's repair on saturated cores moved 19 MB/s instead of 33, and an index build took 52 s instead of 40.
- Back-to-back migrations starve a partition policy silently. The console once counted 4 locks for 3 rows. Seed 100167 of `TestFailover` once waited 2.14 s.

Tests:

- `syncutil.Recycler` reuses nothing under the tag `invariants`, so those tests miss the production path.
- The interleavings with reused keys excuse every 40001 after a change of a primary key. K1009, K1010 and L8 have no mutation.
- No second cluster version exists, so no rolling upgrade has run on real processes.
