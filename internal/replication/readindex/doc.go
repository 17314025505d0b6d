// Package readindex has the rules of the read barrier, as a state machine without I/O, locks or timers. Package
// replication carries its probes, and calls it with the mutex of the replica held.
//
// # The full barrier
//
// A barrier at T, which the oracle issued before the barrier began, has three parts:
//
//  1. The leader of term t raises max_read_ts to T and takes an index, atomically. The index covers its
//     applied entries, those of earlier terms, and each later entry that has a commit timestamp or
//     changes the region. Any other entry is acknowledged after T was issued, so the
//     transaction that it belongs to either has its locks in an applied entry or commits above T.
//  2. A quorum confirms that it has seen no term above t. So every later leader is elected after T was
//     issued, and raises max_read_ts above T before it proposes a commit.
//  3. The replica applies that index while its term is t and its epoch is unchanged. The unchanged epoch
//     shows that the quorum was one of the latest configuration.
//
// Parts 1 and 2 need no order between them, so the reading replica does both itself in one round trip.
// With three voters, a follower asks only the leader. Raft is not involved, so an idle region stays idle.
//
// # The comparison of logs
//
// A read of rows needs only the entries that were acknowledged before T was issued, and no max_read_ts. So
// any quorum can pass a data barrier, with or without the leader:
//
//  1. After the barrier has begun, the replica and enough members to form a quorum report their last indexes.
//  2. The replica applies the highest of them, and its epoch is unchanged.
//
// Suppose that an entry above its applied index was committed before the barrier began, and take the first
// such commit. That leader had applied no more than this replica, and at most one membership change less,
// so its quorum and this one share a member. A committed entry is never truncated, so that member would
// have reported a higher index. A member that may have lost entries with its disk reports none.
//
// # Commits by followers
//
// In a busy region, a follower does not know that its last entries are committed. But if it and another member are a
// quorum, are both in term t, and have both synced an entry of term t, then that entry is committed: the leader would
// conclude the same from their acknowledgements. The follower must have had the entry before it sent its probe. If the
// other member then returns with an old disk, the follower's report to it includes the entry, as a leader's would.
// If their logs differ, the follower with the longer one forwards the leader's entries, which Raft takes for a delayed append.
package readindex
