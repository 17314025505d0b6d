# Faults and overload on separate machines

Questions that one machine cannot answer, because its stores share their cores and their network:

1. At half of the capacity, does the loss of a zone, its return or its repair fail a request, or slow scans over three times?
2. Does a saturated triple delay only its own writers, and recover within 10 s?
3. Which part of the history workload slows all commits ([K1264](bugs/K1264.md))?

The smallest cluster with owners, triples and stores that saturate one by one has 90 machines. One larger run then checks that the answers to the first do not saturate the meta leader.

## Method

`scripts/run-fleet` on 90 one-core machines with 3 stores each, 4 gateways, 15,000 regions, 67 queries a second and 400 region changes a minute, without cached results. All stores of a zone lose power.
To reach the repair, the builds had a `zoneRepairDelay` of 1 or 2 minutes. There were two clusters, A and B, which drained a backlog at 30,000 to 36,000 transfers/s. Hosts took up to 66% of single machines.
**Each row is one run.** The ledger grows with each, which slows scans, so only those marked "new ledger" are comparable. Latencies are in ms. No answer that was checked under load was wrong.

## A zone is lost for 90 s, at 20,000 transfers/s

| Code | Cluster | Failed transfers | Lowest rate of 10 s | Scan p99 | Commit p99 |
| --- | --- | --- | --- | --- | --- |
| 0.5.1 | A, new ledger | 493,729 | 6,650 | 3,052 | 16,097 |
| With [credits for slow quorums](slow-quorums.md) and [catch-up windows](catch-up.md) | B | 82,545 | About 10,300 | 1,663 | 14,041 |
| And leaders that gather at once | B, a far larger ledger | 160,838 | About 12,300 | 1,983 | 15,049 |
| And moves of load while the zone is absent | B, new ledger | **None** | 19,259 | 388 | 958 |
| 0.5.1, right afterwards | B, new ledger | 17 | 9,925 | 3,701 | 8,798 |

Before the loss, the slowest scan of 10 s took 84 to 194 in the fourth run. It took 460 at the loss, and 794 at the return, so **three times is missed** in those windows.
A second loss on cluster A, with 0.5.1, failed nothing: the collapse needs one machine to reach saturation. The causes were:

- **A slow follower becomes necessary.** One machine was 95% busy as a follower, which no commit had noticed. Its fast leader kept answering, so the credits let in an unbounded load, and 73,561 prewrites timed out (K1284).
- **Elections scatter the leaders.** Both survivors won half of each triple, so a machine had 700 packets a second instead of 500. Meta waited 30 s, and then moved one leader at a time on a saturated machine, for a minute. The return scattered them again.
  Now a saturated machine gets its transfers together, also while the store is only suspect. A returned store gets none while it catches up and builds segments.
  Letting one survivor win all elections was not tried: its campaigns are paced, so the failover would take longer.
- **Load could not move.** Each optional move needed three live replicas, so the hottest ends and their filled regions stayed on one pair while the median machine was half idle. They now move between pairs, and keep their absent replica.

## A zone is lost for good

| Code | Offered/s | Failed transfers | Lowest rate of 10 s | Scan p99 | Regions rebuilt |
| --- | --- | --- | --- | --- | --- |
| 0.5.1, cluster A, an old ledger | 20,000 | 1,253,912 in 150 s | 6,549 | 5,685 | 96% after about 140 s |
| Paced repairs and one substitute, B, new ledger | 17,000 | 706,006, all after 240 s of repair | 6,015 | 1,131 | 95% after about 290 s |
| And regions that stay on their substitute, B, new ledger | 17,000 | **None** | 16,777 | 376 | 90% after 190 s, and 99% after 330 s |

The rates differ, and 0.5.1 did not run at 17,000. The last regions are those of the busiest machines. The run ended before the last 155 were rebuilt.

- The first guess was that the moves did the harm. But after 0.5.1's repair had ended, the cluster still committed only 12,000 a second. **The repaired layout was the cost:** each triple followed on two further stores, and most of what a follower costs is fixed.
  So a triple now gets one substitute, on the machine with the most idle time. That store holds twice its share of the data, and large regions have half as many receivers. That was not timed.
- Forming new triples from all survivors would have the lowest final cost. It was rejected on paper: it moves a third more data, and a third of the machines would carry both layouts meanwhile.
- The second run collapsed late, with up to 1,800 packets a second on a machine. About 800 forced moves had each given a region a set of stores of its own, and no complete triple could take it back. The substitute now counts as a member for those.

## 468 machines

468 one-core machines, 15 gateways, 75,000 regions and 60,000 transfers/s for 230 s, of which a zone was lost for 90. The history workload ran beside it; its final verdict was not collected.
The lowest rate of 10 s was 52,750, and the scan p99 was 948. The meta leader was at most 45% busy, of four cores. 0.4% of the transfers got no connection, all at the one gateway whose host took 66% of its time.
A run of 40 s afterwards had no error, a scan p99 of 293, and one leader in each triple. One load generator read its transfers back, without a difference.
The history workload's migrations and index builds kept exceeding their timeout of 5 s. Each waits for the locks of all tables to drain, which took 2 to 3 s on 90 machines.

## A throttled triple, and an overload

A real-time process took 55% of the core of three partner machines for 30 s, at 20,000 transfers/s. The cluster fell to 4,400 to 9,300 a second, and 145,310 transfers got no connection.
The triple's writers took all connections of the load generators, so **the others were not isolated.** Latency was normal 10 to 15 s after the end. Its leader still handled 600 to 800 packets a second for a third of the rows ([K1265](bugs/K1265.md)).

With 48,000 more transfers a second for 15 s, about 33,000 committed. The first load generators' own backlog had not drained 30 s after that, so the server's time to recover was not separated from it.
[Slow quorums](slow-quorums.md) has both cases on one machine, with separate clients.
