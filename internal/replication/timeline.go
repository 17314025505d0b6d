package replication

import (
	"math"
	"time"

	"tessel/internal/protocol"
)

// A region that resumes without a voter enters a new timeline: a range of terms, epochs and replica IDs above all
// that the voter can have reached. The descriptor of a lost split, merge or move is therefore older than those of the
// resumed regions, in every comparison of epochs.

// timelineOrigin is the Unix time, in seconds, from which stores number their timelines.
const timelineOrigin = 946_684_800

// getTimeline returns the timeline of a term or an epoch. An entry that was committed in one timeline may be missing in the next.
func getTimeline(termOrEpoch uint64) uint64 { return termOrEpoch >> protocol.TimelineBits }

// getNextTimelineTerm returns the first term of the next odd timeline after that of termOrEpoch, for a resumption.
func getNextTimelineTerm(termOrEpoch uint64) uint64 {
	return ((getTimeline(termOrEpoch) + 1) | 1) << protocol.TimelineBits
}

// getSupersedingTerm returns the first term of the next even timeline after that of forkEpoch. The fork may have
// advanced meanwhile, but only to an odd one.
func getSupersedingTerm(forkEpoch uint64) uint64 {
	return ((getTimeline(forkEpoch) | 1) + 1) << protocol.TimelineBits
}

// PermitNewTimelines tells the host that the routing table proves none of its replicas stale, and what time it is.
//
// A stale replica in a new timeline would supersede the region's current ones. The time orders the timelines of
// different regions: a lost merge can have given a region's keys the epoch of a neighbor that has resumed before.
func (h *Host) PermitNewTimelines(now time.Time) {
	h.clockTerm.Store(uint64(min(max(now.Unix()-timelineOrigin, 1), math.MaxInt32)) << protocol.TimelineBits)
}

func (h *Host) mayStartTimeline() bool { return !h.config.HasRoutingTable || h.clockTerm.Load() != 0 }

// enterTimeline returns the state after an entry of term. A frozen region keeps the epoch that its merge names.
func enterTimeline(state *protocol.RegionState, term uint64) *protocol.RegionState {
	if getTimeline(term) <= getTimeline(state.Region.Epoch) || state.IsFrozen {
		return state
	}
	next := state.CloneVT()
	next.Region.Fork = newFork(state.Region)
	next.Region.Epoch = getTimeline(term) << protocol.TimelineBits
	next.Region.NextReplicaId = next.Region.Epoch
	return next
}
