# Reactions to slowness that add load

A review of 0.4.0 listed the places that send a slow node more than a fast one. This is their state after 0.5.1.

| Reaction | State | Evidence |
| --- | --- | --- |
| A transaction that has waited for a row lock commits without tick or credits | Fixed: [K1044](bugs/K1044.md) | 100 requests to a silent store, now 8 |
| A slow call to meta is repeated through every relay each 250 ms | Fixed: [K1280](bugs/K1280.md) | 39 copies, now 3 |
| The standby gets the prewrites after a fixed 60 ms | Fixed in 0.5.0, which follows the usual delay. An owner reports even if its stores are silent, so a slow store causes no copy. A slow owner causes one, which shares the credits of the original. | By reading, and the tests of `internal/txn/link` |
| A small hedge needs no credit if its store is stalled | Fixed: [K1281](bugs/K1281.md) | 8,848 hedges for 5,000 reads, now under 2,500 |
| Each router pings a slow store up to every 20 ms | Fixed earlier: one ping is in flight, the pause is four times its latency, and the owner shares it | By reading, and `stall_test.go` |
| All calls are canceled and repeated after 0.6 s | Kept, because it is the failure detector. It needs 0.6 s without any answer, and nothing is repeated before a ping is answered. The failures also opened the window, which is fixed: [K1283](bugs/K1283.md). | |
| Each recent notice is relayed every 100 ms | Fixed: [K1282](bugs/K1282.md) | 2,013 calls for 200 notices, now at most 210 |
| Each piece of work retries by itself, and a new route resets its backoff and its 15 s | Kept. Each retry follows an answer, so a slow store gets fewer. A new route resets only the backoff, unless the store has accepted a part. The repetitions of a prewrite now keep its credits, which bounds their number. | By reading |
| A node's calls in flight have no limit, and a call has no deadline | Kept. A connection has at most 65,536 calls, and the end of a call's context cancels its handler. A limit at the receiver cannot tell a wait for a lock from work, so the senders have the limits: credits, four calls for row locks and point reads, and the scheduler's queue for scans. | By reading |
| Slowness causes elections and handovers | Partly fixed: [K1293](bugs/K1293.md). A slow link or disk still hands its leaders over. | |
| Waiters for locks poll | Partly fixed: [one wait-for graph](deadlock-search.md). A drain still polls the gateways, and the first waiter of an advisory lock its row. | |
| Operators retry every 1 to 200 ms | Kept. [Repairs now start only with idle time](bugs/K1041.md). | |

Three more were found on the way:

| Reaction | State |
| --- | --- |
| Pending rows lose their credits, and time out, behind a slow quorum | Fixed: [slow quorums](slow-quorums.md) |
| A slow primary lock moves the outcome range, and rolls back the open batches | The same |
| A commit that takes over 500 ms extends its primary lock twice a second | Kept, because the lock would expire. They share one request to each store, and credits bound the commits. |
