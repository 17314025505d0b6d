# Shortcuts of the read barrier

## Rows need no leader

The barrier gives two facts: the replica has every lock or version that commits by T, and no primary commit at or below T can follow. Only
an outcome look-up needs the second. The first needs only the entries that were acknowledged before T was issued, because a transaction
requests its commit timestamp after all its prewrites. So a read of rows passes if

1. the replica applies the log that it had when the barrier began,
2. after that beginning a quorum, with it, reports last indexes that it has applied, and
3. its epoch is unchanged.

Suppose that an entry above its applied index was committed before the barrier began, and take the first such commit. That leader had applied
no more than the replica has, and at most one membership change less. Quorums of adjacent configurations intersect, and a committed entry is
never truncated, so a member would have reported a higher index. Terms play no part: the comparison also works during an election.

What is easy to get wrong, each with a mutation that a test catches:

- The result must not raise `safe_ts`, or an outcome look-up would skip the leader. It has its own timestamp, which any epoch change resets.
- A replica with an old disk may have lost an acknowledged entry. It reports nothing until its log has reached those of all other voters, or has
  an entry of a later term.
- **A one-phase commit would break it**: rows would be written without an earlier prewrite, and `max_read_ts` would matter for data too.

`internal/protocolmodel` checks the rule with transactions and elections, but without membership changes or restarts. The random test of
`internal/replication` and the simulation cover those.

## One answer confirms many terms

A leader of 2,400 regions sent 2,400 probes, and the peer locked 2,400 replicas to learn that nothing had happened. Now each node keeps 64
stamps, and changes a region's stamp before its replica enters a new term or stops. A leader stores the stamp that came with a confirmation.
An equal stamp in an answer that was requested after the barrier began proves that the replica would confirm again. The result is exactly
that of a probe, so the protocol and its model are unchanged.

A log of the changed regions was the first idea. It needs an order between concurrent answers, a bound and a rule for its overflow. Stamps
need none, and a change costs a second round for a 64th of the regions that the two nodes share.

A batch also asks one member of each region instead of two, the one that has recently answered faster, and the other after 20 ms plus three
times the usual latency. With a fixed 20 ms, an overload would have doubled the probes.

## Commits by followers

Under load nearly every region is busy, and a follower does not know that its last entry is committed, because [the notice is withheld](write-messages.md). So the comparison failed just when a stalled leader made it necessary.
Now the replica may apply its log during the barrier, and learns the commit from the other follower: an entry of term t is committed if both are in term t and have synced it.

The plan asked for three voters, equal epochs and no recovery. The model, with crashes, a fence and an old disk, needs three more rules:

| Rule | Without it |
| --- | --- |
| The follower had synced the entry before it sent its probe | The other follower answers, returns with an old disk, and takes this one's report. A delayed append then completes a commit that no quorum has. |
| A node reports no synced entry to a peer that it has fenced | Its old disk, which has the fence, needs no report of that peer |
| A node ignores the synced entries of such a peer | The same, for the follower that commits |

The plan left unequal logs to the leader. They were no exception: in about one stall of four on virtual time, some region had an entry on only one follower, probably because background entries leave with each peer's next packet.
The follower with the longer log now sends them on, as an append with the leader's name. To Raft that is a delayed message, and the receiver drops it if it has fenced that leader.

A follower can now be ahead of its leader's commit index, so a forced barrier no longer covers all that a follower has applied. Its callers need only what was acknowledged.
