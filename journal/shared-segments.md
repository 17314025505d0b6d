# Small regions share a segment

## Problem

With 150,000 regions, a region has 280 to 550 rows, and a scan spent more on finding and opening them than on reading them. The profiles below are of 3 stores with 15,000 replicas each,
at 200 transfers and 8 scans a second, on 4 cores of a very busy machine. A scan of a fact table covers 7,200 regions. Each column is one run.

| CPU time of the stores for a region, µs | A segment each | Shared |
| --- | --- | --- |
| Opening the segment and its overlay | 3.3 | 0.4 |
| Filtering and aggregating its rows | 2.7 | 0.9 |
| Finding the segment | 1.3 | 0.4 |
| Replicas, barrier and view | 2.5 | 1.6 |
| All, with the rest of the request | 10.5 | 3.6 |

Nearly all of the first column is cache misses, which [prefetching did not remove](wide-profile.md#b-more-prefetching-removed). On 90 one-core machines, 22% of a fragment's time also went to overlays.
Maintenance indexes one after 32 versions, which a tiny segment rarely reaches, so the readers did it.

## Options

| Option | |
| --- | --- |
| A cached list of each table's replicas, views and segments, with a mark for the changed ones | It removes at most the last two rows, and needs an invalidation for each of three layers. Not built. |
| One segment for all of a store's leaders, with holes | Each leader change would rebuild it. Not built. |
| One segment for adjacent regions | Chosen. Segments were already independent of regions, since a split leaves them whole. |

The choice depends on placement, which spreads a presplit table in runs of about 75 regions with the same stores and leader. Where neighbors are on other stores, nothing changes.
Where they are on this store with other leaders, each morsel searches its bounds and filters the overlay, at about the old cost.

- **A chain has up to 4 MiB,** so large regions still build in parallel, and its overlay stays small enough for a read of one region.
- **A region that leaves splits its segment.** It used to keep one side, and the other would have been up to 2 MiB of row store for the next scans.
- **Views stay one for each region.** Only morsels are joined, so epochs, rejections and locks are as before.

## The first measurement was worse

It showed 13 µs a region, with a morsel for each although the leaders formed 173 runs. On the busy machine stores were often late with a ping, so reads avoided them,
and the substitute was chosen by the region's ID. That alternates between the two followers: every span was one region, with its own search in the store's index, and its own probe of the leader.
So an overload made scans more expensive, which fits [the run with a p99 of 2.8 s](wide-profile.md#with-batches-at-10000-transfers-a-second), though that run was not repeated with a profile.
Consecutive regions with the same replicas now follow the first one's choice. That also spares the gateway a map look-up for each region.

## Imported regions shared no morsel

That overload had a second cause. Views with an entry of a staging were never joined, and a region keeps the entry of its import for the whole retention.
So in every measurement after a load, each region was a morsel, with two searches in the shared segment and a pass over its whole overlay. That was half of the query threads' time on 3 stores with 15,000 replicas.
A log line showed it: 2,503 views in 1,844 spans made 2,502 morsels. The test of the join had written its rows with ordinary commits. A committed import now prevents no join.

Three alternating runs on 32 cores, with 150,000 regions on 30 stores, 4 million transfers and 10,000 more a second for 12 s, without cached results. The later commit has all changes of the release until then. In ms:

| | Scan p50 | Scan p99 | Lookup p99 | CPU time for each transfer, with the queries |
| --- | --- | --- | --- | --- |
| `c6750bfe` | 210, 92, 155 | 840, 291, 728 | 226, 142, 119 | 2.6, 2.5, 2.6 |
| `900dc1a0` | 59, 56, 74 | 197, 424, 206 | 80, 128, 265 | 2.5, 2.5, 2.6 |

The target of 120 is still missed. The nodes take 25 of the 32 cores. On the three stores, fragments took a fifth of the CPU time afterwards, and half of that was the visits to each replica that the next section describes.

## What remains

Two thirds of the bookkeeping are one visit each to the replica for the barrier, for its view lock and for its lock table. A store-wide mark of the changed regions could skip them, for an estimated quarter of a scan's CPU time.
In the same runs the stores' other work took eight times as much as the scans, so it was left.

One run of the whole layout, 150,000 regions on 30 stores and 32 cores, still collapsed at 10,000 offered transfers/s: 7,704 committed, at 3.2 ms of CPU time each with the scans, and a scan p50; p99 of 515; 3,295 ms.
The cores waited 228 s for their host during its 163 s. It had no profile and no run of the old code beside it, so it shows neither a gain nor a loss, and the substitutes were not the only cause of that overload.
