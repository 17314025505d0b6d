# The packets and fsyncs of a write on a large cluster

[Batches](batches.md) have since replaced the deferred resolutions and the random primary key of a group.

## The problem

On one machine, a commit group has 50 to 100 members and every store gets work from each, so messages and fsyncs are shared. On a hundred
small machines nothing batches by itself: a write finds its region idle and its store's peers quiet. It cost 16 Raft messages, 12 of them in
frames of their own, and a sync on three nodes for the prewrite and again for the resolution. Packets, not rows, were the limit.

The floor for a prewrite is a request, a response, two appends, two acknowledgements and three syncs. Nobody waits for the rest.

## What was built

| Change | Cause that it removes | What it costs |
| --- | --- | --- |
| **Withheld commit notices.** The commit index rides on the next append, or on the heartbeat that proposes to go idle. | A third of Raft's messages | A follower applies later, so its read barrier must ask for the notice |
| **Deferred resolutions.** A busy gateway sends them one-way, with its next request to that store or after 25 to 50 ms. The leader holds them for the region's next entry, or 20 to 40 ms. | A call and a log entry for each locked region | Locks live longer, so more reads look up outcomes. A lost one waits for the sweeper or the next writer. |
| **Background messages and log writes.** An entry of only resolutions, the heartbeat that proposes to go idle, and their responses leave with the next urgent batch or peer heartbeat. They start no fsync. | The packets and syncs of resolutions that found no prewrite | Up to half a second until such an entry commits. To Raft it is only a delay. |
| **One connection for each pair of nodes.** The node with the higher ID answers on the connection that the other has dialed. | On two one-way connections, four of five batches were answered by a TCP acknowledgement in a packet of its own | A node dials for itself if that connection was silent for 4 ticks |
| **A random primary key** among the inserted ones: of four candidates, the one whose region has the fewest writes | The smallest key of a group belonged to the hottest region, whose store then answered the outcome look-ups of every scan | |
| **Inline locks.** Up to 1 KiB of a region's newest locks is stored with its applied index. | A lock record and its deletion: two of an entry's three bookkeeping insertions into the memtable | Each apply batch writes them again |

The first version deferred only the resolutions of groups with several members. On a large cluster many batches have one member, so most
resolutions stayed urgent. Now any other commit in progress on the gateway is enough. An idle gateway still resolves at once, because
no later request would carry the resolution.

## What is known of the gains

The counts above were taken while each change was made. No change has an alternating timed comparison of its own, except the first
form of carried resolutions (18% of the stores' CPU, in [group-commit.md](group-commit.md)). That file also has the cost of a transfer with all of them.
