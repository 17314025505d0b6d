# A control plane for 3,000 stores

## The problem

With 2,940 stores on 980 one-core machines, the meta group elected 17 leaders in 6 minutes and `ledger init` failed twice. Each store had three long polls open, downloaded the whole
directory, and made a proposal of each heartbeat and report. 113,000 splits caused 203,000 moves, and 23,000 new regions merged again.

## The scale test

`TestFleetStaysWithinItsBounds` runs the production code on virtual time: three stores on each machine, three zones, 55 µs of a machine's time for each packet, and up to 2 s for the first
packet between two machines. It presplits two tables. It counts, but it does not charge CPU time, so its durations are lower bounds. It does not reproduce the elections, whose cause was never
traced: the old code kept its leader on 90 simulated machines, and was not run on more. Single runs:

| 90 machines, 3 gateways, 4,500 regions | Before | Owners and batches | Also triples, the spread tree and lazy sizes |
| --- | --- | --- | --- |
| Idle: meta proposals/s | 523 | 14 | 14 |
| Idle: packets/s of the busiest meta node | 1,422 | 181 | 182 |
| Idle: its connections with stores | 834 | 0 | 0 |
| Idle: a store's Raft peers; its packets/s with them, at most | 6; 69 | 4; 46 | 2; 23 |
| Presplit: meta proposals/s | 1,528 | 131 | 44 |
| Presplit: packets/s of the busiest meta node | 6,625 | 2,420 | 1,534 |
| Presplit: most stores that one store talked to | 70 | 76 | 37 |
| Presplit: seconds; moves | 22.4; 1,458 | 23.1; 1,473 | 17.6; 1,626 |

The first two columns differ in Raft peers only by chance: both have wide copysets. The last column has more moves because it spreads the smaller table over all stores.

On 981 machines with 15 gateways, before lazy sizes, 150,092 regions took 21.5 s, 17,661 moves and 47 proposals/s, with no election. The busiest meta node had 8,216 packets/s meanwhile, and 933 when idle,
about 60 for each gateway. That run failed the test's first guess of 30 for each gateway. With lazy sizes and one leading store in each triple it passed: 22.9 s, the same moves, 46 proposals/s and 9,591 packets/s;
537 packets/s when idle. In both runs one to three replicas that a move had left behind logged that they could not serve.

## Owners

A gateway serves the meta methods that stores call, so the store's client only changes its address.

- **Who dials.** A gateway could have polled its stores over the connections that it opens anyway, with no new port. But gateways must reach each other for writes too, and a store that dials can choose its standby without waiting for anyone.
- **The list of gateways** comes with heartbeat responses, behind a fingerprint. A watch would have needed tombstones for the gateways whose records are deleted.
- **The directory.** Serving the whole of it from the owners would be quiet in a steady state. But stores that start before the gateways would fetch 2,940 entries each from the meta nodes, an estimated 500 MB. So a store follows only the IDs that it has looked up.
- **No storm at a meta failover.** A store asks its relay whether the leader has answered it within 2 s, not for a call to the leader. Otherwise every election would send all stores to dial the next relay.
- **Without gateways** a store uses one meta node, which forwards without merging. Merging there could make two followers wait for each other's batches.
- **Timestamps** keep their order, because a store's request joins only a request of the gateway that has not been sent.

The test found a probe timeout that stayed doubled after a slow start. A store then took over 3 s to leave a dead owner, and meta marked it as not live. Each heartbeat response now resets it.

On 90 real machines meta still wrote 170 entries/s under load. A region is reported when its size changes by a sixteenth, which a presplit region of 15 KB does every second: an estimated 120,000 updates a second
at the full rate. Changes under a sixteenth of the *region size* now share a budget of 3,200 a second, unless the region has doubled, which the planner must know after a load. The same run showed that a store of a wiped cluster could report its regions to the new one; reports without a registered store are ignored.

## Copysets of three

Each Raft peer costs about 12 packets/s when idle, and a tick's messages under load. A triple has no member to spare, which raised three questions.

| Question | Choice | Rejected |
| --- | --- | --- |
| Where does a lost store's replica go? | To a spare, else to one of the next 12 copysets. It returns when the triple is complete again. | The lightest store anywhere gives the survivors a peer for each region. Moving the whole region to another triple copies three times as much. |
| Uneven zones | Wide copysets, if over an eighth of the stores would be spares | Triples with two stores in one zone would not survive its loss |
| A machine's stores join one by one | Triples without replicas form anew whenever a store joins | Remembering partners fails when a partner's next store is late |

Forming the triples of 2,940 stores takes 29 ms, and checking them after a change 4 ms.

## Presplit

Creating a range on its target stores would need a new log command that gives up an empty range, and a second way to bootstrap replicas. Moving one empty region for each store reuses the tested protocols, at three moves each.

- Each store leads one run of consecutive regions, so no leader transfers follow. With one run for each copyset, two thirds of all regions would have needed one.
- Runs travel along a tree with a fan-out of 8 and no barrier between levels. The nine runs of a machine use the same tree, and so the same links. The old rounds scattered each seed to a random target.
- There is no job record. The plan depends only on the keys and the copysets, and the routing table shows the progress, so the client's repeated call resumes it. That call first renews the merge holds that a lost response left out.
  It used to fail instead: the client's 15 s counted from its first error, even if a healthy attempt had run for minutes since.

A machine that its peers cannot reach showed that each retry of a move removed the learner and added it again: 75 epochs in 10 s, also on a link that was only slow to start. A retry now keeps the learner.
With one of 24 machines cut off, the first table takes 19 s and the second 8 s; both took 29 s before.

Once one store led all regions of its triple, a cut-off machine exposed another loop. Its idle leaders did not know that they were replaced, answered a transfer to themselves as done, and the balancer repeated
270 transfers a second. Meta now refuses an answer from an earlier term, and a transfer that stalls excludes the machine like a move.

## Slow machines

On 90 real machines, a quarter needed two to three times the CPU for the same work, and set the p99. Heartbeats now carry the machine's busy share, and meta gives a busy machine's triple to a partner, at first assuming that
leading one triple is 45% of the work. The choice is in the node's record: derived anew, it would send tens of thousands of leaders back at each meta failover. In the scale test a slow machine leads nothing after 4.2 s.
In a model with 10% of noise, where leading costs 55%, nothing shifts back. The gain on real machines is not measured here.

A machine's speed for hot regions is its CPU time against the median, and is frozen while it has any. Subtracting their estimated cost instead would, if that is too low, make every machine that takes one look slow.

A forced move first put one replica on a neighbor for a minute. Under 400 forced changes a minute, stores on the real machines then had 14 peers. It now moves the whole region, at three moves instead of two.

## Skewed writes on 90 machines

At 25,000 transfers/s the median machine led 550 Raft entries/s and the busiest up to 1,990, and placement made about 900 moves a minute besides the forced ones.

**A wrong guess:** that a presplit's contiguous runs put the warm Zipf keys on a few triples. Regions of equal size have about equal entry rates, except the last one of a large merchant.
In two runs, each machine applied 1,479 to 1,881 entries/s. What remains is the runs' granularity: half of a table is four runs on some machines and five on others, about 1,520 against 1,700 entries/s.
Twice as many runs would even that out for twice the moves, and were not built. The busiest leaders were machines that the slow-machine rule had given a second or third triple.

**Leader shifts.** A regression over these 180 samples gave 8 to 26% more CPU time for each led triple, depending on the proxy for a machine's speed, and 11% with both proxies. The rule assumed 45%, so a machine that led nothing looked
too slow to take its triple back. Speeds drift: fsync times of two runs had a correlation of 0.44. A constant of 20% made triples alternate in the model where leading costs 55%, so each shift now measures the share for its three machines.
Each further triple needs a larger difference, since its requests queue on the same core.

**Moves.** Half were by load. A row counted 40 µs and a prewrite 100 µs, against about 18 µs by the regression and ten times that. The other half were by count: `accounts` has under 7 regions for each triple, so each hot region that arrived displaced a cold one.
`skewed_load_test.go` models the run on the scheduler, with splits by size and forced changes. Single runs; each moved region is three moves:

| Regions moved by load + by count in the first 60 s; splits by load | 90 machines, 25,000/s | 981 machines, 200,000/s |
| --- | --- | --- |
| Before | 82 + 72; 52 | 296 + 46; 45 |
| A row costs a tenth of a prewrite | 21 + 36; 6 | 226 + 40; 66 |
| Also: hot regions do not count, and triples may differ by the square root of their count | 21 + 1; 6 | 229 + 2; 66 |

On 90 modeled machines the busiest is within 6% of the median after 10 s. On 981, about two moves a second remain: the filled regions of the two busiest merchants. The machines of the busiest one carry 2.3 times the median load,
of which their cold regions are two fifths. Moving those away would take about 460 regions for each group of three machines, and was not built.

The last region of a table also moved during a presplit, as if it were growing. That made the scale test exceed its bound on moves in some runs.

## On the code of 0.2.2

The design above was written on 0.1.0. It came to 0.3.0 with these differences:

| Part | Change | Reason |
| --- | --- | --- |
| Leader shifts by busy share, and the speed of machines for hot regions ("Slow machines" above) | **Not taken**: about 320 lines, a field in each heartbeat and one in the node's record | Their gain was never measured alone. A store with slow round trips already gives up its leaders; one that is only short of CPU keeps them. Commit `4dbd9b3` has the code and its six tests. |
| A store's start | It asks all meta nodes for the leader, as in a small cluster, but loads no directory before its first heartbeat | The refusal of a foreign cluster needs the answers of a majority. The download, not those calls, is what grows with the square of the cluster. |
| Relayed calls | Carry the highest known timestamp and region ID of each store | They are the evidence of an old meta disk ([K46](bugs/K46.md), [K47](bugs/K47.md)) |
| Reports of an earlier cluster | No filter by registered stores, and not its test | The handshake and the origin of regions refuse them |
| A move to an unreachable store | Ends at once in a cluster with wide copysets, and excludes the machine after 10 s among triples | An immediate end rests on a suspicion, which a slow first packet also causes |
| A presplit that is still interrupted after 15 s | Leaves the seeds that are split off to the balancer | A move starts over with each leader, so progress in the routing table alone does not guarantee an end |
| Machines | Are named by zone and name | [K157](bugs/K157.md) |

The scale test with 90 machines then gave, in one run: 4,500 regions in 12.6 s with 1,611 moves and 46 proposals/s; when idle, 14 proposals/s, 227 packets/s at the busiest meta node, no connection between meta and a store, and two Raft peers for each store.
With 66 real store processes and 3 gateways on 3 cores, a presplit into 1,000 regions took 3.4 s and 192 moves, the connections to the meta nodes fell from 249 to 29 within 95 s, and the kill of a gateway marked no store as silent and failed no statement.
