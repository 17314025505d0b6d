package placement

import (
	"bytes"
	"slices"
	"time"

	"tessel/internal/keys"
)

// A saturated machine needs tens of seconds to send a few megabytes, because snapshots yield to requests. Meanwhile the
// region has a fourth replica and cannot split. The load of increasing keys is all on the newest rows, so only those move.

// minEndSplitBytes is the size of a region from which its growing end is split off before a move.
const minEndSplitBytes = 2 * smallRegionSizeBytes

// endMove is the move that follows the split of a growing end.
type endMove struct {
	purpose Purpose
	parent  *region
	key     keys.Key
	placement
}

// findEndKey returns the key at which the region is to split before a move, or nil.
func (s *Scheduler) findEndKey(loaded *region) keys.Key {
	heat, span := s.hotRegions[loaded], loaded.Region.Span
	if heat == nil || loaded.SizeBytes < minEndSplitBytes || bytes.Compare(heat.endKey, span.Start) <= 0 || !span.ContainsKey(heat.endKey) {
		return nil
	}
	return heat.endKey
}

// tryStartLoadMove gives the load of the region the destination, unless a limit is reached.
func (s *Scheduler) tryStartLoadMove(purpose Purpose, loaded *region, destination placement) (isStarted bool) {
	operator := newOperator(purpose, newTargetWithLeader(loaded, destination.stores, destination.leader))
	endKey := s.findEndKey(loaded)
	copiesRows := slices.ContainsFunc(destination.stores, func(member *store) bool { return !slices.Contains(loaded.stores, member) })
	if endKey == nil || !copiesRows {
		return s.tryStart(operator)
	}
	// The split takes the limits of the move, which therefore need not check them.
	split := newOperator(PurposeSplitLoad, newTarget(loaded, loaded.stores))
	split.SplitKeys, split.limits = []keys.Key{endKey}, operator.limits
	split.endMove = &endMove{purpose: purpose, parent: loaded, key: endKey, placement: destination}
	return s.tryStart(split)
}

// startEndMoves starts the moves whose splits have succeeded. The end takes over what is known about the load of its parent.
func (s *Scheduler) startEndMoves(now time.Time) {
	for _, move := range s.endMoves {
		end := s.findRegion(s.table.Find(move.key))
		isUnavailable := func(member *store) bool {
			return !member.isLive() && !s.isAbsent(member) || member.IsDiskFull
		}
		// Its leader is not known yet. The first step of the move finds it.
		if end == nil || end == move.parent || end.operator != nil || !s.isHealthyForLoad(end) || slices.ContainsFunc(move.stores, isUnavailable) {
			continue
		}
		if heat := s.hotRegions[move.parent]; heat != nil && !s.isHot(end) {
			s.hotRegions[end] = heat
			delete(s.hotRegions, move.parent)
		}
		for _, member := range end.stores {
			member.machine.endMoveTime, member.machine.pace.region = now, end
		}
		end.shedBy, end.pinEnd = move.parent.shedBy, now.Add(loadMoveDelay)
		s.started = append(s.started, s.reserve(newOperator(move.purpose, newTargetWithLeader(end, move.stores, move.leader))))
	}
	s.endMoves = nil
}
