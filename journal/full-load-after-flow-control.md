# The full load after the changes of flow control

Release 0.5.2 changed credits, catch-up, leadership and placement, and ran at 60,000 transfers/s at most. One machine cannot carry the full load, so two questions need many:

1. Do all of 200,000 transfers/s still commit, and with which tails?
2. Does every query equal the model afterwards? That comparison has never run at this size.

The smallest cluster that has carried this load is [that of 0.5.1](where-the-time-goes.md), so it is used again.

## Result

Release 0.5.2 (`3803ea6d`), unpatched, with `scripts/run-fleet` and `STORE_MEMORY=2200MiB`, without cached results: 471 storage machines, 24 gateways, 150,000 regions, and 400 forced region changes a minute.
A warm-up of 30 s preceded **one run** of 180 s. Latencies are in ms. **Both targets are missed:** a scan p99 of 200, and a commit p99 of 250. The hardware's limit is a scan p99 of 47 to 101.

| | Warm-up | The run | 0.5.1, on another cluster |
| --- | --- | --- | --- |
| Transfers; those that failed | 6,001,594; none | 36,003,771; none | 36,004,935; none |
| Scan p50; p99 | 73; 186 | 78; 296 | 118; 421 |
| Commit | 181; 3,381 | 154; 5,562 | 198; 990 |
| Lookup | 24; 106 | 21; 200 | 43; 273 |
| Mean phases of a commit: tick and credits; prewrite; timestamp; decision | | 35; 84; 5; 33 | 36; 117; 13; 52 |
| The median storage machine, %: computing; kernel; disk; taken by the host; idle | | 14; 11; 1; 2; 71 | 14; 12; 2; 6; 65 |
| The gateways, %: idle; taken by the host | | 15 to 57; 1 to 52 | 25 to 55; 3 to 40 |

The hosts of this cluster were calmer, so the lower medians are no gain of the code. No release ran beside it on the same machines.

Afterwards `tessel workload ledger verify` read all 42 million new transfers in one snapshot, and compared 22 answers with the model, in 124 s. Nothing differed, and neither did the 14,177 answers that were checked under load.

## Why the last ones were last

**One gateway.** Its host took 52% of its time, and each load generator is tied to the gateway on its machine. So a 24th of the requests queued there, which decides both p99.

| Gateways | Scan p50 | Scan p99, of about 70 scans each | Commit p50 | Commit p99 |
| --- | --- | --- | --- | --- |
| The other 23 | 69 to 88 | 140 to 324; above 200 on six | 128 to 189 | 285 to 474 |
| That one | 147 | 522 | 1,128 | 9,372 |

Even the other 23 miss the commit's target. In the 376 scans above 100 ms that the gateways logged, the last store took a median of 92, of which it waited 62 for the outcomes of commits in flight, 3 for its read barrier, and ran for 2.
No store was last in more than two of the slowest quarter. [What stands in the way](where-the-time-goes.md#what-stands-in-the-way) is unchanged.

## Release 0.5.3

It changes credits after a timeout, elections beside slow disks, and the batches of a scan's overlay. Slow syncs and stolen time are common on these machines, and one machine cannot show them at this load. So the same two questions are asked of it, on the same layout.

The build was `d58b6b2b`, on a new cluster of that layout, with 150,000 regions, about 72,000 in a scan, and 67 queries a second. A warm-up of 25 s preceded **three runs** of 70 s at 200,000 transfers/s, on one growing ledger.
A few load generators began up to 6 s late, so the ends of a run had less than the full rate. A run has 635 scans. **Both targets are missed in each.**

| | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Transfers; those that failed | 14,002,843; none | 14,003,077; none | 14,003,219; none |
| Scan p50; p99 | 104; 337 | 114; 403 | 110; 397 |
| Commit | 171; 967 | 181; 1,011 | 177; 718 |
| Lookup | 29; 248 | 36; 246 | 32; 228 |
| Mean phases of a commit: tick and credits; prewrite; timestamp; decision | 35; 101; 6; 39 | 35; 108; 7; 42 | 35; 105; 6; 40 |
| Commit p99 of the best gateway; of the worst | 327; 1,871 | 310; 1,462 | 366; 1,202 |
| The gateways' time that their hosts took, %: median; highest | 8; 60 | 11; 60 | 8; 59 |
| The logged scans above 100 ms, medians: the last store; its wait for outcomes; its barrier; its run | 94; 59; 3; 2 | 93; 63; 3; 2 | 98; 67; 3; 2 |

The medians lie between those of the two earlier clusters. No other release ran on these machines, so the table shows no gain or cost. The storage machines' times were not collected.
The scans still wait for the outcomes of commits in flight, which take 180 ms, and for the gateways whose hosts take their cores.

`tessel workload ledger verify` then read all 47 million new transfers in one snapshot, and compared 22 answers with the model, in 196 s. Nothing differed, and neither did the 15,876 answers that were checked under load.

**The first load of the ledger failed** at 99%: one `COPY` got 58000, on a gateway whose host took up to 70% of its time, although the three stores of that region were idle ([K1475](bugs/K1475.md)). The second, on emptied nodes, took 45 s.
