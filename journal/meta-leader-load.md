# The load of the meta leader in a fleet

## The problem

On 972 machines the meta leader's two cores were 69 to 85% busy without a fault, and it did not recover from the loss and the return of a zone ([K623](bugs/K623.md)).

On 90 real machines with 8 gateways it was 38% busy with about 2,000 requests a second, so **a request costs about 380 µs there**, nearly all in the kernel and the network tunnel.
Each gateway sent 167 requests for timestamps a second, 23 for routes, 14 polls for gateway calls and 18 batches of heartbeats and reports. The roofline for a quarter of two such cores is 1,300 requests a second.

**Wrong guess: the scheduler and the registry use the time.** In a profile of the model below they took a few percent of the leader's time each. No request for a timestamp takes the state's lock.

## The model

`internal/meta/fleet_model_test.go` runs the real meta nodes, clients, relays and routers on virtual time, with stores that only send what real ones send. A meta node pays 50 µs for each KB or smaller write,
so it saturates at 20,000 segments a second. It charges no CPU time, TLS or acknowledgements, and a real request costs about twice as much. The figures are single runs with 2,916 stores, 24 gateways and 149,688 regions.

| Phase: segments a second; p99 of a timestamp in ms | Before | After |
| --- | --- | --- |
| 100 callers a second on each gateway, with churn | 11,468; 123 | 9,023; 50 and 9,260; 199 |
| Each transaction asks for a timestamp | 20,005, saturated; 20 | 11,188; 10 and 10,092; 9 |
| The first 5 s after the loss of a zone | 20,008, saturated; 91. Status in 1.8 s | 14,449; 236 and 13,208; 166. Status in 10 ms |
| The next 5 s | Not run | 5,971; 140 |
| Leaders gather or return, 32 at a time | Not run | 6,516 to 8,233; 5 to 46 |

After the loss, the routes reached all gateways within those 5 s, and the recovery of row locks took up to 1.1 s. The return of all leaders was run to its end only on 36 machines.

The p99 values above 100 ms outside the loss itself coincide with a burst every 20.5 s at each meta node, as a run on 108 machines showed. It is probably the pings of the connections that the stores opened together
at their start, which close after 95 s. **Wrong guess:** that it was heartbeats in phase.

With about 3,900 requests a second in the first row, the leader of a real fleet would still be about 70% busy, and with 50 callers 50% (extrapolated). **A quarter is missed:** everything but timestamps is already 1,200 requests a second.

The runs before the changes let a connection have one segment in flight, and the later ones ten. That affects their latencies, and not their counts.

## What changed

| Change | Effect by itself |
| --- | --- |
| The gateways share a budget of 4,000 requests for timestamps a second, with bursts of four | When each transaction asks: 9,505 to 4,102 requests a second, and a p99 of 6.7 to 8.3 ms (36 machines) |
| A store's request waits up to 18 ms for one of its gateway | At 100 callers a second on each gateway: 3,236 to 2,667 requests a second |
| Lists of routes, heartbeats and gateway calls are compressed | Not measured alone. The loss of a zone sends 50,000 routes and as many spans to each gateway, about 200 MB by count. Deflate took 14% of the leader's CPU time in that run. |
| Route watches and polls for gateway calls are spaced | 389 to 228, and 465 to 419 requests a second. The second bounds the polls while leaders move. |
| Samples of activity: 300 a second instead of 1,500 | Not measured alone |
| Each store's heartbeats keep a phase | No gain showed. It is for the stores that have all waited for one election, which the model does not run. |
| A restarted store asks for its ranges every 3 s instead of 0.2 s, and adjacent ones are joined | By count, 972 returning stores had asked for 39 MB a second |
| A store that has not joined backs off to 4 s | With 2,916 stores that start at once, the group lost its leader and had none 50 s later. They now join in 5 s, still with one election. |

The last row is a congestion collapse: each failed round of probes cost a store about 15 segments, which delayed the votes beyond their timeouts.

Rejected:

- **Deferring the timestamps of batch decisions** to one request in 18 ms halved those requests (2,380 to 1,228), for a p99 of 20 instead of 5 ms. One timestamp for all open batches of a gateway needs no wait.
- **Watching routes at the followers** needs a way to leave one that lags, for a tenth of the requests.
- **zstd** keeps channels in its encoders, which cannot be pooled across the virtual-time bubbles of tests.

The first version of the budget subtracted from the zero time, overflowed, and blocked each fifth gateway for good. The model and 14 of 200 simulation seeds showed it.

## The loss of a zone

The repair of a lost zone did have somewhere to go: into the other two zones. On 36 modeled machines that was 5,544 moves and 1,869 transfers, and 5,640 moves and 4,602 transfers back. It gives each store a dozen more peers, and one
check scanned all stores under the state's lock. Now it is no move, 866 transfers and 1,848 back.

| Rule | Reason |
| --- | --- |
| A zone whose stores are mostly silent keeps its replicas for 15 minutes | Such an outage usually ends sooner. The cost is that long with two replicas. Decommissioning overrides it. |
| The layout counts silent stores that have replicas | While a zone returned, its stores were too few for triples, and the leaders were spread and gathered again |
| A store that lost an election needs a later heartbeat to get leaders | Meta notices a failure 5 s after the regions do, and had sent 4,185 leaders back meanwhile |
| 16 transfers at a time, the stores with the fewest leaders first | With 32 it was 635 a second, each with a call to all gateways. A store saves its packets only with its last leader. |
| A region waits for its own stores, and not for any | Each change of a store checked all 150,000 regions again |
| A new store takes the triple of its machine's lost store | After the loss of a zone's disks, any incomplete triple took it, and the machines lost their common partners |

Elections leave half of a lost store's regions with each partner. Gathering them costs a sixth of all regions a transfer, and saves a quarter of the survivors' ticks by count. That gain was not measured.

## Weights of owners

On 90 real machines, two gateways that had lost 36 and 62% of their cores to their hosts were the slowest owner in 207 of 274 slow scans. Weighted rendezvous hashing would send machines to gateways that have no connection to them,
and a first packet can take seconds. So a weight only swaps a machine's owner and standby. A gateway can then own from none to twice its share.

The rule compares with the median, because absolute thresholds would have all gateways shed machines in an overload. It is tested on a model of costs, in which it settles.

## On 483 real machines

With 12 gateways, in one run of ten minutes with several loads, the meta leader was 26 to 44% busy under load. In the 50 s after the loss of a zone it was 39 to 69% busy and kept its term, and 15 operators failed.
That run does not cover the zone's return. Some weight changed in most revisions, and five gateways reached the lowest for a time. Whether they followed the hosts' load or oscillated was not traced.

## Hot accounts at the start of a load

The fleet needed 25 s to spread its hot accounts. With reports that are capped by each machine's capacity, and four moves at a time from a saturated store, the scheduler's model needs 4 s.
So the rest is probably the three reports before a region counts as hot, and moves that take seconds on a saturated triple. That was not traced, and nothing was changed for it.
