# The routing table and placement

Figures are single runs on a shared 32-core machine, at load averages from 25 to 110.

## The routing table is replicated

The alternative was soft state, which stores report again to each new leader. At 1.5 million regions that is over 100 MB into the leader
during the very second in which it must serve, and every gateway's watch would start over. We did not build it. With descriptors,
leaders, sizes and watch versions all in the Raft log, failover took 0.65, 0.59 and 0.85 s at 15,000, 225,000 and 1.5 million regions.
The cost is a slow restart of a meta node (17 s at 1.5 million), during which the other two serve.

The watch needs no deletions and no history: regions are indexed by the version of their last change, and a newer descriptor evicts
whatever it overlaps. A full load is the same call from version 0.

Reports can be lost, and a replica can miss its own removal. A periodic comparison of all replicas would cost meta work per region.
Instead each heartbeat response carries a sum of hashes of the store's (region, epoch) pairs, and only a lasting difference starts a
comparison. A plain count would miss a stale replica that blocks the snapshot of a missing one.

## Copysets are groups of stores

Fixed triples need two or three moves for any repair. Groups of about 9 to 17 stores bound a store's peers as well, repair with one move,
and survive growth: a group that reaches 18 is divided. Dealing its stores alternately gave groups with 4, 4 and 3 stores a zone,
and a test found a store 32% above the mean. The odd store of each zone now goes to the same half. The test still
failed now and then, because added stores chose their group by machine before zone; they now even out the zones first.

## Balancing must not look at all stores

The first balancer compared each store with the least loaded one of the cluster. Many stores exceed that minimum and still have no
better placement, and each was sampled again after every change. One change with its scheduling (`BenchmarkChange`):

| Stores | Against all stores | Within the changed copyset, and between copyset means |
| --- | --- | --- |
| 36 | 87 µs | 34 µs |
| 450 | 17,000 µs | 480 µs |
| 3,000 | did not finish | 190 µs |

## Tables with increasing keys

Splits create regions where their parent is, so such a table lands on three stores and nearly every replica must move. Loading 1.5
million rows into about 21,000 regions of 16 KiB on 12 stores:

| | Replicas on the fullest store after the load (mean 5,300) | Moves |
| --- | --- | --- |
| Balancer alone | 18,946 | 23,500 after 20 more seconds, and half done |
| The table's last region moves first | 5,681 | 10,100, balanced after 10 more seconds |

The machine was busier in the first run, so compare the counts, not the times. The move only works if the store delays its splits until
100 ms after a membership change: the left part keeps the region's ID, so otherwise the operator goes on with the wrong part.

A parallel load has one growing end for each connection, so we tried moving the rightmost part of every split (commit f1424b4).
It lost. On 16 stores with 6 connections, alternating, at a load average near 90: 197,000 and 126,000 rows/s with 6,300 and 4,700 moves,
against 248,000 and 195,000 rows/s with 4,500 and 2,900 moves. We think that ends which all move at once keep delaying their own splits
and overshoot. So a parallel load still leaves work for the balancer: after 143,000 regions on 30 stores it ran about 25,000 operators
over five minutes. Leaders cost too: a split leaves all parts with one leader, so the balancer transfers about two thirds of them.

Bulk splits use the same idea. `tessel.presplit` scatters 32 regions a store and then splits those in place: 150,000 regions on 30 stores
took 13.5 s and 3,000 moves, and the balancer made 3,200 more. Scattering ran at 550 regions a second on 6 stores, which would be 270 s
for all (extrapolated).

On 270 stores, 15,000 regions then took 13,000 moves, where the seeds needed at most 6,000. The balancer ran meanwhile, and took the stores
that had already split their seeds for overloaded. It now pauses during a bulk split: 1,350 regions on 90 simulated stores took 240 moves
instead of 470. Seeds are also limited to 4,096, but at least one a store. Fewer would put long key ranges on few stores.

## Heartbeats

With 3,000 simulated stores, 1,400 to 1,900 of them were suspected at once. Each suspicion woke 3,000 watchers of the node directory,
which delayed more heartbeats. Watchers now pause for 0.2 ms per store between calls. After that, 306 were suspected while all 3,000
joined at once from one process, and none at failover.

Heartbeats are Raft commands, because the disk counter must be durable. They wait up to 100 ms for each other, in batches of at most 32.
The idle meta group used 0.16 to 0.19 cores for 16 nodes before, and 0.135 for 34 nodes after (not the same cluster).

Wrong guess: half of the idle CPU in the fleet benchmark was not meta's, but the crashable in-memory file system, which copies a whole
file at each sync.

## Grouping a scan by store

Cutting 30,000 of 150,000 regions and grouping them by store took 6.1 ms and 7.0 MB. Choosing each leader once and doubling the span
slices together brought that to 4.0 ms and 3.5 MB; we did not measure them apart.

## Two timeouts in a row

With a store cut off, the failover test took 1.7 to 1.9 s in 2 of 140 runs, on virtual time. The gateway gave up on the store after
0.9 s and read from another, which met a lock and then waited its own 0.9 s for the same store's outcome record. A store's router now
shortens its ping to 100 ms for a peer that Raft's failure detector suspects. Stores in different copysets are not peers, and still add
the two waits. Afterwards the longest gap in 300 runs was under 1.4 s.
