# Old disks: proofs instead of a timeout

The proofs below still hold. [A later rule](abandonment.md) has replaced the skipping of voters.

## Problem

A restarted replica waited 10 s for an unreachable voter's report, and then resumed without it. With A restored from a copy, C lagging and B paused for 13 s, A and C elected a
leader that lacked acknowledged writes. The disk counter did not help for as long as A had been cut off from meta, because the counter stops rising then. B later acknowledged
appends without comparing them, since Raft trusts a follower's committed log, so leaders and followers answered differently. Two more timeouts had the same effect: a reported
log end bound the votes only for 10 s, or for 11 campaigns.

## Options

| Option | Verdict |
| --- | --- |
| Always wait for every voter | Safe, but a crashed process beside a failed node would stop its regions until an operator acts. |
| Ask the gateways what they have seen acknowledged | Votes, sweepers' decisions and membership changes reach no gateway. |
| Meta stores each node's fences and clean stops | A stop would need meta, and heartbeats would carry peer lists. |
| **The fence and the seal are on the node's disk, and meta stores only the counter** | Chosen. A record is true in each copy that meta accepts, because the counter rises before the record stops being true. Meta's state is unchanged. |
| **A sync count mirrored in `/dev/shm`** | Chosen for process crashes. It costs one key and one 16-byte write for each group commit. |
| Fences and seals for meta nodes | Rejected. The end of a fence would need the quorum that it blocks: with B fenced and C dead, A and B could never resume. A seal recorded at one peer is invisible to the other. |
| Fence at the first suspicion (0.6 s) | Each false suspicion in an overload would cost a write at meta. 5 s is a judgment, not a measurement. |
| With five voters, only enough reports to intersect each quorum | An unreachable candidate may hold a lost vote, and collect the others later. |
| Ban an abandoned node | It may hold the last copy of other regions, and a paused one talks to its peers before it hears from meta. |
| **A new range of terms after a skipped voter** | Chosen. The check is local to each replica, and also covers a replaced disk that returns. |

## What the design had to add

- A proof only says that the disk has all of the last run. A run that was itself recovering would pass its doubt on as a proof, so each unfinished recovery has a record.
- The term limit lived in memory. The replica now votes for itself in the adopted term, which Raft persists.
- Without the timeouts, an entry that no longer exists could block elections forever. Learners' log ends no longer count, and a blocked replica asks the holder again.
- A report from between the commit and the apply of a membership change could hide a voter. It is now marked provisional.
- A deposed leader could create a learner on a node that had been a voter since. A snapshot for a learner now follows a confirmation of the leadership.
- A mirror stays valid on one machine while a copy of the disk runs on another. For stores the counter shows that; the peers of a meta node remember its starts.
- The first request for reports covered the 1,024 newest region IDs that listed the node. It now covers the peer's replicas and tombstones among the newest 65,536, so an absent region is an answer too.
  And it goes to every peer that sends a heartbeat at the start, not only to the members of the local descriptors.

## The model

`TestOldDisk` has three replicas, one copy of one disk, and any number of crashes, reboots, clean stops and fences. It passes with 932,365 states for two terms, and passed once with
8,984,150 for three (54 s). Each of eight removed rules gives two leaders in a term or a lost entry, in 7 to 11 steps. Elections and commits are atomic in it, and it has no membership changes, no abandoned node and no second old disk.

## Real processes

With the faults of the first paragraph, a copy that was 8 s old and cut off from meta kept all 533 acknowledged rows, and one that was 0.2 s old kept all 17. The query during B's pause timed out, and `verify` passed.

## Repairs

`verify` left a differing replica answering until `--repair`, which deleted it. Keeping it as a voter that serves no reads would have needed a flag that follows splits and merges. It is stopped instead, which costs the region a voter.
Its rows go to CSV with stored keys and values, because a store has no catalog; a Pebble checkpoint would be cheaper, but nothing could read it.

## Fault runs

15 simulated seeds with only rollbacks of disks, unnoticed ones with an outage of 12 s, and crashes passed. So did 24 faults on real processes with old and empty disks, restarts of the cluster and lost majorities (5,273 commits).
