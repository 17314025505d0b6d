# What multiplies at a saturated triple

Release 0.4.0 [collapsed](saturated-machines.md#the-fleet) on three of 972 machines, which sent three to seven times their usual packets. The cause was a guess.

All runs here used `scripts/run-fleet` on 90 one-core machines with 8 or 12 gateways, and a build that logged its messages by method every 2 s. They are single runs of 25 to 115 s. Latencies are p50; p99 in ms. No checked answer was wrong.

## The method

Equal runs differ by a factor of three in their p99, so alternating runs had decided nothing. Two other measures are stable within one run: the messages of each machine by method, and the machine that each slow commit or scan in the log has waited for.

- **The load is even, and the machines are not.** Each sent 3,100 to 4,000 Raft messages a second, and was 34 to 90% busy with that. The slow ones lose to their host as much time as they use.
- **The commit p99 was one gateway's.** Its host took half of its cores. In one run its clients had 6,808; 8,610, and those of the others 230 to 370; 760 to 1,060.
- **The load generator had a cliff.** Its connections sufficed for a mean latency of 250 ms, and the median was 220 to 280. `run-fleet` now opens them for 500 ms, so its figures are not quite comparable with earlier ones.

## Rounds of decisions

Each open batch decided by itself: 137 requests a second from one gateway, for 21 batches. Each was a timestamp, a synced entry on three machines and a notice to every owner.

| A gateway of 8, a second | Before | With rounds |
| --- | --- | --- |
| Writes to outcome regions | 137 | 46 |
| Requests for timestamps | 167 | 77 |
| Writes to sockets between nodes | 3,439 | 2,144 |

Notices now wait for another frame of their connection, and owners report four times a tick instead of every 8 ms. These three changes were measured together, and the p99s did not change beyond their noise, because saturated machines set them.
One round a tick, with two reports, showed no difference either. Longer pauses between the requests to a slow store (300 instead of 100 ms) showed none in two pairs of runs.

The first version shared the timestamp through `sync.OnceValues`. Its mutex stops virtual time, so the simulation hung.

## Leaders leave saturated machines

Of 136 logged commits with a slow prewrite, 91 had waited for three machines that were 78 to 88% busy. That brought back the reassignment that had just been removed for lack of a visible gain.

| Rule, at 25,000 transfers/s | Machine seconds without idle time, in 30 s | Commit p99 of the gateways that had their cores | Reassignments |
| --- | --- | --- | --- |
| None | 95 | 1,356 to 1,588 | |
| From 70% busy, to a partner 15 points lower | 25 | 747 to 835 | 83 in 100 s: they went back and forth |
| From 82% in two passes, 25 points lower; other machines and gateways, and with the owners' weights | 26 in 40 s | 426 to 634 | 11 in 105 s |

A machine that lost 65% of its core gave up 15 leaders a second, 16 at a time, and so stayed saturated for its whole 20 s. These transfers now run 64 at a time. That was not measured alone.
A group with two slow machines has no remedy: its regions would have to move.

## The amplifiers

Busy loops took three quarters of the cores of one triple for 20 s. Messages a second at each of its machines:

| Message | Usual | Saturated | Change |
| --- | --- | --- | --- |
| Look-ups of outcomes | 1 | 284 | An owner sends a replica one at a time, at the highest waiting timestamp. A later run had 3. |
| Fragments | 12 | 53 to 124 | [No hedge](hedges.md) to a store whose last one was late |
| Pings | 2 | 52 to 153 | The same, and fewer look-ups that cause them |
| Early results of prewrites | 1 | 14 to 205 | Their interval doubles within a request. |
| Campaigns | 0 | 1 to 131 | None. They began 3 s after the commits had collapsed, so they are a consequence. |

All these reads run at a higher priority than the writes that they wait for, which got 2% of the core. So a triple that is saturated once stays so, unless it has much time to spare. These triples had, and recovered within 2 s.

One more was found by reading. When the locks of a batch expire, each store asked its owner to decide it, and the owner wrote to the outcome region for each. After the loss of a gateway, that is a thousand writes for each sweep. The stores of an owner now share their attempts.

The history workload had collapsed three clusters within seconds, and was taken for an innocent observer. Its readers lower `tessel.exchange_threshold`, and stores then fetched partitions from each other: 16 TLS handshakes a second on every machine.

With the history workload, the loss of a zone at 18,000 transfers/s on these 90 machines committed 10,600/s, before the exchanges stayed on the gateways. Payments statement by statement reached 4,630/s, on too few connections and just after that run.

## On 483 and 471 machines

A cluster of 1,000 machines was not available. [The figures of 0.5.0](figures-of-0.5.0.md#many-machines) have the runs on half as many. On the 483 one-core machines, the median one was 32% busy and the busiest 64%, with 4 machine seconds without idle time in 3 minutes.
The tail has moved to the gateways. Of 26 scans over 220 ms, [11 lost most time between a gateway and an owner](deferred-rows.md), and 8 came from one gateway of 12.

## What remains

A gateway with a slow host [got too few credits](bugs/K631.md), and its clients have no way to leave it. A commit took about 170 ms at the median, most of it in the three ticks of a gateway, an owner and a round; [they are now aligned](aligned-ticks.md).

A triple that lacks the time for its rows stops a sixth of the transfers among 30 triples. Their clients then take all connections of an open-loop load, and the others wait too: 18,000 commits a second fell to 500.
