# 150,000 regions on one machine

## Problem

The wide profile misses three targets: a scan p99 of 200 ms, a lookup p99 of 10 ms, and 20 KB for an idle replica. [The manual](../docs/performance.md#failover-and-many-regions) has the figures.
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
[First touches of memory](admission.md) are therefore a suspect, and so is the round of garbage collection each minute. This was not traced.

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

## The memory of a replica

15,000 empty replicas make a store 261 MB resident, or 17 KB each, of which 47 MB is the empty process. After 40 scans it is 510 MB, because the collector lets the heap grow to four times its live size and
its ballast. With the ledger it is 133 KB a replica, where a region holds up to 96 KiB of rows. That includes the block cache, the memtables and the column segments, which a store keeps up to its memory limit.
There was no attempt to release memory when a node goes idle, and no heap profile of this state.

## What would help

Fewer Raft entries for a transfer: in a region of its own, a resolution finds no prewrite to travel with. Or machines of their own for the stores.
