# Retrying and ordering fragments by key range

## Problem

A scan must deliver each key exactly once while regions split, merge and move under it, stream with backpressure, and keep
key order for `ORDER BY` on the primary key. It must cost messages per store, not per region.

## Decisions

**Requests carry key ranges and no epochs.** A store intersects the ranges with its own replicas, and checks each replica's
epoch between the barrier and the view. The alternative, sending the gateway's epochs, rejects a request after every split
although the store still holds both halves. It adds no safety: only the replica's own descriptor is authoritative. Not measured;
the alternative was not built.

**Pages, not streams.** A store answers with one page (about 4 MiB of output) and the ranges that it covers, and keeps no state.
Backpressure, cancellation and failover then need no protocol of their own: the gateway asks for the next page when the last one
is consumed, from any replica. The cost is that each page takes its views again and re-sends the plan, and a store idles for one
round trip between pages. Aggregates return one page, so the dashboard scans do not pay it.

**The pending set is a B-tree of spans.** The first draft subtracted each response from a sorted slice, which is
(stores x spans) work: 450 x 30,000 steps for the largest scan. The tree costs one logarithmic step per covered span. Delivery
of a page fails if any of its keys is not pending, and the query fails if any key is pending at the end. Unordered scans have since
replaced the tree by a checksum; see [scan-cost-per-region.md](scan-cost-per-region.md).

**Order comes from a gate, not from a merge of rows.** Ranges are disjoint, so a page waits until no earlier key is pending.
A store's ranges are cut into runs wherever another store's keys lie between them. Windows of 1, 4, 16, ... regions keep a
`LIMIT 50` to one request and let a long scan use all stores. The weakness: an ordered scan over many tiny regions sends a request
per region, because neighbors are rarely on one store.

## Wrong guesses

- The first version called the consumer from each store's goroutine under a semaphore. The operators run nested reads inside
  that callback and need it on the calling goroutine, so pages now cross an unbuffered channel.
- A store that is shutting down cancels its handlers. Reporting that as a query error would fail queries that another replica can
  serve, so a canceled handler rejects its ranges.
