# Admission by credits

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
