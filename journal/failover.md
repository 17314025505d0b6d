# Failover within 1.5 s, every time

## Problem

After the loss of a store, the longest wait of any client had a median of 0.9 s, but 23 of 87 losses took over 1.5 s. A stalled disk
took 2.4 s, and a partial partition lasted until it healed. Real processes give about 12 faults a minute, and no account of why one was slow.

## Method

`TestFailover` injects 15 kinds of fault on virtual time and fails if a client waits too long. A temporary overlay logged every change of
role, every slow call and every retry, and only the logs of failed seeds were kept. Each was read until its cause was clear. The
tail had no single cause, and no one cause appeared in more than a few faults of a thousand.

| Fault of a store | Before: count, median, maximum | After the first changes | At the end |
| --- | --- | --- | --- |
| Power loss | 31, 0.92 s, 1.52 s | 112, maximum 3.69 s | 162, maximum 1.03 s |
| Stalled disk | 26, 2.47 s, 2.98 s | 113, maximum 2.13 s | 174, maximum 1.07 s |
| Partial partition | 32, 2.50 s, until healed | 119, maximum 2.14 s | 157, maximum 1.56 s |

The middle column is worse than the first where it has more samples: 30 faults do not show a tail. The changes were not measured one by one.
The waits in the next table are those of the trace that led to each.

## Causes

| Wait | Cause | Fix |
| --- | --- | --- |
| +0.8 s, by reasoning | Two candidates granted each other's pre-votes, and then each voted for itself | One of two tied candidates does not answer. A replica with a longer log campaigns at once. |
| 0.9 s | A gateway waited 200 ms to ping, and 700 ms for the answer | 600 ms, counted in the monitor's own intervals. Any response restarts the count. |
| 2.2 s | After a failed ping, an exchange called the same store twice more: a task, then a release | Calls to a failed store fail at once, until it answers a ping |
| 1 s | Barrier probes, snapshots and merge checks waited for their own timeouts | A suspicion cancels them |
| 2.5 s | A sync counted as stalled after 2 s | After 500 ms, followers of a region with work replace the leader, if the other disks form a quorum |
| 2.1 s | That leader's heartbeats, on the same aligned tick, ended each campaign | It sends none, and accepts no proposals |
| Until healed | A gateway could not reach a leader that its followers could | A follower relays the calls |
| Until healed | A leader could not reach the oracle for its floor | It hands over the leadership after 900 ms |
| 1 s each | A follower that was cut off retried its barrier, and follower reads never tried the leader | Rejection after 100 ms of refusals; every third attempt goes to the leader |
| Until healed | A store looked up outcomes, or waited for locks, behind a partition | It asks its caller after 150 ms. A leader without a quorum ends lock waits. |
| 5 s | A follower had missed a change of leader, and ignored pre-votes to protect the old one, whose node was live | A pre-vote from a later term ends that protection |
| Up to 10 s | A replica that a snapshot had installed waited for the report of the failed node, within 10 s of its own node's start | It inherits its predecessor's state. A region whose ID was allocated after the start needs no reports. |
| 10 s | A restarted replica waited for a node whose disk had been replaced | It does not wait for a replaced node |
| 1.8 s | A merge kept its right region frozen for 1 s, for a lagging replica | 600 ms, and the unfreeze follows the abort without a tick |

The 5 s case was an `empty-disk-store` right after a `stall-disk-store`, like the unexplained 5.1 s of [fault-testing.md](fault-testing.md).
No log of that run is left to confirm that they are the same.

The test also found a wrong error: a store with an empty disk answered a fragment at its predecessor's address, and the scan failed with XX000.

## Wrong guesses and regressions

- Split votes were the main suspect. No trace showed one, but the tie-break was in place before the first trace was read.
- Backing off the pings of a failed store, to protect an overloaded one, delayed its use after a restart by up to 2 s. Now only stores that
  no work waits for are pinged less often.
- A slow leader first told its followers to forget it. When all disks stalled together, it knew of its own a tick before theirs, and caused
  useless elections. It now only wakes them, and they decide.
- Skipping the reports during a node's first process would have fixed the 10 s case in the test. A disk copied just before that process is
  indistinguishable from a new one, so the rule uses region IDs instead.

## A saturated machine

Ten processes and four busy loops were pinned to one core for 60 s, under the history workload. One run each, on a shared machine:

| Version | False suspicions | Campaigns | Longest query |
| --- | --- | --- | --- |
| Before all of this and before low-priority query threads | 0 and 2 | 0 and 19 | 1.7 s |
| With both, threads at nice 10 | 154 | 1,909 | 6.0 s |
| Heartbeats from a goroutine that takes no replica's mutex | 37 | 244 | 7.1 s |
| Also nice 5, 2 or 0 | 0 | 0 | 1.3 to 2.3 s |

A low-priority thread that holds a mutex, or that the garbage collector waits for, stops its whole process. The peers' ticks are
punctual meanwhile, so their timeouts do not grow.

## Faults back to back

On saturated cores and without an interval, 47 of 212 losses took over 1.5 s. Two methods separated the causes.

**A control.** `--faults none` holds no fault. With four clusters on 8 cores, 9 of 66 such periods had a wait above 1.5 s, up to 3.3 s. In the traces of slow faults
that were read, elections ended about 1 s after the fault. The long waits were spilling queries that need over a second anyway, and bursts of writers that take turns on one row.

**Virtual time.** An overlay changed `TestFailover` to 10 faults of a store per seed, each 100 to 800 ms after all nodes were live again, with syncs of 5 ms. It logged each replica that
could not serve for 400 ms, which also finds the blocked regions that no client happened to need: 19 faults left a region waiting for a report, and clients noticed 7.

| Wait | Cause | Fix | Why only timing changes |
| --- | --- | --- | --- |
| 3 to 5 s; 10.7 s in its test | A restarted node creates the replicas of missed splits while it catches up, one generation per tick. Each waited for the report of a voter that had failed meanwhile. | The first request to a peer also covers the 1,024 newest region IDs. Such a report is used if the peer is suspected. | It is the report that the replica would have got had it existed at the start. A replica with a predecessor in this process does not use it. |
| Until healed (3.9 s) | A partial partition began as a move entered joint consensus. The leader reached only the outgoing voter, which refused all pre-votes. | That leader sends inquiries instead of heartbeats | It starts an ordinary election |
| Until healed (3.5 s), at most 5 s | A follower had missed a move, and trusted a leader whose node it did not monitor | It grants pre-votes | The same |
| 2.1 s | A leader with a stalled disk processed no more messages, probably because all workers waited for a sync. It kept its proposals until the gateway's ping failed. | The ticker ends them after 300 ms more | Queued ones are rejected, and appended ones get an unknown outcome, as after any timeout |
| See below | Raft defers pre-vote grants, even a replica's own, until the log writer is done. Each campaign then discarded the last one's answers. | Grants go out at once. An election gets four sync durations, counted from the vote. | A pre-vote changes no durable state |
| 15 s, then "no reachable meta leader" | Each probe that took over 500 ms switched to a relay, which cancels all calls. With responses of 900 ms, none ever completed. | The timeout doubles after each round, up to 4 s. The first call then takes 3.6 s, and later ones one round trip. | Only a timeout |

Each has a test that fails without its fix. The last was found by reading and reproduced on virtual time; no log shows that it caused the error of [fault-testing.md](fault-testing.md).

| All syncs take | From a crash to a new leader: before | After |
| --- | --- | --- |
| 230 ms | 1.2 s | One election |
| 370 ms | 2.9 s, two elections | One election |
| 830 ms | None within 60 s | One election |

| Longest wait | Count | Before: above 1.5 s, maximum | After |
| --- | --- | --- | --- |
| Virtual time: crash, power loss, pause or isolation of a store | 1,044 | 10, 5.09 s | 0, 1.47 s |
| Virtual time: stalled disk | 275 | 3, 4.40 s | 0, 1.31 s |
| Virtual time: partial partition | 281 | 2, 1.57 s | 2, 1.63 s |
| Saturated processes: store | 98 | 16, 2.97 s | 19, 3.89 s |
| Saturated processes: meta leader | 97 | 9, 2.47 s | 3, 2.17 s |
| Saturated processes: no fault | 33 | 5, 3.29 s | 4, 2.01 s |

The virtual runs are seeds 101 to 260; a seed does not fix the interleaving. A run before the last two corrections had 5 waits above 1.5 s, one of them 1.8 s on a contended row, so 0 is not a bound.
In about 10 seeds of each run a statement timed out; after the changes, only `verify_replicas`, which needs every store.
The real runs were two old and two new clusters together on the same 8 cores, twice for 4 minutes. **They show no gain**: these causes affect under 1% of faults, and the lack of CPU time over 10%.

A wrong first version extended an election on each tick while the replica had a pending log write. A follower defers its completions, so it never campaigned; `TestRandomLossOfNode` caught that.
Ending a slow leader's proposals on the first tick failed two tests: it knows of its own disk before it knows of the others.

## Left as it is

- The 3.9 s above was a query during `isolate-store` that ended after the healing. That run had no trace, and 171 traced isolations of the old code took at most 2.2 s. It is not explained.
- After a partition heals, delayed pre-vote grants can make a stale replica raise the term. The region then has no leader for about 0.5 s.
- A refused connection could prove a crash at once, and save 0.5 s. A power loss gives no such sign, so it would not lower the bound.

## Partial partitions, and two old seeds

The bound of a partial partition had been raised to 3 s, and is 1.5 s again. An overlay logged each call over 90 ms, each retry and each replica without a leader.

| Cause | Wait | Fix |
| --- | --- | --- |
| A node tried its paths to meta one after another | 500 ms for each cut path | The others are probed once the first has taken a fifth of its timeout. |
| A follower that was cut off from its leader held each read, and gateways kept choosing it | 128 ms for each statement | It rejects reads at once after a failed campaign, or without a live quorum. |
| A store asked its owner for outcomes after its calls to meta had already left that gateway | 0.7 s, at any time during the partition | The router skips the gateways that the path to meta avoids. |
| The release of a row lock was lost with the link | The lease, 2.5 s | It is repeated through a relay if the store fails within 1.2 s. The first version chose no relay for a store that had just handed over its leadership. |

Each row is one run of consecutive seeds from 100, with these faults only. The commit path and the row locks changed between the runs, so the gains of the fixes were not measured one by one.

| Code | Partial partitions of a store: count, maximum | Of the meta leader | Paused store | Waits above 1.5 s |
| --- | --- | --- | --- | --- |
| Batches, before row locks | 225, 1.62 s | 86, 1.55 s | 89, 1.71 s | 4 of 400 |
| Row locks, and the first two fixes | 185, 3.53 s | 65, 0.99 s | 70, 1.51 s | 8 of 320 |
| All four, without the choice of a relay | 185, 3.12 s | 65, 1.23 s | 70, 1.87 s | 4 of 320 |

**The bound is still missed.** Each of the four waits of the last run was a commit, and their traces show waits for row locks that follow one another after the 0.7 s of the failover.

With all fixes, guards in prewrites and all 17 kinds of fault, seeds 1 to 60 had 10 of 240 waits above 1.5 s, at most 2.54 s. Two were in the 27 partial partitions. All ten were commits, and nine of them
writers of a burst; they were not traced. Graceful stops, which have no failover, reached 0.99 s.

Two options were not built. Moving the leadership to the follower that reaches both sides would let every replica serve, but one follower's broken link would then change the leader.
A store could hand over its leaderships once a gateway needs a relay for it, but an overloaded cluster would then move leaders by itself.

**Seed 3021012.** A store that had restarted created a missing replica during the partition, and that replica waited for the isolated voter's report. The store had not asked that voter,
if the region had been split off and moved while it was down; `TestMissedSplitDoesNotWaitForNewVoterThatFailedAfterRestart` shows it, and [old-disks.md](old-disks.md) has the fix. The seed then passed 13 runs, with at most
1.56 s in the zone partition. That proves little, because it had failed in 2 of 178.

**Seed 467** still fails: 2 of 17 runs had a wait above 1.5 s, at most 1.98 s. Its bursts of 28 writers contend for a few rows, and the network delays one write in a hundred 30-fold. In two traces, the writer
was in the queue of a row lock while the holders before it met such delays or the failover. No timeout of the replication expired after the election.

**A needless election.** A test of the journal failed in some runs on one core, because the leader changed 5 s after a restart. Both followers had woken, by a pre-vote and by a change of liveness, just as
the leader went idle, and took its silence for a failure. A follower that is awake now asks its leader after 2 s.

## What the port of `4dbd9b3` did not take

"Partial partitions, and two old seeds" has the figures of that commit, which missed the bound. The fixes of 0.2.x for the same causes were kept where both had one, with their tests.
Not taken: the choice of the relay with the oldest failure ([batches](batches.md)), and the split of `replication` into packages, which would have replaced the code of the old-disk fixes.
