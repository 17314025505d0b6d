package replication

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// No proposer waits for a follower's apply. So a follower collects its committed entries, and applies them together
// once in applyIntervalTicks. They share one batch and the cache misses of the region's state, and the work is spread over
// the ticks instead of delaying the acknowledgements of each burst of appends.

const (
	// applyIntervalTicks is below checkpointInterval, so that the entries are truncated before they would be spilled.
	applyIntervalTicks = 10
	// maxBacklogSize, in bytes of entries, bounds how long one apply delays the region's appends and reads.
	maxBacklogSize = 64 << 10
)

// applyBacklog holds the committed entries that Raft has handed over and the replica has not applied.
type applyBacklog struct {
	entries []*raftpb.Entry
	// responses tell Raft that entries were applied.
	responses []*raftpb.Message
	size      int
	isDue     bool
}

func (b *applyBacklog) isEmpty() bool { return len(b.entries) == 0 }

func (b *applyBacklog) add(committed *raftpb.Message) {
	if b.isEmpty() {
		b.entries = slices.Clip(committed.Entries)
	} else {
		b.entries = append(b.entries, committed.Entries...)
	}
	// The last response covers the earlier indexes, but Raft also sums the sizes of each one's entries.
	b.responses = append(b.responses, committed.Responses...)
	for _, entry := range committed.Entries {
		b.size += len(entry.Data)
		// Other replicas and coordinators wait for the start of a term, and for each change of the region.
		b.isDue = b.isDue || isConfChange(entry) || len(entry.Data) == 0 || entry.Data[0] != commandsFormat
	}
}

// isBacklogDueLocked reports whether there are entries that must be applied now.
func (r *Replica) isBacklogDueLocked() bool {
	b := &r.backlog
	isAwaited := len(r.reads.waits) > 0 || len(r.proposals.appended) > 0 || r.election.deferredTimeoutNow != nil ||
		r.recovery != nil || r.deferredAcknowledgement != nil
	return !b.isEmpty() && (b.isDue || b.size >= maxBacklogSize || r.role != raft.StateFollower || isAwaited)
}

// requestApplyLocked reports whether the replica has a backlog, and must be scheduled to apply it.
func (r *Replica) requestApplyLocked() bool {
	r.backlog.isDue = !r.backlog.isEmpty()
	return r.backlog.isDue
}

// tickBacklogLocked spreads the regions over the ticks by their IDs. A follower that may soon lead does not wait.
func (r *Replica) tickBacklogLocked(round *tickRound) {
	isTurn := (uint64(round.now)+uint64(r.regionID))%applyIntervalTicks < uint64(round.elapsedTicks)
	if (isTurn || !r.hasLiveLeaderLocked()) && r.requestApplyLocked() {
		round.output.schedule(r)
	}
}

// hasUnsyncedCommitLocked reports whether a committed entry is not even in the backlog, because it is not yet durable here.
func (r *Replica) hasUnsyncedCommitLocked() bool {
	return r.commitIndex > r.appliedIndex+uint64(len(r.backlog.entries))
}
