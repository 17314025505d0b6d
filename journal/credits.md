# Admission by credits

[The store's own latency](credits-by-store-latency.md) has since replaced the round trip in the windows.

## The problem

The only reaction to an overload was a tick that grew with the prewrites' latency. It reacted after the queue had formed, by up to 6 s, and it slowed all of a gateway's commits for one slow store.

## The decision

Each gateway keeps two windows for each store, of rows and of prewrites in flight. Each is a minimum plus what the store has answered in the last 150 ms. A member waits, without locks, until all its stores have room.
In any overload the rate is the store's capacity, so by Little's law its queue is about 150 ms, whatever a row costs and however many gateways there are. Below capacity, the window is several times the rows in flight.

Credits that owners grant were not built: they need messages, a split among gateways, and an estimate of the capacity, and the gateway's own answers give all three.

## What failed

| Attempt | Result |
| --- | --- |
| One window, with a prewrite costing 64 rows | On a link of 100 packets/s, each returned credit started a batch of one member, and commits took 11.8 s. With two windows, batches grow when packets are the limit, and they take under 2.5 s. |
| A batch may take the whole window | Its answer arrives at once, so the window grew by its minimum in each round: a queue of 690 ms after 5 s in `TestOverloadedStoreStaysBusyWithAShortQueue`. A batch now takes at most half. |
| A later answer returns all earlier credits, as in TCP (reasoned, not built) | Answers of a store's cold regions would hide the backlog of its hot one. |
| A bound on an owner's requests in flight (reasoned, not built) | A few requests to a region without a majority would block its store. Credits return key by key, and end after 500 ms. |

The load generator kept a goroutine and a timer for each arrival that waited for a connection. At 160,000 offered transfers/s it was the limit itself, with 8,000 to 12,000 commits a second. It now queues them, and reports that wait.

## Measurements

Three stores, a gateway and the meta nodes shared 6 cores, with 4,000 connections from a load generator on other cores. One run each, of 5 to 10 s of arrivals. Both used the new load generator,
and the new code also has [several decisions](decisions.md), so no figure is that of credits alone. Latencies are in ms.

| Offered | Before: committed/s; scan p99 | After |
| --- | --- | --- |
| 18,000 | 17,607; 225, with a commit p99 of 432 | 17,925; 54, with a commit p99 of 126 |
| 30,000 | 21,203; 298 | 23,985; 250 |
| 60,000 | 21,747; 254 | 19,289; 268 |

The only errors were arrivals without a connection within 10 s. No member was late or excluded, against 30,550 and 6,843 before.
But 2.5 times the capacity committed only 80% of it, and less than before. That was not traced. Batches had 73 members on average, against 255, because a full batch now starts
before its tick, also when the cores are the limit. The next experiment is to allow that only while few batches are in flight.

On real one-core machines these minimums and the timeout let more through than a slow store manages: see [K620](bugs/K620.md).
