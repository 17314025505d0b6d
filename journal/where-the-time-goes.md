# Where the time goes on many machines

The target was a scan p99 of 200 ms and a commit p99 of 250 beside 200,000 transfers/s. **Both are missed.** Latencies are in ms, and every figure is from a single run, without cached results.

## The full load

1,000 machines were not available. The cluster had 471 storage machines with three stores each (453 with two cores, 18 with four), 24 gateways with 8 cores and their load generators, and 150,000 regions, about 72,000 of them in a scan.
`scripts/run-fleet` offered 200,000 transfers and 67 queries a second, and 400 region changes a minute. Both releases had the new load generator, and a patch that logs the time of each store's answer. A sampler read each machine's CPU times every second.

The new code is 0.5.1 without its last fixes, and with `855d676d`, which is reverted, on the stores and in the first run also on the gateways. The last run has the meta nodes' larger heap.
It followed the loss and return of a zone by about eight minutes, had twice the moves, and a ledger that had grown by over 70 million transfers. Those causes were not separated.

**The limit** is a scan p99 of 47 to 101: that of [the same packets and syncs without a database](saturated-machines.md), measured on an earlier cluster. The new code is at 4 to 7 times the upper figure.

| | 0.5.0, 90 s | New, 180 s | New, last run, 180 s |
| --- | --- | --- | --- |
| Transfers without a connection within 10 s | 2% | None | None |
| Scan at the client: p50; p99 | 147; 704 | 118; 421 | 198; 663 |
| Commit | 225; 10,691 | 198; 990 | 263; 2,339 |
| Lookup | 44; 277 | 43; 273 | 66; 397 |
| Completed moves a second | 12 | 19 | 37 |
| **Phases of a scan** | | | |
| A store's answer, over all stores and scans: p50; p90; p99; p99.9 | 12; 28; 68; 156 | 11; 26; 69; 154 | 17; 49; 137; 275 |
| Then the outcomes of its locked rows: p50; p90; p99 | 32; 70; 118 | 27; 66; 114 | 42; 97; 178 |
| The last store of a scan, with its outcomes: p50; p90; p99 | 100; 174; 463 | 82; 148; 296 | 135; 249; 432 |
| Its read barrier: p50; p99 | 7; 142 | 6; 100 | 8; 148 |
| Its operators | 3; 150 | 3; 79 | 8; 162 |
| Its outcomes | 28; 204 | 33; 169 | 48; 280 |
| The whole statement in its gateway | 141; 625 | 115; 415 | 193; 622 |
| **Mean phases of a commit** | | | |
| Tick and credits | 115 | 36 | 39 |
| Prewrite, of which the store's part | 132; 20 | 117; 20 | 168; 28 |
| Timestamp; decision | 9; 43 | 13; 52 | 14; 62 |
| **Time of the median storage machine, %** | | | |
| Computing | 14 | 14 | 18 |
| In the kernel, which includes sending | 13 | 12 | 15 |
| Waiting for the disk | 2 | 2 | 2 |
| Taken by the host: the median machine; the worst | 8; 54 | 6; 54 | 12; 56 |
| Idle, waiting for requests | 61 | 65 | 52 |
| **Time of the gateways, %** | | | |
| Idle | 19 to 55 | 25 to 55 | 12 to 45 |
| Taken by the host | 1 to 60 | 3 to 40 | 2 to 54 |

The shares are over a whole run, because a scan is too short to sample. Three gateways were profiled for 5 s of the first new run. The 30 s of warm-up before it had 158; 391 for scans, and 346; 2,644 for commits.

### Why the last ones are last

The machines mostly wait. Half of the stores answer in 11 ms, and 90% in 26, but a scan needs all 1,413 and then the outcomes of about 4,000 locks from all 24 gateways.

- **Waiting for others.** An outcome is known only when its batch has prewritten on all its stores and decided. So a scan inherits the slowest commit in flight, and that wait exceeds the store's own time at the median.
- **Slower machines.** Hosts took up to half of the time of a few gateways. Every scan and commit passes all gateways as owners, and waits for their wake-ups. In 0.5.0 three such gateways had all of the failures, probably for lack of credits ([K631](bugs/K631.md)).
- **Collections.** The meta leader collected every 14 s, and the p90 of the time before a scan's first request then rose from 74 to 200. It now gets a larger heap; the gain of that was not shown. One gateway collected 8 times in 200 s.
- **More work.** No store was last in more than 5% of the slowest quarter of the first new run's scans. [The scans' tail](scan-tail.md) has what delays a single store.

### Variants without a clear gain

They alternated every 3 s in one run, right after a restart of the gateways and meta nodes. That run had 172; 573 for scans, and 231; 5,849 for commits. None is kept.

| Variant | Scan p50; p90; p97 |
| --- | --- |
| Default | 127; 248; 358 |
| Ask the outcome's region at once if its gateway is slow | 136; 258; 360 |
| The same, and declare a batch late at half the age | 122; 217; 299 |
| 8 Go processors on a gateway; 5 | 156; 300; 376 and 148; 286; 515 |

### Faults and overload

| New code | Committed | Scan | Commit | Target |
| --- | --- | --- | --- | --- |
| 70 s, while a storage machine, a gateway and the meta leader lose power | All but 233,757 | 252; 916 | 1,624; 10,822 | 750; 750: **missed** |
| 110 s, of which a zone is without power for 45 | 162,000/s; 2.53 million failed | 335; 2,521 | 9,200; 12,517 | No failure: **missed** |
| 400,000/s for 30 s | All but 48,313, at 238,000/s with the backlog | 349; 1,239 | 851; 10,535 | Scan 1,000: **missed**; no 58000 was reported |

The reports name the first error of a run, which was always that no connection became free within 10 s. No query failed. The capacity was not measured, so the last row is less than twice it.
The runs with faults had the history workload beside them, which found no violation in 1,718 and 3,631 commits. The first was slow before any fault ([K1264](bugs/K1264.md)), so neither shows the cost of its faults alone.
During the loss of the zone, the meta leader was about 75% busy, 30% of it in the scheduler's `checkRegion`.

Afterwards each load generator read its transfers of both runs with faults back, and none reported a difference. The one that lost power had lost its record of that run. The final comparison of all queries with the model was not run.

## Ninety machines

90 one-core machines and 4 gateways, with 15,000 regions. Each cluster had other hosts.

| Code | Offered/s | Scan | Commit | |
| --- | --- | --- | --- | --- |
| 0.5.0 | 25,000 | 120; 4,547 | 203; 7,029 | 56 errors 58000 |
| 0.5.0, another cluster | 25,000 | 49; 149 | 122; 328 | The hottest range lay on fast machines. |
| The same | 35,000 | 46; 211 | 125; 568 | |
| 0.5.0 | 40,000 | | | 34,700/s committed |
| New, before the last changes of placement and credits | 25,000 | 45; 136 and 47; 166 | 100; 231 and 103; 364 | |
| The same | 40,000 | 81; 258 and 76; 273 | 160; 3,453 and 146; 960 | All committed |
| The same | 60,000 | 180; 492 | 6,804; 13,173 | 30,200/s committed ([K1265](bugs/K1265.md)) |
| The same, with 6 of one gateway's 8 cores taken | 25,000 | 55; 4,309 | 119; 10,314 | The other gateways' clients were not slowed. |
| New, 100 s, with [variants of hedging](scan-tail.md#hedges) in turn | 25,000 | 43; 128 and 43; 130 | 87; 222 and 84; 200 | Targets 120: **missed**; 250: met |

In the first row the median machine was 52% idle, 23% computing and 19% in the kernel. One slow triple held the end of the busiest merchant's range, and was saturated for 48 of 60 s. [Placement now sheds such ends](shedding.md).
In the last row the shares were 56, 24 and 17%. The stores' answers took 8.3; 16; 37; 76 at the p50, p90, p99 and p99.9, and the last store of a scan 37; 67; 124.

The changes were [aligned ticks](aligned-ticks.md), [credits by the store's latency](credits-by-store-latency.md), [the gateway's gate and heap](gateway-queues.md), and those of [the scans' tail](scan-tail.md).
They did not shorten the time of a store's answer at the full load. Their gain is that slow gateways and triples no longer build a backlog.

## What stands in the way

1. **A scan waits for the commits in flight.** A prewrite takes 117 ms, of which the store takes 20. The rest is ticks, owners and the slowest store of a batch. Scans could skip that wait only if a reader could force those commits after its snapshot, which is a change of the protocol.
2. **Gateways on contended hosts are on every path.** The lookup, which reads one store, has a p99 of 273 by itself.
3. **The maximum of 1,413 answers** lies beyond their p99.9 of 154, despite the hedges.
