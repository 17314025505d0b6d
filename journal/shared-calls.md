# Shared calls for row locks and point reads

## The problem

Payments that are sent statement by statement committed 1,161 of 8,000 offered a second on 90 one-core machines. The table's indexes had one region each, so one store got nearly every lock request.
Each was a call of its own, with a probe of both followers and a later call for the release: 6,300 TCP segments a second. Those run on threads of higher priority than the replicas' worker, so prewrites took up to 2.5 s.
Each gateway bounded its own calls in flight, but the owner only forwarded them.

## The decision

- **The owner merges.** It decodes the lock batches that it forwards, and adds them to its own queue for the store. Releases travel in the same calls. Renewals do not, because a slow call could outlast their lease.
- **It pauses after a call**, for 2 ms for each other request in flight, up to 8 ms. A lone client has no pause. A fixed interval would have limited it to 125 statements a second.
- **A lock's barrier asks one follower**, and the other only after 5 ms.
- **Point reads share calls from seven in flight on.** Below that they keep the lowest latency, and their gateway's outcomes. The store declines a shared read that is large, fails, or is not served within 50 ms.

| Packets a second of the busiest store, in the fleet's network model | Before | After |
| --- | --- | --- |
| `FOR UPDATE` on one region | 14,000 with 384 clients | 728 to 738 with 128 clients, at 8,500 requests/s |
| Point reads of one region, 128 clients | 9,812 | 1,103 |

On 90 real machines, with the merged lock calls, one run of each step of a ramp:

| Offered | Committed/s | Median machine busy |
| --- | --- | --- |
| 1,000 | 869 | 49% |
| 3,000 | 2,808 | 58% |
| 6,000 | 4,209 | 65% |

**That misses half of the plain transfers' 25,000/s.** The last step was limited by its 3,100 connections: a payment took 0.65 s, of which the prewrite on its eight stores took 0.29 s.
More connections would not reach the target either. The stores' CPU time grew by about 3.8 ms for each payment, which has eight rows in cold regions and a read under a lock for each.

## Not built

| Option | Why not |
| --- | --- |
| Pacing the writes of the owner's connection | It bounds only the requests. Each still has its own barrier and response. |
| Releases that wait for the next lock call | It saves at most a third of these packets, and adds up to that wait to each handover of a contended row |
| [No barrier for a lock](payment-speed.md#what-a-row-locks-barrier-and-timestamp-cost) | A leader that has given up on meta would have to make each of its writers tell meta. A mistake there loses updates, and merged calls already share the barrier. |
