# Reads that pass a stalled node

## Problem

On 972 machines the scan p99 was 696 ms while the median machine was a third busy. [The trace](one-core-priorities.md#1000-machines) showed two causes: the collection of outcome hints
waited for every gateway, and single ranges were retried for 450 to 700 ms. A wide scan needs every leader, every owner, every gateway that commits, and the leader of each gateway's
outcome records. If each stands still for 0.5% of the time, nearly every scan meets one.

Two rigs reproduce that. `scripts/measure-stalls` pins 24 machines to cores and pauses them with `SIGSTOP`. `TestScansDoNotWaitForStalls` holds back one machine's packets at a time on virtual time, where
the longest scan shows each dependency that is left. The slow query log has the waits of each scan, and found most of the cases below.

## Outcomes: pulled, not pushed

The plan was that each gateway pushes its decisions and a watermark to each owner every tick. It was not built:

| | Push | Pull |
| --- | --- | --- |
| A scan waits for | The next tick of every gateway, and the decisions in flight | The decisions in flight, of the gateways whose locks it meets |
| Messages between 24 gateways, by count | 29,000 a second, partly shared with batches | 552 calls a scan, so about 5,000 a second |
| New rules | Streams, incarnations, gaps, and a watermark below every unknown result | None |
| A stalled gateway | The outcome region | The same |

Hints had moved the wait for decisions from the stores to before the fragments, and [gained nothing alone](fleet-runs.md#where-a-scans-time-went). Now the fragments leave at once, and that wait overlaps with their barriers.
A gateway's answer lists all its running batches, so an owner asks it about once a scan.

## A ping tells a stall from work

A hedge after twice the median plus 60 ms is too late for a stall of 150 ms, and an owner's limit was twice that. A lower limit would hedge the store with the busiest merchant in every scan, and each store
that waits for an outcome. Reads of one store have no median at all. A ping along the request's path has none of these problems, and costs two packets for a read that has already taken 8 ms.
Its timeout follows the router's mean ping, so that an overload of all nodes stalls none.

Wrong at first: the ping took the path of the moment. Once the owner was known to be stalled, it went through the standby, was answered, and the request waited on. A race now remembers its forwarder.

## Any two replicas

A hedge to a follower gained nothing while its barrier asked the same leader. [The barrier's entry](barrier-without-leader.md#commits-by-followers) has the rule.

## The leader of the outcome records

Neither the gateway nor the followers can tell what becomes of a decision that is on its way to a stalled leader, and every later scan needs to know. With 24 gateways, one of these leaders stalls for 11% of the time.
No plan had a remedy; a second range of outcome records helps only later batches.

| Option | |
| --- | --- |
| The gateway writes each decision to a quorum itself, as in Paxos Commit | A second replication protocol. Not built. |
| Elect new leaders for all regions of a stalled store | 5,000 elections and as many transfers back a second in the fleet, by estimate. Not built. |
| Elect a new leader for that one region | Chosen. It needs no new safety rule, because reads use no leases. |

The look-up goes to both followers, and each campaigns if the leader does not answer its probe. A pre-vote needs both, so three nodes have seen the stall. Three cases showed only on virtual time:

- The leader resumed between the pre-vote and the vote, and its delayed append made the candidate's log the shortest. The region then had no leader for 500 ms, far longer than the stall. The loser now campaigns again at once, which makes a voter with a longer log do so.
- A follower that had campaigned alone no longer counted as a follower, and failed the barriers of rows until the leader returned.
- A barrier that had begun in the old term waited for the old leader's answer, although its replica already led.

## Frozen regions

At 400 changes a minute, two regions freeze each second until the slowest of their three nodes has synced, for up to 600 ms. That fits the retried ranges of the trace, but was not confirmed on the fleet.
A frozen replica now serves rows if its left neighbor passes the barrier with the merge undecided. Retrying at once on a newer route, which the plan asked for, was in place already, except that an owner did not ask the same store again.

## Results

`scripts/measure-stalls steady:10 stalls:30` on 32 quiet cores, with 24 machines, 4 gateways and 6,670 transfers a second. Three runs each, alternately; p99 in ms.

| | Scan | Scan with stalls | Lookup | Lookup with stalls |
| --- | --- | --- | --- | --- |
| `37112d7b` | 77, 33, 31 | 179, 172, 159 | 17, 9.5, 9.3 | 104, 96, 101 |
| `715d9463` | 32, 34, 34 | 83, 77, 69 | 9.9, 8.7, 10 | 22, 20, 22 |

That is 2.0 to 2.6 times the p99 without stalls, against a target of 2. Half of the slowest percent is sent to a gateway that is itself paused, and a run has only about 850 scans. The stores' CPU time did not change measurably.

The slow query log then showed scans that waited behind the backlog of a store that had just resumed, and answered pings. Reads are now hedged during that time too, and a hedge's barrier asks both members at once. The two were measured together:

| | Scan | Scan with stalls | Ratio |
| --- | --- | --- | --- |
| `c2216db8` | 53, 31, 28 | 109, 86, 68 | 2.0, 2.8, 2.4 |
| `a695cba9` | 37, 32, 27 | 57, 64, 65 | 1.6, 2.0, 2.4 |

So the target is met only at the median, and barely. Most of the remaining slow scans waited 50 to 100 ms for outcomes, which was not traced further. One suspect: a gateway watches only the leader of its first
decision in flight, although its batches may be in two outcome ranges. [That has changed](hedges.md).

The steps were measured alone only on virtual time, with stalls of 150 ms; p50 and maximum in ms, one or more runs each:

| After | No stalls | Stalled gateways | Stalled machines |
| --- | --- | --- | --- |
| The start | 27; 30 | 42; 169 | 35; 172 |
| No hints, pings, commits by followers and elections | 17; 21 | 16; 148 | 19; 164, and once 518 |
| Hedges of small reads without a credit, and the repeated election | | 18; 44 to 56 | 19; 148 to 164 |
| Forwarded entries, and the lone candidate | | 19; 44 to 47 | 20; 65 to 139 |
| The end of waits of an old term; stalls of 1.2 s | 20; 23 | 19; 47 | 18; 58 |
