# The fleet profile on real machines

These runs measured `4dbd9b3` and its ancestors, before that code was ported to the product.

All runs used `scripts/run-fleet` on virtual machines of shared hosts, connected through software tunnels that use their cores: 3 meta nodes of 2 cores, 4 gateways of 8 cores
with the load generators, and 90 one-core machines with 3 stores each. The ledger had 2 million transfers in 15,000 regions, with TLS, 67 queries/s and 400 forced region changes a minute.
A scan of a fact table covered 7,200 regions. Each row is one run of 40 to 50 s, so a difference below about a third is noise. No run had a wrong answer.

## Steps

Latencies are p50; p99 in ms.

| Change | Offered | Committed/s | Commit | Scan | Lookup |
| --- | --- | --- | --- | --- | --- |
| Release 0.1.0, in an earlier run | | about 5,000 | | p99 3,000 | |
| [Batches](batches.md), and one request a tick through owners | 25,000 | 9,801 | | 640; 2,345 | 29; 262 |
| Copysets of three on shared machines; no queries in this run | 25,000 | 20,132 | | | |
| Owners coordinate scans | 15,000 | 14,576 | 1,097; 3,756 | 528; 1,149 | 42; 312 |
| One leading store on each machine; look-ups ask the batch's gateway | 15,000 | 14,912 | 563; 1,805 | 370; 1,489 | 16; 209 |
| [Fewer segment rebuilds](segment-maintenance.md) and [wake-ups](store-cpu.md) | 15,000 | 14,882 | 333; 1,193 | 285; 894 | 32; 164 |
| The same | 20,000 | 19,763 | 600; 1,733 | 287; 972 | 41; 223 |
| Leaders off slow machines; outcomes on a fast store | 25,000 | 23,271 | 698; 4,391 | 317; 855 | 38; 255 |
| Outcome hints and hedging at the owners; fewer triples on one leader | 25,000 | 22,827 | 1,069; 7,021 | 232; 708 | 32; 209 |

The committed rate includes the time in which the last transfers drained. In all these runs the host of one gateway took away about 3 of its 8 cores, and the commit p99 is mostly that of its clients.

## Where a scan's time went

Log lines with the read timestamp, on gateways, owners and stores, gave these figures for about 300 scans at 25,000 offered transfers/s.

| ms, p50; p90 | Before | With outcome hints | With hedging at the owners |
| --- | --- | --- | --- |
| Collecting the hints | | 30; 70 | 19; 69 |
| An owner's answer | 123; 216 | 88; 148 | 91; 225 |
| A retry from the scan's gateway, and their number | 76; 188, 760 | 74; 236, 1,470 | 18; 97, 226 |
| The whole scan | 275; 465 | 286; 628 | 226; 378 |
| Mean wait of a fragment for outcomes | 32 | 4 | 3 |

1. **Look-ups of outcomes.** Every store meets the locks of running batches. Its look-up went to its owner, then to the scan's gateway, one at a time, and then to the batches' gateways. The scan now asks each gateway once and sends the answers along.
   A gateway starts its later batches above that read timestamp, so that the list stays complete. A list of all recent outcomes instead would be about 26 KB for each store with 25 gateways; the owner adds only those that it has not yet delivered.
2. **Stragglers.** The hints alone gained nothing: the median fell, so more stores counted as stragglers. The owner canceled those, and the gateway retried them after the whole round. Now the owner races other replicas against them, and follows moved regions at once.
3. **What remains** is the slowest leader. A fragment's own work is about 2 ms. But a machine does a tick's writes in one burst, and a fragment's barrier and its thread wait behind that burst.
   A hedge helps little, because a follower's barrier needs the same leader, and the three machines of a triple have the same bursts.

## Attempts that gained nothing

These ran one after another on one cluster, for 28 s each at 25,000 offered transfers/s. The first and the last have the same settings, and show the drift as the tables grew.

| Setting | Committed/s | Commit | Scan | Lookup |
| --- | --- | --- | --- | --- |
| Default | 23,673 | 542; 1,655 | 248; 720 | 33; 293 |
| A tick of a tenth of the prewrite latency, instead of a quarter | 23,391 | 1,682; 3,611 | 320; 928 | 23; 262 |
| 6% of the members may be late, instead of 1% | 24,217 | 578; 1,414 | 230; 644 | 19; 144 |
| No pacing of an overloaded machine's packets | 23,221 | 1,019; 2,304 | 194; 684 | 18; 141 |
| The short tick, 6% late, and hedges after 25 instead of 60 ms | 21,550 | 3,334; 5,272 | 405; 1,042 | 40; 234 |
| Default | 22,224 | 1,446; 4,657 | 276; 1,140 | 36; 286 |

A second series, on a new cluster, sent members that had missed a deadline to batches of their own:

| Setting | Committed/s | Commit | Scan | Lookup |
| --- | --- | --- | --- | --- |
| 10% may be late in their first batch; a tick of at least 70 ms | 24,136 | 951; 3,138 | 222; 490 | 22; 182 |
| 1%; 40 ms | 23,998 | 1,238; 3,191 | 277; 3,291 | 22; 195 |
| 10%; 40 ms | 22,887 | 1,050; 4,264 | 288; 978 | 24; 207 |
| As the first row, three minutes later | 21,975 | 4,272; 7,758 | 395; 1,882 | 23; 301 |
| The same without forced region changes | 23,090 | 1,464; 3,480 | 266; 697 | 25; 200 |

So 25,000/s is at the capacity of these machines, and churn is not what limits it. In the first 3 s of a run, commits took 120 to 300 ms at the median; then the load generators' connections were all busy, and arrivals queued.

Query threads at normal priority, on every second machine, changed a fragment's time from 33.9 to 33.7 ms.

## Profile and roofline

At 25,000 transfers/s the median machine is half idle. Its three stores take 0.31 of the core, or 1.15 ms a transfer in all, and the tunnel and the kernel most of the rest. A transfer makes 2 log entries, because most rows are alone in their region's tick.
A follower costs nearly as much as a leader. A quarter of the machines need two to three times the CPU time for the same work, and hosts took up to 30% of a core.

| Part of the stores' CPU time | Share |
| --- | --- |
| Applying entries, of which the memtable's skiplist is 11% | 26% |
| System calls | 10% |
| Flushes and compactions | 8% |
| Checks of prewrites | 6% |
| Fragments | 6% |
| First touches of heap pages, in the first minutes | 6% |
| The Raft library's steps | 4% |

A scan needs five round trips in sequence (timestamp, hints, owner, store, barrier) and the commits that are in flight. Without writes it takes 25 to 30 ms here, which is the roofline.
One Raft log for all regions of a store would remove an estimated third of the stores' time, and with it a third of each burst. It is the next step.

## Three times the machines

At commit `668240e`: 270 storage machines with 810 stores, 12 gateways, and 6 million transfers in 45,000 regions, of which a scan of a fact table covered about 21,600. Creating the regions and loading
19 million rows took 27 s. The meta group kept its leader until that was switched off. The runs followed one another on the same ledger, after a warm-up of 20 s.

| Offered, and duration | Committed/s | Commit | Scan | Range | Lookup |
| --- | --- | --- | --- | --- | --- |
| 54,000 for 45 s | 51,610, and no error | 655; 2,069 | 280; 918 | 45; 278 | 23; 197 |
| 80,000 for 35 s | 60,694; 1.2% got no connection within 10 s | 5,800; 10,781 | 317; 910 | 62; 442 | 31; 329 |
| 40,000 for 70 s, with the faults below; 11 of the 12 load generators | 35,490, and no error | 409; 2,046 | 228; 1,644 | 38; 492 | 23; 184 |

So three times the machines carried 2.6 times the transfers, at about the same latencies. In the overload the median machine was still 56% idle, and the meta leader used 0.46 cores.
Placement moved about 24 hot regions a second, and 5% of the members were excluded from their batch, few of them for being late. The busiest merchant's regions are the likely limit; that was not traced.

| Fault | Effect on the other gateways' clients |
| --- | --- |
| Power loss of a storage machine | Within the usual tail, in which the longest commit of a second takes 1 to 3 s |
| Power loss of the meta leader | A third of the commits for one second; longest lookup 0.75 s, longest commit 1.9 s |
| A gateway killed | None in the first 3 s. Then, for 4 s, two thirds of the commit rate, with scans of up to 2.3 s and commits of up to 6.1 s. Such dips also occurred without a fault, and the cause was not traced. |

No query failed. Afterwards every transfer that those 11 generators had seen acknowledged was stored once, and 22 answers equaled the model's.

The run on 1,000 machines was not made, because 90 machines miss their targets.

## A slow machine and broken links

At commit `fd53688`, on 90 new machines at 10,000 transfers/s, one storage machine delayed its packets by 100 to 150 ms for 19 s, and then another lost its links to one gateway and one partner for 20 s.
The longest scan was 348 ms before, 510 ms with the slow machine and 481 ms with the broken links. The longest commit was 1.7 s. No query or transfer failed, and the exact check passed.


## Power losses under the history checker

At commit `84c3c00`, `tessel workload history` ran for 125 s with 200 forced region changes a minute, on 3 meta nodes, 3 gateways and 27 stores on 9 machines. A storage machine, two meta nodes and a gateway lost power one after another,
a zone was cut off for 10 s, and then all storage machines lost power at once. There was no violation in 6,860 commits and 8,670 checked results. The longest stall was 9.7 s; the stores took about 8 s to be started again.

## Release 0.3.0: the questions

[Another entry](saturated-machines.md) has the answers.

1. On 90 machines: do several decisions, credits and hedged reads give a scan p99 of 120 ms and a commit p99 of 150 ms at 25,000 transfers/s? The stall rig has neither the tunnels' cost nor real stalls, and misses its own row in one of three runs.
2. Where do the remaining slow scans and commits wait, and what limits the rate: the busiest merchant's machines, or all of them?
3. What do payments statement by statement reach, and what does the loss of a machine, a gateway, the meta leader or a zone cost?
4. On 1,000 machines: the fleet profile itself, which no release since 0.1.0 has run.

After the first run, which collapsed at 25,000/s: do credits that end only at a store that answers prevent the collapse, do leaders that follow the measured CPU time shorten the tails, and which tick is best?
Then: which pacing is best, and does a triple take the fleet's busiest merchant, with 20,000 rows a second for each of two tables? Three merchants give that load on 90 machines.
Before the full fleet: what does the mesh of 24 gateways cost, whose messages grow with the square of their number, and which tick and interval of decisions suit it? That needs 24 gateways and 270 storage machines.
On the full fleet: the profile itself for three minutes, then the power losses and the loss of a zone, with the history workload beside them.
The full run collapsed on three machines whose leaders had just been reassigned. On 90 machines: does the reassignment help or harm, in alternating runs?

## Release 0.5.0: the questions

[Another entry](saturated-triples.md) has the answers.

1. On 90 machines, whose packets have a real cost: which messages multiply at a saturated triple ([K622](bugs/K622.md)), and does it recover once a competing load has ended? One machine cannot show that, because its loopback is nearly free.
2. There too: which changes to the pacing, the gateways and the scans shorten the tails?
3. On 1,000 machines: does the fleet profile then hold 200,000 transfers/s, through power losses and the loss of a zone, and does the exact check pass?

Half the fleet, 483 machines, held 100,000 transfers/s through those faults. That leaves the full rate open: the mesh of 24 gateways, the busiest merchant's 20,000 rows a second, and scans of 72,000 regions.

## After release 0.5.0: the questions

[Another entry](where-the-time-goes.md) has the answers.

1. On 90 machines and 4 gateways, which then have nearly the fleet's load each: what does the busiest machine do, and where do the slow scans and commits of 0.5.0 wait? One machine has neither the tunnels' cost nor hosts that take cores away.
2. There too: what does each change gain?
3. On 1,000 machines: the same table for 0.5.0 and for the new code, and then power losses, the loss and return of a zone, and twice the capacity. The budget allows one such cluster, so both releases run on it.
