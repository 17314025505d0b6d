# Rows that wait for outcomes

## Problem

On 90 one-core machines at 25,000 transfers/s, the 424 logged scans over 200 ms spent, by the mean in ms:

| Outside the longest request | Between the gateways | Before the store's answering attempt | Barrier | Outcomes | Fragment |
| --- | --- | --- | --- | --- | --- |
| 53 | 36 | 84 | 32 | 65 | 39 |

Under load every store meets locks of running batches, and called its owner back before it ran. Three waits were therefore in sequence: for the slowest gateway,
for the fragment, and for a hedge. The third column is mostly that last one. A request's clock stood still during its callback, and the median of a round was known only after the callbacks.
Each store also got about one ping for each fragment, because the timeout before a ping did not stand still.

## Options

| Option | |
| --- | --- |
| Gateways push outcomes with a watermark | The watermark must pass the read timestamp, so a scan still waits for the slowest gateway's next decision. It saves half a round trip. Not built. |
| Watermarks in the future, and commits that wait for the oracle to pass them | The only design in which a scan needs no gateway. Each commit pays the lead, which must cover a slow gateway's 50 to 100 ms. Not built. |
| A store runs the fragment during its callback | It hides the shorter of the two, and the hedge stays behind both. Not built. |
| A store returns the rows of undecided locks, and its owner runs the fragment on them | Chosen |

A store's part is now a request, a barrier, the fragment and a response. It sends two packets fewer, and a slow one is hedged while the owner waits for the gateways.
The callback remains for ordered scans, for more than 256 KiB of such rows, and as the fallback for whatever the owner cannot finish: a late or collected outcome, an output above a page, an error of the query.

- **Rows travel as they are stored,** with their locks. Decoded columns would be a third of the bytes, but an increment's result depends on the outcomes, and a filter may raise an error on a row that never commits.
- **Narrow scans go through coordinators too.** The owner forwarded their request and their callback anyway: eight hops instead of four.
- **The owner looks up a holder only for members that it does not know.** It hears of a batch's decisions about its stores, but rarely of the last one. A follower knows no outcome at all, so each hedge would have asked the gateways again.

## Two wrong shortcuts

The first draft neither read nor hid the stored row under a lone insert, since a committed insert has none. Both were found by reading, before a test.

1. A column segment's overlay is not part of the view. The lock may be resolved after the view was taken, and its row would count twice. Every deferred key is now hidden.
2. Then the stored row must travel if it may exist: after a deletion above the read timestamp, or under the writer's own staged deletion.

Every test of `mvcc` that reads rows now reads them with deferrals too.

## Slow gateways

In one run, the hosts of two of seven gateways took 36 to 62% of their cores, and those two were the slowest owner in 207 of 274 scans over 150 ms.
Weights move most machines off such a gateway, but one machine is enough to delay a scan. So a scan takes the next gateway, even beyond the standby: with 3 slow gateways of 24, ten machines have two slow ones.

A slow gateway answers most pings in time. So a look-up now also asks the outcome's region after twice the usual time of a look-up, and the owner of that store merges the look-ups of one scan, which were 24.
A gateway's own look-up of a decision in flight began after a fixed 6 ms, which most decisions exceed there. Each gateway sent 61 look-ups a second to stores. It now follows the usual latency too.

## Results

Two runs of 40 s on 90 machines and 12 gateways, before the deferred rows, had a scan p50; p99 of 101; 306 and 93; 240 ms.
With the bounds on pings and look-ups, a gateway's pings had fallen from 145 to 53 a second, and its look-ups at stores from 27 to 7. The earlier run had 8 gateways, on other machines.

One run of 60 s with deferred rows had 111; 355 ms, while the host of one gateway took 61% of its cores, against at most 30% before. **So no gain in latency has been shown.**
A store's callbacks fell from 8 to under 1 a second. The slow scans of that run waited most often for outcomes (48 of 119), which only watermarks in the future would remove. The changes below were tested on virtual time alone.

In the 104 scans over 170 ms of the two earlier runs, the wait before a hedge was still the largest part, often 110 to 140 ms:

- An owner had about eight stores, so two slow ones ruled out the early limit. A round now allows for two.
- One store lost its races for 20 s. Avoidance was up to each scan's gateway, which needs three losses in a row, and with 24 gateways makes a scan every 2.5 s. The owner sees all scans, and now hedges such a store at once.

With a competing load on all three machines of a triple, each got 60 fragments a second instead of 12: its own, the hedges of both partners, and all of those again from the standby, because its owner was late too.
A store now gets no hedge for 1 s after a late one, and an owner that answers pings is not replaced. In `TestSaturatedReplicasGetFewHedges` a follower gets at most a quarter of the leader's requests.
The owner also answers the other gateways' pings from its own, which were 60 to 150 a second for each of those machines.

The history workload lowers the threshold of exchanges. Its narrow scans had no coordinator, so stores kept a few rows each and fetched them from each other: 16 TLS dials a second for each machine, which collapsed 90 of them within 5 s.
Every store that had answered could also get a task. Now all scans of a large cluster have coordinators, a store without one ignores a lowered threshold, and tasks stay on the gateways unless stores hold much of the input.

## 483 machines

At 100,000 transfers/s for 3 minutes, with 12 gateways and 36,000 regions a scan, one run had a scan p50; p99 of 76; 336 ms. The 26 logged scans over 220 ms lost most of their time:

| Scans | Where |
| --- | --- |
| 11 | Between their gateway and a coordinator, in neither's handler. Most of these scans had only seven coordinators, since the others had lost weight, and eight of the 26 came from one gateway. |
| 5 | In the wait for outcomes |
| 4 | Before a hedge |
| 3 | Before their first request |
| 3 | Before one further request, 200 to 350 ms late, although nothing had been rejected |

The last row is probably a gap in the gateway's routes: a split's left part evicts the old route, and the scan waits until meta knows the right part. That was not traced. Sending a gap to the stores of its left neighbor would avoid the wait.
