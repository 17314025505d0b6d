// Package replication runs the Raft groups of one node over one Pebble database.
//
// A Host holds at most one Replica of each region, and the key spans of its replicas never overlap.
// The caller supplies a StateMachine; the host supplies these guarantees:
//
//   - A proposal is applied at most once, on every replica in the same order, and only at the epoch
//     that it names. A *RejectionError means that it was not applied and never will be.
//   - After a read at T has passed the barrier (Host.PassBarrier), the replica has applied every
//     command that was acknowledged before T was issued, and each command that it has not applied
//     carries a Command.MinCommitTimestamp above T, if it carries one.
//     BarrierOptions.IsDataOnly waives the second half.
//   - Host.Capture observes the engine and the in-memory state of many replicas between two batches.
//
// A follower read of a replica is two calls:
//
//	reads := []replication.Read{{Replica: replica, Region: replica.Region()}}
//	host.PassBarrier(ctx, readTS, reads, replication.BarrierOptions{})
//	host.Capture(reads, func() { snapshot = engine.NewSnapshot() })
//
// Each Read then has either Err, or the Attributes that belong to snapshot.
//
// One goroutine, timer or fsync per region does not scale to thousands of regions a node. So a fixed
// pool of workers steps all groups, one goroutine syncs all logs, messages travel in batches per node
// pair, and failure detection is per node pair, which lets an idle region stop all activity.
//
// This package has the Raft loop and the changes of regions. Package liveness judges its peers, and its subpackages own the rest:
//
//   - raftlog: each replica's log, and the journal that one group commit writes for all of them.
//   - campaign: when a replica without a leader asks for votes.
//   - readindex: the rules of the read barrier, with max_read_ts and safe_ts.
//   - recovery: when a restarted replica may vote, and the proofs that a disk is current.
//   - snapshot: the chunks of a snapshot, and its staged files.
//   - layout and codec: the keys and the encoding that they share.
package replication
