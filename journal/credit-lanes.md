# Credits for every prewrite

## The problem

[Credits](credits.md) covered only batches. With 2,200 clients that each inserted 400 kB, all prewrites entered the logs at once ([K1044](bugs/K1044.md)).
In one run of that case on a busy machine, 0.5.1 completed 2 payments and 2,411 inserts, and 404 statements failed with 58000 or 40003. With lanes, it completed 73 payments and 3,839 inserts, and none failed.

## The decision

A prewrite outside a batch waits in a *lane*: the batches' windows and queue, with a grant for each member. To a store, a lane looks like one more gateway, so its queue stays near 250 ms plus the minimum windows.
There are three lanes, because each is first come, first served, and a schema change must not wait behind 2,000 large commits.

The first chunk takes its credits at all stores before it locks anything. Later chunks are ordered by the start of their commit, so few commits are partly locked.

## The queue of the medium lane

A payment passes the store's queue twice, so with the batches' target of 250 ms it took about a second. Two alternating pairs, with 600 clients of 400 kB and 40 payments a second, on a busy machine:

| Target and minimum | Payments' median in each 3 s | Inserts a second | Stores' peak memory |
| --- | --- | --- | --- |
| 250 ms, 2 MiB | 0.9 to 7.3 s; 0.8 to 2.8 s | 126; 146 | 2.2 to 2.7 GB |
| 60 ms, 1 MiB | 0.2 to 0.5 s; 0.2 to 0.4 s | 176; 152 | 1.5 to 1.7 GB |

With 400 clients of 1 MB, which use the bulk lane, the payments' median was up to 4.4 s in 0.5.1, and is 0.26 s in the first 3 s and then 30 ms (one run each).

## Options that were reasoned about, and not built

| Option | Why not |
| --- | --- |
| Medium commits join batches | Payments would wait behind 880 MB in one queue, and a batch's timeout repeats a whole member. |
| One queue, shortest first by virtual finish time | It reorders the members of batches, and a small commit still waits for its share behind each large one. |
| The store's bulk slots for medium commits | The requests are decoded before they wait, so the store's memory has no bound. Two slots would also limit commits of 20 kB to two for each sync. |
| Credits at each store when its request is sent | A commit would hold locks at the fast stores for as long as it queues at a slow one, possibly without its primary lock, and they expire in 2.5 s. |
| A member keeps its credits at one store while it waits at another | The writers of a fast store would wait for a slow one. The overdraft of [K1285](bugs/K1285.md) has no such cost. |

## Prewrites that wait for locks

A batch never waits at a store, but a lone prewrite does, for up to 10 s. Eight of them would fill a window, and the holder of their lock might need that lane for its next chunk.
The store could report such waits, but relays pass no callback on. So a lane sends one more prewrite after 500 ms of silence, and again whenever the silence has doubled. Its answer ends the older grants.

## Waiters for row locks

Such a transaction had a batch of its own, without credits: 100 of them were 100 requests to a store that had answered none, and are now 8. The others join the next batch.
Members now get credits in order of their transaction's age, so the holder of a hot row passes the newer arrivals.
