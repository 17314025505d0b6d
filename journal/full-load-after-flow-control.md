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
