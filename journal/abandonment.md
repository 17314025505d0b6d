# Only an operator takes a voter out of a region

## Problem

In 0.2.2 a restarted replica stopped waiting for a voter once an empty node had that voter's name and address, or after `tessel node abandon`, a flag in memory that the voter's next heartbeat cleared.
Either way the old disk could return, so two histories of a region could meet. Four rounds of fixes added sync marks, timelines, forks, pending forks and a sole survivor to decide which wins.
They left lost writes ([K176](bugs/K176.md), [K155](bugs/K155.md)), unavailable regions ([K280](bugs/K280.md)) and repeated values ([K247](bugs/K247.md)).
The manual admitted incomplete transactions and stale indexes after the command.

K176 has the proof that no such code can be right: an old disk beside an empty one equals, bit for bit, a power loss beside a dead disk. The mistake was the requirement that the second case resumes by itself.

## Rule

No replica skips a voter. The command changes the membership, for good, after it has printed and recorded what may be lost. [Replication](../docs/replication.md#resumption) has the steps.

## Options

| Question | Option | Verdict |
| --- | --- | --- |
| How does a region resume? | Keep the skip, and make the flag durable | Rejected. Stale replicas of a moved region still form a quorum, and a region without a majority needs a second mechanism. |
| | Rewrite the descriptor outside the log | Rejected. The unapplied log holds acknowledged writes and splits. Discarding it loses writes after a plain power loss. |
| | Keep one replica, and copy it again | Rejected. It deletes the second copy, and doubles the traffic of the repair. |
| | **Halt all replicas, and commit the most recent log with one more entry** | Chosen. The others learn of it by the rule of any restart, which gains one condition and loses all skips. |
| Who may rejoin? | A new cluster ID in the handshake | Rejected. It drops each connection of the regions that serve. |
| | Tolerate stores that are down | Rejected. With an old routing table, nothing shows that such a store lacks a later history. |
| | **Meta lists the stores that have reported** | Chosen. A store joins before it opens its replicas. Each node keeps a copy, for a meta group on old disks. |
| What fails afterwards? | The whole database | Rejected. Other regions are to keep serving. |
| | Only the resumed regions | Wrong. An index disagrees with rows in another region, and a lost outcome rolls back locks anywhere. |
| | **Tables, by key ranges and by locks** | Chosen. The record comes with each timestamp, so a statement pays one atomic load while there is none. |
| What about statements in flight? | Raise the region's GC safe point | Rejected. Outcome look-ups below it have no answer, so the locks of the lost transactions would stay. |
| | Check again at the end, under a lease | Rejected. Stale reads would need the meta group. |
| | **A lowest read timestamp in the descriptor** | Chosen. As a rejection by the read barrier, it made old readers retry for 10 s and stopped garbage collection, so the store reports a snapshot that is too old. |
| Which IDs are unused? | Skip 65,536 tables and 100 columns | It was a guess. Now the highest IDs come from the rows: the table is read anyway for its indexes. The first margin stays, for IDs that only a node's memory has. |

## What the tests found

- Two stores, each abandoned in turn around an old meta disk. The survivor had a proof and was in each quorum, so the plan said that nothing was lost. A store that an unverified meta state lists now makes each resumed region doubtful.
- `TestAbandonment` loses a disk amid splits, merges, moves and power losses. 11 of its first 100 seeds failed. In ten, a store that had not yet applied a split counted as a lost replica of the new region, which marked tables for nothing; the tombstones now tell the two apart. In one, the resumed meta group gained a voter before the command had finished.
- Further seeds showed [K360](bugs/K360.md), and two faults of the plan. A voter without a replica counted toward a quorum, although its snapshot was blocked by a stale neighbor. And the child of a split inherited its parent's halt, which never ended if the child had a quorum elsewhere.
- An old disk can have the only replica left of a region that has since moved to the abandoned stores. Its descriptor names none of them, so the tombstones of its former members now show that it must resume.
- An abandoned store's last writes are often only in its log, so it applies that before it saves its rows.

## Cost

- A power loss beside a dead disk needs the operator, also if an empty node has replaced that. So does the meta group. 1 of 400 seeds of `TestSimulation` needed it, where a disk was lost 160 ms after a power loss.
- A meta group without a proof waits for each store, where half sufficed. Otherwise old meta disks and a clock that is behind could repeat timestamps. Refusing the repeated range when a late store reveals it was rejected: its peers serve the same rows before they hear of that.
- No node can tell that case from a restored copy. So the tables fail until their indexes are rebuilt, unless the operator passes `--disks-are-current`.
- Each other store must be up or be given up too, and an abandoned store returns only as an empty one.
- A range whose only replicas are overlapped by a newer region stays unavailable, although they have its earlier rows. That takes the loss of two replicas while the third lags by a split and a move. With ranges that had no replica at all, it was 59 of 600 seeds of `TestAbandonmentWithLoss`, which moves several regions a second. 0.2.2 split such a region in some cases.
- On processes, the command took 0.8 and 1.0 s for 3 and 5 regions, and 3.7 s for the meta group (one run each, on a shared machine).

The first change deleted 1,276 lines of source, 798 of them in `replication`, and added 1,409, of which 318 are in `replication`; the rest are mostly the command, outside the Raft path. The marks of tables added 347 and deleted 96.
Raft batches, heartbeats and write responses lost their sync marks. `divergence.go` and `enterTimeline` stay, for the logs of earlier releases and for a survivor that has applied more than the chosen log.
