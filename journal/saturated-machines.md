# Saturated machines in a fleet

All runs used `scripts/run-fleet` without cached results, on virtual machines whose network tunnels use their cores. They are single runs of 27 to 60 s unless stated, and equal runs differ by a factor of three, so only large differences count.
Latencies are p50; p99 in ms. No checked answer was wrong.

## The problem

Release 0.3.0 had met its rows on one machine. On 90 one-core machines it collapsed:

| Offered/s | Committed/s | Scan | Commit |
| --- | --- | --- | --- |
| 12,000 | 11,942 | 95; 866 | 83; 714 |
| 25,000, three runs | 8,601 and 11,504 in two of them, with 58000 in all | 212; 2,146 and 250; 4,731 | 6,607; 21,070 and 8,413; 20,251 |
| 25,000 without churn | 20,566 | 147; 590 | 413; 9,331 |

The median machine was 52% busy at 12,000/s, 17% without writes, and the slowest twice as busy. The stores took 21 cores at 1,000/s and 30 at 12,000/s, so ticks and packets cost more than rows.
A packet costs about 100 µs in the tunnel, which cuts large ones into pieces of 1 KB. A machine without idle time also loses 10 to 20% to its host.

## Steps on 90 machines, at 25,000/s

| Change | Committed/s | Scan | Commit |
| --- | --- | --- | --- |
| Credits end only at a store that answers ([K620](bugs/K620.md)) | 22,835 | 131; 762 | 339; 5,275 |
| With a tick of 50 ms instead of 25; three runs | 21,300 to 24,200 | 85 to 116; 408 to 603 | 132 to 143; 714 to 1,967 |
| With a tick of 25, and requests spaced by twice a store's latency | 23,589 | 117; 623 | 130; 1,638 |
| Leaders leave a machine from 60% busy, tick 25; two runs | 19,954; 22,018 | 225; 10,969 and 201; 991 | 1,976; 7,823 and 1,561; 4,067 |
| From 70%, tick 50; two runs | 21,300; 21,600 | 92; 262 and 99; 433 | 125; 396 and 127; 628 |
| From 60%, by mistake, on another cluster; six runs | 17,600 to 23,600 | p99 463 to 2,791 | p99 834 to 16,105 |
| From 70%, with spacing, compressed Raft batches and [cheaper scans](scan-cost-per-region.md); six runs with ticks of 25 to 50 | 21,000 to 23,100 | p99 229, 275, 287, 790, 861, 1,027 | p99 581 to 7,458 |
| From 72%, only to a machine that stays below that; four runs | 21,000 to 23,900 | p99 447, 971, 1,180, 1,247 | p99 855 to 10,747 |
| The same build without reassignments, tick 40; two runs | 24,200 | p99 230, 539 | p99 2,588, 2,811 |

A rate includes the time until the last load generator has ended, and some started 5 s late.

- **Wrong guess: fragments starve on threads of low priority.** They outrank writes. Samples every 100 ms showed slow scans in episodes of 1 to 3 s without idle time, 7% of all machine time, often on all three partners at once, with twice the system time.
- **Wrong guess: collections and page faults.** Page faults rose by only a quarter in those episodes, and a collection took 26 to 155 ms.
- **Reassignments even out the load:** the machines that gave up a triple went from 70 to 44% busy, and those that took it from 47 to 50%. But 8,000 transfers a minute cost both sides time, and some machines ended with all three triples. The rule became: from 75%, to a machine that stays under 62%, never a third, and not while transfers run.

That rule ran on the fleet, and then in alternating runs of 50 s on 90 machines:

| Reassignment | Committed/s | Scan p99 | Commit p99 |
| --- | --- | --- | --- |
| Off | 23,247; 23,239; 23,629 | 565; 259; 287 | 3,680; 501; 1,100 |
| On | 23,392; 24,267; 23,907 | 592; 334; 434 | 7,585; 510; 714 |

It gained nothing that shows, and may have started the fleet's collapse, so it was removed; `117269b3` has it. [A later version](saturated-triples.md#leaders-leave-saturated-machines) is in the product. The runs without it still returned earlier reassignments. Hot regions still go to the machines with the most idle time, which was not measured alone.

## The busiest merchant

Three merchants and 36,000 transfers/s give the fleet's 20,000 rows a second for one range. Placement put the hot ranges on six 4-core machines by itself.
With credits for 150 ms and a tick of 50 ms, 26,000/s committed although prewrites took 70 ms: a batch may take half of a window, so that grew by a quarter in 150 ms, and anew after each move. With 250 ms, spacing, compressed batches and cheaper scans, 33,400/s committed.

The busiest one-core machines then sent ten snapshots of filled regions in 10 s. Snapshots are now compressed, and limited to 8 MiB/s on one core. That was not measured alone.

## 24 gateways and 270 machines, at 55,000/s

| Tick; wait for a decision | Cores of gateways; stores | Scan | Commit |
| --- | --- | --- | --- |
| 25; 10, two runs | 42; 85 and 40; 86 | 145; 608 and 156; 490 | 126; 724 and 124; 1,916 |
| 25; 25 | 37; 81 | 149; 587 | 135; 1,849 |
| 40; 25 | 33; 76 | 114; 541 | 132; 617 |
| 60; 40 | 30; 68 | 104; 285 | 153; 476 |

So a fleet's tick is now 60 ms, and a decision waits half a tick. One gateway lost 60% of its cores to its host, and had most of the slow scans; owners are still chosen without regard to that.
A second run with 40 ms saturated one triple. It stayed so in the next run, which had the history workload and faults: 661 stores dialed it as relays ([K621](bugs/K621.md)). The history had no violation in 953 commits and 1,283 results.

## The fleet

`scripts/run-fleet` with its defaults, at `117269b3`, without cached results: 972 storage machines with three stores each, of which 18 have four cores and the others one; 24 gateways of 8 cores with the load generators; 150,000 regions,
about 72,000 in a scan; 67 queries a second, and 400 region changes a minute. The machines are virtual, differ in speed by up to two times, and spend about a third of their busy time on network tunnels. **Single runs**, one after another on one cluster.

| Offered transfers/s | Committed/s | Scan p50; p99 | Commit p50; p99 | Range p99 | Lookup p99 |
| --- | --- | --- | --- | --- | --- |
| Target: 200,000 | 200,000 | p99 250 | p99 250 | 80 | 40 |
| 200,000 for 3 minutes: **collapsed** after one ([K622](bugs/K622.md)) | 143,000; 13% failed | 5,660; 48,300; 11% failed | 2,361; 10,403 | 9,003 | 8,642 |
| 150,000 for 100 s | All | 156; 777 | 190; 1,009 | 397 | 316 |
| 120,000 for 65 s, beside the history workload, while a storage machine, a gateway and the meta leader lose power | 86,000; 51,087 failed | 2,555; 25,034; 6 failed | 1,718; 10,305 | 5,443 | 3,579 |
| 100,000 for 40 s, while all stores of a zone lose power | All but one; the rate of one gateway was back after 5 s | 705; 7,012 | 1,106; 5,230 | 1,031 | 640 |

No answer that was checked under load was wrong, and the history workload found no violation in the third run. The exact check of all rows afterwards **did not complete** ([K623](bugs/K623.md)). A peak of 400,000/s was not run.
That commit also moved leaders off busy machines, which this release does not. Without that, 
Creating 150,000 regions and loading 62 million rows took 83 s. The first 25 s of load committed 88,000 of 120,000/s, until the hot accounts were split. Then 160,000/s held for 30 s, with scans of 159; 513.

At 200,000/s, about 190,000/s committed for a minute, and the slowest scan of a second took 160 to 780 ms. The median storage machine was 42% busy, the median gateway 72% and the meta leader 80%. Then [one triple saturated](bugs/K622.md).
One of its machines had been 76% busy, with twice the usual packets, and two of its copysets had other leaders afterwards. So a reassignment may have been the trigger, although two other machines above 75% did not collapse.

Commit `4dbd9b3` had held 200,000/s with a scan p99 of 696 ms, in one run. Its tick followed the latency, which slowed everybody and saturated nobody.

At 150,000/s, 87 of the 121 logged scans over 400 ms spent most of their time outside the slowest store, in gateways and owners, and 27 waited for outcomes. The roofline without a database is a scan p99 of 47 to 101 ms.

What to do next, in order:

1. Bound everything that a slow store receives, not only prewrites, and hold no election or transfer in a triple whose members still answer. Reproduce K622 first, with three stores on a core that is throttled.
2. Keep gateways that forward apart from those with clients, or give busy ones fewer machines. They can report their idle time as stores do.
3. Profile the meta leader ([K623](bugs/K623.md)).

[The load of the meta leader](meta-leader-load.md) has the results of the last two.
