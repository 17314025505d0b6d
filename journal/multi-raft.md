# Multi-Raft: what runs per node instead of per region

## The problem

A store holds up to 15,000 replicas. Raft as usually run costs a tick and four messages per region every 100 ms (about 10 µs,
so half a core for 5,000 leaders that do nothing), an fsync per region and write, and six messages per region for a follower read.

## Elections without ticks

Options:

1. Tick every group and coalesce the heartbeats. Messages shrink, but the CPU per region stays.
2. Stop ticking idle groups, and keep Raft's timers and `CheckQuorum` for the others. The library's leader lease counts ticks, so an
   unticked follower ignores votes for ever, and every wake-up has to repair that.
3. Never tick followers. Detect failures per node pair, and call `Campaign`. Tick a leader only to make it send a heartbeat.

I built only 3. `CheckQuorum` is off, and its useful half (ignore a pre-vote while the leader is live) is ten lines that ask the node's
failure detector. The follower does not forget a suspected leader, it only stops trusting it, so a false suspicion that ends before a
majority shares it changes nothing.

A group goes idle by a handshake: a heartbeat proposes an index, and followers that have committed it agree. Without it, a lost
commit notification of a split would leave a follower without the child for ever. A follower that is not idle and hears nothing for
5 s campaigns, which covers each case in which a leader stops leading on a live node.

Measured on 6 stores with 26,657 regions, under load: after `kill -9` of a store with 4,400 leaders, the longest gap between commits was
642 ms, with 5,667 campaigns. The store restarted in 1.5 s. There were no false suspicions while the machine ran at a load average of 25 to 45 on 32 cores.

Wrong guess: I extended the suspicion timeout by eight times the worst recent lateness of the node's own ticks, to ride out saturation.
A node resumed after SIGSTOP took its one late tick for saturation, and was 2.4 s late for the next failure. It now takes two late ticks in a row.

Aligning the ticks of all nodes with the wall clock lets a process wake once for all its peers' heartbeats: 15 idle stores went from 0.75 to 0.57 cores (one run each).

## A barrier without ReadIndex

The first design had the leader confirm its term with its peers, then answer: two round trips for five voters or a learner. But the
two halves need no order. Any leader of a later term needs a vote that is cast after a confirmation, so after T was issued, and it
takes a floor above T. So the reading replica asks the leader for the index and the other voters for their terms in parallel,
with one kind of request that never blocks. A slow region cannot delay the answers for the others in its batch.

The replica counts the quorum in its own configuration, which may be old. That is checked for free: the index covers each membership change in the
leader's log, and the barrier fails if the epoch has changed once the index is applied.

The index was first the leader's last index. A busy region always has an entry in flight, so every read waited for a round of
replication. Only entries with a commit timestamp and changes of the region need that; a prewrite in flight is acknowledged after
T was issued, so its transaction commits above T. The index is now the later of the commit index and the last such entry. I did not measure this change alone.

Barrier and capture over 15,000 idle regions cost 3.2 µs of CPU a region, nearly all cache misses. Quorums as bit masks, one
lock acquisition less, and the fields of a read next to each other made it 2.4 to 2.5 µs.

## No uninitialized replicas

The usual design creates an empty replica when a message arrives, which can vote, and which a split must then merge with. Here only
a split or a snapshot creates a replica, so that class of bugs does not exist. The price is a liveness hole: if one voter never
applies the split (its parent got a snapshot instead) and another fails, the third cannot be elected, and only leaders send snapshots.
So snapshots are sent outside Raft, by any replica: applied state is committed. Installation replaces the whole `RawNode`.

A new region needs no election either. The split entry names the leader of its first term, and that replica casts the votes
locally, after a sync. 50 children accept writes with no campaign and no lost append.

Reading the library showed that with asynchronous writes it sends vote requests before the candidate's own term is durable, and counts
two remote votes as a win. After a crash the same replica could lead the same term with other entries. Vote requests now wait for the sync.

## Merge abort

The right region may unfreeze only on proof that the merge can never commit. My first proof was "the local left replica has a higher
epoch and has not absorbed me". It is wrong: the left replica may have skipped a merge and a later split by a snapshot, and two such
nodes are a majority of a region that no longer exists. Recording the epoch of the last merge fails once the left region splits or moves away.
Now the left region records the attempt, and can do nothing else until the attempt is committed, or aborted and the right region's epoch has risen.

## The bug that the tests missed

The cluster simulation left a region without a leader for good in about 1 of 4,000 seeds, always just after a store vanished during a move.
My random test passed 200 seeds because its crashed nodes always came back. A test that loses a node for good found nothing in 300 seeds either, until
each peer got a different prefix of the node's last messages; then 3 of 600 seeds failed.

Only the demoted replica had learned that joint consensus was over. It had the longest log, and as a learner could not campaign. The
others were still in joint consensus and needed its vote, which it refused to shorter logs. Replicas without a leader now send each other their
commit position (with their term, or a stale leader could get a false acknowledgement): 0 of 1,200 seeds.

A second cause, 1 in 8,000 seeds: a partition held back the heartbeat that proposes to go idle, and it arrived after the followers had begun to suspect the leader.
They went idle, the leader never returned, and no change of liveness was left to wake them. Being idle now requires a live leader.

## An old disk forgets who to ask

A restarted replica asks the other voters for their logs, in case its disk has lost confirmed writes. One simulation seed lost a committed row in about 1 of 1,000 runs, on all
copies, just after a disk was rolled back by a few hundred milliseconds. I first suspected that a replica applied a split twice and led the child's first term twice; that path holds.
A random rollback test of this package passed 104 seeds. The hint came from a log line of a leaderless region, which showed a healthy follower five entries behind, through a whole move.

The lost writes had included that move. The replica asked the voters of its old descriptor: one was removed and reported nothing, and the other lagged. Those two were a majority of the
old configuration, and elected a leader without the entries that the rolled-back node had committed together with the new replica. Reports now carry the descriptor and the tombstone. The replica asks the
members of the newest descriptor, and does not finish while one of them says that it was removed. With a lagging node added, the random
rollback test fails 8 of 300 seeds without this rule, and 0 of 450 with it. The alternative, a sequence number in every message so that peers recognize any rollback,
would close the whole class, but needs a node to wait for its peers before it registers. It is not built.

That fix had a bug of its own, which needed no old disk. It also waited while a *learner* reported itself removed. After a power loss just behind a move, the removed node has its
tombstone, while the survivors have the removal only in their logs. All waited for a newer descriptor that none would apply without a leader. Only a removed voter can hide a new voter, so learners no longer count.

The limit on votes had a liveness hole too (1 of 360 seeds of the test that loses a node). A replica refused every log shorter than the longest reported one for as long as its holder was live,
but the holder had been demoted and never campaigned. The holder now gets about 10 s to win; only the reported commit position binds for good.

The same forgetting could leave a region frozen: the left leader took the absence of the right replica as proof that it had resumed. That now takes a majority.

## Do the tests notice a broken rule?

I removed 26 rules one at a time (floor refresh, quorum, follower wait, epoch checks, fsync, vote limits, tombstones, ...) and ran the scenario tests. 21 were
caught. Four survivors were masked by a second mechanism, and got sharper tests. The fifth, log retention during a snapshot, was masked by a bug: the estimate of a
learner's lag ignored truncated entries, so a learner that needed another snapshot was promoted. The scenario tests also found that the message meant to raise a
restarted replica's term was a local type that Raft refuses; the error was discarded.
