# Placement by measured CPU time

## The problem

On 90 one-core machines, 0.5.0 had a commit p99 of 7 s at 25,000 transfers/s while the median machine was 47% busy. One triple was 81 to 100% busy. It held the end of `transfers` to which the busiest merchant appends, and kept it through five minutes of runs.
Another cluster, whose hottest regions had landed on ordinary machines, had a p99 of 328 ms. The causes were:

| Cause | Evidence |
| --- | --- |
| The pass for hot regions evens out *load units* for each core. It never moves the hottest region, because an equal machine would be as loaded. | By reading. The model below keeps that end on a slow triple for good. |
| Large snapshots have the lowest thread priority, so they crawl on a saturated machine ([K1240](bugs/K1240.md)) | After the run, a filled region of 4 MB was still between two triples. After the next run, the end itself was. |
| Leaders went to a partner that they then saturated ([K1241](bugs/K1241.md)) | 18 transfers failed after 10 s each, and 56 transfers of money got 58000 |

## What the machines do

These are means over 45 s and 33 s of two runs of 0.5.0.

- **Most of the cost is fixed.** The median machine was 47% busy at 23,000 transfers/s and 56% at 35,000. So rows are 18 of the 47 points, and moving regions can take at most that.
- **Leading a triple costs 2.3 times as much as following it:** 15 against 6.5% of a core in the store's process.
- **Slowness moves.** The host took 0% of one machine in the first run and 45% in the second, and 43 and 14% of another. So triples are still formed without regard to speed: a measurement at the start would be wrong a minute later.
- **One slow follower harms little.** Machines that lost 35 to 45% to their host and led nothing did not cause the tail. Neither did one that was 95% busy in a run with a commit p99 of 322 ms.
- **Gateways as owners were not the tail.** In the slow scans, the owner's time exceeded that of its slowest store by 1 to 10 ms. Their weights are unchanged.

## The design

A triple whose busiest machine is well above the median triple's sheds regions, by the measured busy shares alone. A speed for each machine was not estimated: the fixed cost makes a machine look slower the less it carries.
The stores already sampled the load of their regions for the console, so meta needs no new message. A move counts at once with its largest possible effect, and that expectation decays in 6 s, as the heartbeats show the real one.

The model is that of `shedding_test.go`: the real scheduler, with Zipf payments, 400 forced changes a minute and the costs above. An eighth of its machines are 1.2 to 1.8 times as slow as usual, and the hottest end starts on three with 1.7.
Its speeds are constant, and its operators take half a second. The figures are the highest mean busy share of a machine in the second minute, in single runs on 90 machines.

| Transfers/s | Median machine | 0.5.0 | New rule for leaders only | Shedding only | Both, and their shed regions in that minute |
| --- | --- | --- | --- | --- | --- |
| 25,000 | 0.45 | 0.78 | 0.79 | 0.68 | 0.68; 2 |
| 40,000 | 0.54 | 0.95 | 0.95 | 0.77 | 0.77; 15 |
| 55,000 | 0.62 | 1.11 | 1.10 | 0.85 | 0.85; 20 |

The end leaves within 10 to 30 s. The rule for leaders only lowers the 90th percentile, by 0.01 to 0.02: it is there to prevent K1241. With 972 machines, 18 of them with four cores, and 200,000 transfers/s, the highest share was 0.66 before and 0.64 after, with 4 shed regions in two minutes.
The pass took about 1 ms of CPU time a second there.

## The first version made it worse

Its model charged nothing for a move, and its limits were those of the other operators: two moves a second from each triple, from 60% busy. In that model it reached 0.59, 0.70 and 0.77, with 60 to 110 moves in the first minute.
Commit `f5b609aa` has it. On 90 real machines, one of nine runs with it collapsed, on the machine that shed most. Two more did, but an experiment with larger heaps confounded those.

- **A move costs its leader about 240 packets.** One machine shed 106 regions in 25 s and sent 1,650 packets a second instead of 660. Its followers sent 600 instead of 280. That is about a tenth of a second for each move; the guess had been 30 ms.
  On the simulated network, the leader of an idle region has 147 writes to and from its sockets for one move, without TLS and acknowledgements. A region changes triples in three moves of one replica, each with four changes of the membership.
- A cold region frees about 0.15% of a core. **Its move is repaid after a minute**, which is as long as a machine stays slow. The saturated machines got 40 points more load for their relief.
- It shed for followers that only lost time to their hosts, and gave one machine all three triples, which then sent all snapshots.
- About 11 triples changed their leader in each run of 25 s, because a gain of 4 points was enough.
- Five minutes later, balancing by count refilled the triples under load: 150 moves in one run ([K1243](bugs/K1243.md)).

So a machine now takes part in one optional move at a time and pauses after it, the threshold is 70%, and 90% for a follower, and a change of leaders needs a gain of 10 points.

With these limits, 90 real machines ran as follows, in single runs of 30 s after one another. The build had other changes to credits, ticks and collections too, so **the gain of placement alone was not measured**.

| Transfers/s | Scan p50; p99, ms | Commit p50; p99, ms | Shed regions | Leader transfers |
| --- | --- | --- | --- | --- |
| 25,000, the first 30 s | 46; 164 | 102; 1,089 | 3 | 997, with the load of the ledger |
| 25,000, two runs | 45; 136 and 47; 166 | 100; 231 and 103; 364 | 1 and 1 | 167 and 162 |
| 40,000, two runs | 81; 258 and 76; 273 | 160; 3,453 and 146; 960 | 8 and 21 | 1,182 and 1,675 |
| 60,000, of which 30,000 committed | 180; 492 | 6,804; 13,173 | 16 | 1,517 |

Two more attempts failed in the model:

- A move lowered the mean busy share itself. The cold moves then held that mean at the threshold, so the hottest region never looked worth moving.
- The machines with the hottest regions shed cold regions from a lower threshold, to give those room. That took 340 moves instead of 70, and the end still stayed for a minute. Now only hot regions leave early.

## What remains

- One change of the membership for all three replicas would make a move about a third as expensive (an estimate from the count of its entries).
- The first 12 s after a step of the load had commits of up to 8.6 s. A load must last for three reports, and is then split, reported again and moved; which step took how long was not traced.
  The saturated leader also sends all three snapshots of a move. The first new replica could lead and send the others, but its followers would then be the saturated machines. That was not tried.
- The estimate for a receiver treats its whole busy share as proportional to its load. So a region with more than about the load of a whole median machine is never shed. It needs a larger machine, which the pass for hot regions finds.
- A slow machine whose load is even loses one region in 4 s, which helps only after minutes.
- Real processes on one shared machine showed nothing: three stores kept a core 85 to 95% busy at 500 transfers/s, with or without a competing loop. Those runs had no error or wrong answer.
