# Scans of thousands of stores

The coordinators are now [the stores' owners](fleet-runs.md#where-a-scans-time-went).

## Problem

On 90 one-core machines with 3 stores each, 1,000 transfers and 67 queries a second collapsed the cluster. Such a machine saturates at
about 1,700 packets a second each way, so the cost of a scan is its packets, not its rows. Three things grew with the cluster:

1. The gateway sent one request to each store, and merged one page from each.
2. Each store looked up the outcomes of its locks itself. A primary key is in a random region, so each look-up needed a route from
   meta and a connection of its own. Each machine held 2,500 connections, and the store of a hot primary got a request from every
   store for every scan, and stopped sending heartbeats.
3. Each leader asked both followers to confirm its term, which reached every store of its copyset.

## Outcomes go through the caller

| Option | Why not |
| --- | --- |
| Stores cache all routes | Removes meta's load, but not the connections or the fan-in |
| A store returns the unknown transactions, and gets a second request | Two rounds that each wait for the slowest store, and the views are taken twice |
| Gateways tell each other their transactions in flight | A second protocol for what the outcome record already decides |
| The store calls back over the request's own connection | Chosen |

These were not built. A callback keeps the views open, overlaps with the other stores' work, and needs no listener on a gateway. Each
level asks once per transaction and query. "Pending" may be shared, because it holds for good at the query's one timestamp. Up to 16
stores, the direct look-up remains: it takes one round trip fewer.

## The tree

Stores fall into subtrees by their random ID, so all gateways agree on the tree without a message, and it spans the zones. Four stores of a
subtree take turns as its coordinator: one would be a hot spot, and all would each hold connections to the whole subtree. A coordinator has no
routes and never retries. It treats spans as opaque bytes, merges partial aggregates and top-N rows, and returns what remains.

Responses used to list their covered spans. They now have a checksum of those and list only the remainder, which is usually empty. The gateway
checks each response against its request with that checksum, and the whole scan again at its end.

## Fewer stores

With three zones, one zone has every region on a third of the stores. By count, for copysets of 6, that is about 40% of the packets of leader
reads; it has not been measured on real machines. It also uses only a third of the cores, so it is limited to scans with at most 16 MiB
a store. Copysets shrank from 9 to 17 stores to 6 to 11, which halves the heartbeats and probes of a store. The price is a slower repair:
with two stores a zone, one store receives all replicas of a lost one, until the balancer spreads them.

## A slow store

Hedging alone does little, because a follower's barrier asks the slow leader. So there are three parts:

- **Hedges.** A request is a straggler after twice its round's median plus 60 ms. Time spent on outcome look-ups does not count: only
  some stores meet locks, and the first draft would have taken all of those for slow. The gateway races the original against the other
  replicas, because a store may only have more rows. A coordinator cancels instead, and so needs no routes. Both stop at 5% of the requests.
- **Idle regions need no leader**; see [the barrier](barrier-without-leader.md).
- **A node whose round trips are far above its peers' hands over its leaderships.** This covers regions with writes in flight, and commits.

On 100 machines that rule moved the meta leader about once a minute. The meta leader is always the busiest node, and its load follows the
leadership. The period matches the round of garbage collection, which called all stores at once; that cause was inferred, not traced. The
round is now paced. The meta group needs 5 s of high latency instead of 0.6 s, and hands over at most once in 10 minutes.

A hedge made `TestTimeoutIsAnErrorAndNotAShortResult` return the complete answer before its timeout, so that test now reads from leaders only.

## Bugs

- A remainder named its store by the store's own ID. A node with an empty disk answers at its predecessor's address under a new ID, and the
  query failed. The simulation found it in 1 of 80 runs. Remainders now name their position in the request.
- When all stores of a scan fell into one subtree, its coordinator had no peer to be compared with, and was never hedged.
- Decoding the arrays of `split_at_keys` once for each key took minutes with 72,000 keys.
- A retry that went to a single store had no round either, and was never hedged. It now takes the limit of the scan's first round. This was the suspected cause of a rare failure of
  `TestScanDoesNotWaitForSlowStore`, which did not recur in 320 runs before the change or in 200 after it.
