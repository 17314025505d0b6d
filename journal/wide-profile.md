# 150,000 regions on one machine

## Problem

The wide profile misses three targets: a scan p99 of 200 ms, a lookup p99 of 10 ms, and 20 KB for an idle replica. [The record of 0.1.0](figures-of-0.1.0.md#failover-and-many-regions) has the figures.
All runs here used 30 stores on a 32-vCPU guest. The full load is 5,000 transfers and 67 queries a second.

## Roofline

A barrier and a view cost 3 µs a region, and a core filters 2,000 million rows a second. So 40 million rows in 30,000 regions need 110 ms of CPU time, or 3.5 ms of 32 cores.
In regions of 400 rows a core reads only 150 million a second. Scans alone took 0.42 s of the stores' CPU time each with 72,000 regions a table, and 29 ms at the median.
A lookup is four round trips, [1.4 ms](admission.md) in all. The heap of an idle replica is 4.2 KB, without its state machine.

## Where the time goes

Runs of 12 to 20 s on one cluster with 30,000 regions a table, before attempt C. Other jobs ran at the lowest priority. Each cell is p50; p99 in ms.

| Load | Lookups | Scans | Commits | Cores of the stores |
| --- | --- | --- | --- | --- |
| Queries only | 3.2; 9.8 | 19; 93 | | 4.8 |
| Transfers and lookups | 4.5; 16 | | 22; 52 | 20.8 |
| The full load, with churn and without | 6.8; 33 and 5.8; 23 | 59; 148 and 49; 128 | 34; 96 and 28; 79 | 22.3 and 21.7 |

**The top cost is the transfers, not the regions of a scan.** One takes 4.2 ms of the stores' CPU time, against about 1 ms with large regions. A group's rows are nearly all in different
regions, so a transfer makes 7.9 Raft entries. The machine switched threads 430,000 times a second, and under the full load a thread that woke waited 0.65 ms for a core on average. A lookup needs many wake-ups in sequence.

A store's profile under the full load, with 72,000 regions a table:

| Part | Share |
| --- | --- |
| Raft workers; of that, applying; of that, memtable insertions | 33%; 21%; 10% |
| Query threads | 17% |
| Barriers, views and morsels of fragments | 7% |
| Checks of prewrites | 8% |
| System calls, which are also within the other rows | 12% |
| Go's scheduler; its garbage collector | 5%; 3% |

Of a store's time with scans alone, 27% opens segments and reads their overlays, 23% processes their rows, and 20% takes views and finds segments. Grouping regions by store takes the gateway about 2.4 ms a scan.

The final runs of 120 s have a much longer tail than those of 40 s that followed them, despite ten times the churn in the latter. They began just after a restart, and the stores' memory grows from about 30 to 55 GiB.
[The peaks](#the-peaks) traces that to first touches of memory and to the rounds of MVCC garbage collection.

## Attempts

[Earlier ones](scan-cost-per-region.md) cut the gateway's cost, [the barrier's](barrier-without-leader.md), and tried [priorities](admission.md). A and B alternated on an idle machine with 72,000 regions a table, with a restart before each run.

### A. Huge pages for the Go heap: kept

| | `b59d4ed` | `db8ed42` |
| --- | --- | --- |
| Scans alone: stores' CPU time a scan, ms | 647, 709, 664 | 688, 588, 596 |
| Full load for 20 s: cores of the stores | 22.7, 23.0, 23.7 | 22.7, 22.3, 22.7 |
| Scan p50; p99, ms | 114, 154, 147; 369, 432, 647 | 140, 97, 107; 590, 283, 281 |
| Lookup p99, ms | 80, 103, 101 | 159, 67, 80 |
| Memory of the stores, GiB | 40.8, 44.3, 46.0 | 46.6, 46.0, 46.7 |
| Resident MB of a store with 15,000 empty replicas, nine stores | 257 to 273 | 260 to 265, and one 325 |

The median CPU time of a scan fell by a tenth, not by the third that the commit's message claims, and the ranges overlap.

It also brought a bug. Go gives no advice for huge pages, so the node allocates the heap's whole range once and never touches it. But Go clears a whole allocation if its *first* page has been used before.
One gateway restart of six took 6 s, which would fit clearing 8 GiB. In 600 starts of a small gateway, the range became resident 5 times, and the older ballast 51 times. Now 16 MiB of padding
precede both, and no collection runs between them: 0 of 600. The first regression test passed without the padding, because the collector's own stacks had landed behind the pages that it freed.

### B. More prefetching: removed

`f8bf916` prefetched a Raft worker's next replica, and the keys of a scan's next segments. `523db0b` removed it.

| Cores of the stores | Without | With |
| --- | --- | --- |
| 19 scans a second | 9.5, 9.2, 9.6 | 9.8, 9.6, 10.1 |
| Full load for 15 s | 21.0, 21.4, 21.9 | 21.2, 22.0, 22.7 |

Scan p50 was 97 to 101 ms without it, and 100 to 105 with it.

### C. One commit group at a time: kept

A group started every 5 ms and had 22 members, so each store got four rows, for about as many pairs of followers. Here a group waited for the end of the running ones, up to a limit. The variants alternated on one cluster with
30,000 regions a table, for 11 s each under the full load without churn. Other jobs ran at the lowest priority.

| Limit | Cores of the stores | Lookup p99, ms | Scan p50; p99, ms | Commit p50, ms |
| --- | --- | --- | --- | --- |
| As before | 22.4, 23.3, 21.0 | 46, 56, 81 | 78, 66, 65; 342, 152, 208 | 45, 41, 46 |
| 12 ms | 20.0, 19.4, 20.3 | 241, 20, 88 | 57, 41, 59; 488, 118, 177 | 36, 29, 43 |
| 25 ms | 18.4, 17.9, 18.3 | 23, 32, 31 | 38, 42, 56; 112, 199, 160 | 35, 42, 47 |

`6446970` has the limit of 25 ms. It applies only while a group reaches more than 16 stores of at most 64, and fewer than 256 commits wait: on a small cluster the rows share messages anyway, and on a large one
they would not share them even then. Those bounds are reasoned, and the final form had no alternating comparison of its own. Its runs with churn and 72,000 regions a table still used 21 to 22 cores.

## The peaks

Each second, a script read every node's metrics, CPU time, page faults and I/O, and joined them with the workload's time series. Other jobs kept up to 25 cores busy throughout, so single latencies are noisy.
The clusters had no TLS, and a retention of 4 minutes, which keeps the round at once a minute. Each run began 10 s after a restart.

One run of 135 s on 30 stores with 62,500 regions overloaded the shared machine: 16,357 transfers timed out waiting for a connection. It still showed the first round of GC, which read 3 GB in four seconds, raised the page faults
from 14,000 to 464,000 a second and cut the Raft entries from 31,000 to 9,000 a second. The other runs use **a fifth of that layout**: 6 stores, 12,500 regions, 1,000 transfers and 67 queries a second, 80 changes a minute.

One run of 420 s at `45d6f9c`. Each cell is the median, over those seconds, of the slowest request in ms.

| Seconds | Count | Lookup | Scan | Commit |
| --- | --- | --- | --- | --- |
| The first 18, in which the stores grew from 3 to 7 GiB | 17 | 42 | 130 | 139 |
| Later, with none of the following | 148 | 15 | 49 | 50 |
| A Go collection on a store | 43 | 15 | 57 | 58 |
| A Go collection on the gateway | 25 | 19 | 60 | 55 |
| A heavy query | 124 | 15 | 50 | 52 |
| Over 40 MB read, mostly by compactions | 25 | 14 | 54 | 56 |
| Processes other than the stores use 12 to 16 cores; over 23, as in the first 18 s | 64; 66 | 12; 20 | 40; 63 | 41; 69 |

Compactions and heavy queries were wrong guesses. The gateway's Go collection fell in three of the six worst later seconds, though in only 6% of all; that lead was not followed.

### D. Spreading the rounds of GC: kept

Meta sends a round to all stores at once, and each scanned and deleted four regions at a time at full speed. The first round after a restart scans every region. Since `e7e0434`, a store answers after its lock check,
and deletes in the background at a rate that starts at 1% of a core and grows exponentially.

Rejected on paper: a fixed rate can fall behind the writes. Pausing inside the request would make meta ping every store ten times a second, and one unavailable region would cancel the work of all others after 15 s.
Storing each region's garbage timestamps would save the scan after a restart, but needs a change of the replicated state.

Each run started from the same copy of the data, alternately. "Worst second" is the highest per-second p50 in the nine seconds around the start of the first round.

| | `45d6f9c` | Spread |
| --- | --- | --- |
| **A fifth of the wide layout**, 150 s, 540,000 records in the first round | | |
| Most records deleted in a second, thousands | 510, 328, 369 | 23, 29, 28 |
| Most page faults in a second, thousands | 129, 114, 73 | 12, 11, 11 |
| Worst second: scans; commits, ms | 74, 103, 147; 58, 86, 184 | 55, 123, 45; 37, 59, 21 |
| Whole run: scan p99; lookup p99, ms | 176, 156, 251; 41, 32, 58 | 164, 203, 147; 42, 57, 36 |
| **Dense**, 3 stores, 2,500 transfers a second, 110 s, 1.25 million records | | |
| Most records deleted in a second, thousands | 357, 498, 431 | 50, 40, 55 |
| Worst second: scans; commits, ms | 150, 96, 69; 573, 264, 180 | 55, 56, 18; 154, 79, 20 |
| Whole run: scan p99; commit p99, ms | 194, 136, 137; 532, 211, 241 | 83, 151, 45; 155, 197, 50 |

The burst is gone, and with it the dense profile's peak. The 154 ms coincided with a sync of 3 GB by another experiment. The second spread dense run reached 138 ms later in its pass, with 26 cores taken by others.
**The p99 of the small wide layout did not change measurably.** A steady round there deletes only 160,000 records.

### E. Page faults ahead of the heap: kept

The first touch of a huge page takes 6.4 to 7.3 ms on this guest at the median, or 3.2 s a GiB. The same 2 MiB in small pages took 0.8 ms. Probably the host takes back the guest's large free blocks; the kernel counted no compaction stall.
So attempt A made every 2 MiB of heap growth block some request for 7 ms, and a store grows by 700 MB in its first 18 s of load. That is 15% of a 120 s run, and none of the 40 s run after it.

Since `e601f13`, a goroutine touches the pages ahead of a growing heap, on amd64. Runs of 15 s, alternately, in ms:

| Variant | Scan p99 without | Scan p99 with |
| --- | --- | --- |
| `MADV_POPULATE_WRITE`, which holds the mmap lock | 330, 447, 173 | 225, 426, 94 |
| An atomic `OR 0` in assembly | 330, 447, 173, 169, 82, 54 | 211, 156, 83, 86, 71, 93 |
| That, for at most a sixteenth of the heap | 68, 74, 74, 90, 57 | 85, 78, 38, 208, 44 |
| That, and yielding after each page (kept) | 77, 48, 106, 85, 81, 94 | 55, 39, 64, 58, 47, 55 |

Without the yield, the median gained but there were new peaks, in seconds with a Go collection. The loop spent nearly all its time in assembly, which Go cannot preempt, so a stop-the-world pause could wait for 32 faults.

| The kept variant | Without | With |
| --- | --- | --- |
| Scan p50 | 26, 14, 37, 33, 39, 31 | 29, 12, 19, 28, 29, 28 |
| Range p99 | 34, 27, 58, 47, 47, 40 | 31, 13, 24, 20, 27, 26 |
| Lookup p99 | 14, 8, 16, 16, 16, 16 | 18, 7, 12, 11, 18, 14 |
| Commit p99 | 80, 23, 56, 63, 37, 44 | 53, 17, 32, 32, 55, 32 |
| Resident MB of three stores, 20 s after creating 15,000 empty regions | 349 to 354 | 359 to 368 |
| CPU seconds of those seven idle nodes in 120 s | 17.2 | 17.2 |

D, E and F together, in runs of 60 s that include the first round, changed the scan p99 from 71, 52 and 36 ms to 39, 48 and 21, and the lookup p99 from 13, 11 and 7 ms to 10, 13 and 4.
In their first 15 s the whole machine used 22, 26 and 14 cores before, and 17, 26 and 12 after, which favors the new code. **The layout of 30 stores was not run again**, because the machine was never idle.

## The memory of a replica

A tenth of the second layout: 3 stores with 15,038 replicas each and a limit of 2.36 GB, loaded, scanned, and then under 500 transfers and 30 queries a second for a minute.

### Roofline

A replica needs its descriptor, its Raft state and three progress records: about 0.5 KB if packed (an estimate), and 5.4 KB in today's structures. Its 400 rows take 10 KB as column data.
So **20 KB is out of reach while the columns are in memory**, unless the block cache, the memtables and all of Go's headroom fit in 5 KB a replica. Those follow the memory limit, not the number of replicas.

### Profile

One store before F. The first four rows are from a heap profile at the end, and the others from Go's statistics and the resident size.

| KB a replica | Idle for 20 s | Idle for 8 minutes | Bounded by |
| --- | --- | --- | --- |
| Raft, descriptors, lock tables, and the rest of the live heap | 5.4 | 5.4 | The replicas |
| Hashes of recent writes | 10.1 | 10.1 | The replicas |
| Descriptions and overlays of segments | 4.4 | 4.4 | The replicas of scanned tables |
| Column data | 10.1 | 10.1 | 35% of the memory limit |
| Outside Go: block cache, memtables, program | 35 | 35 | 25% of the memory limit |
| Go's garbage, free pages, fragmentation and metadata | 80 | 27 | Three times the live heap and the ballast |
| Resident | 145 | 92 | |

### Attempts

Each variant had a cluster of its own, and includes those above it. Cells list the three stores. The queries followed 8 idle minutes, once each, on the busy machine.

| | Resident MB after 20 s | After 90 s | After 8 minutes | KB a replica then | First scan, ms | Scan p99 of the next 10 s, ms |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 2,180, 2,230, 2,183 | The same | 1,421, 1,532, 1,389 | 92 to 102 | 35 | 138 |
| F. Free the write hashes | 2,053, 2,190, 2,080 | The same | 1,224, 1,231, 1,236 | 82 | 31 | 205 |
| G. Release Go's heap after an idle minute | 2,030, 2,070, 2,037 | 1,079, 1,140, 1,132 | 1,102, 1,162, 1,153 | 73 to 77 | 26 | 106 |
| H. Empty the block cache too | 2,076, 2,076, 2,053 | 787, 826, 803 | 811, 849, 827 | 54 to 56 | 42 | 332 |
| I. Evict the columns too | 2,070, 2,098, 2,034 | 606, 637, 625 | 634, 664, 653 | 42 to 44 | 86 | 384 |

**F is kept** (`444b620`). After a load, each replica held a hash of every row. A region without locks now keeps one for each 4 KiB of its size, and at least 32, so regions from 16 MiB on are unchanged.
The hashes fell from 152 to 2 MB, and the live heap without column data from 20 to 8.4 KB a replica. The stores used 2.4 cores under load with it, and 2.7 without, in single runs.

**G, H and I are removed** (`8449afa`, removed by `3436cb4`). Go releases most of what G does within five minutes, and each released GiB costs 3.2 s of page faults when load returns.
H and I slow the next queries, and still leave twice the target, of which 14 KB is fragmentation of Go's heap.

## What would help

Fewer Raft entries for a transfer: in a region of its own, a resolution finds no prewrite to travel with. Or machines of their own for the stores.
For memory: column data outside Go's heap, where it would not count four times towards the heap's goal.

## With batches, at 10,000 transfers a second

One run of 24 s at `80b8a799`, with 72,000 regions a table, committed 9,294 transfers a second with a scan p50 of 272 ms and a p99 of 2.8 s. The host took about two of the 32 cores.
The machine was saturated, at 2.9 ms of CPU time for each transfer. Raft workers had 32% of the stores' time, query threads 16%, and barriers, views and morsels 8%. So the cost of a scan's regions is
still not the limit, and it was left unchanged. Whether hedges add to such an overload was not measured.
