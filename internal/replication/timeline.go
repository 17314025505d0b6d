package replication

import "tessel/internal/protocol"

// getTimeline returns the high bits of a term or an epoch, which only a resumption raises. An entry that was
// committed in one timeline may be missing in the next.
func getTimeline(termOrEpoch uint64) uint64 { return termOrEpoch >> protocol.TimelineBits }

// enterTimeline returns the state after an entry of term. It matters only for the logs of releases before 0.3.0, in
// which any entry of a later timeline stands for a resumption. A frozen region keeps the epoch that its merge names.
func enterTimeline(state *protocol.RegionState, term uint64) *protocol.RegionState {
	if getTimeline(term) <= getTimeline(state.Region.Epoch) || state.IsFrozen {
		return state
	}
	next := state.CloneVT()
	next.Region.Epoch = getTimeline(term) << protocol.TimelineBits
	next.Region.NextReplicaId = next.Region.Epoch
	return next
}
