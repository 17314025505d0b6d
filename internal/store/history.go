package store

import "tessel/internal/protocol"

// The hold of a silent gateway lapses, and a repair or an abandonment rewrites the past. So no request may assume that
// a region still has the versions of its timestamps.

// isReadableAt reports whether the view's region has the rows at readTS.
func (v ReadView) isReadableAt(readTS protocol.Timestamp) bool {
	region := v.read.Region
	return v.read.Attributes.GetHistory().Contains(readTS) && !region.MayHaveLostWritesAt(readTS) && !region.RepairFence.Refuses(readTS, v.View.Span)
}

// hasHistorySince reports whether the view's region has the rows at sinceTS, and every later version and deletion.
func (v ReadView) hasHistorySince(sinceTS protocol.Timestamp) bool {
	return sinceTS >= v.read.Attributes.GCSafePoint && v.isReadableAt(sinceTS)
}

// showOwnStagings adds the rows of the stagings with the ascending ids to the view, and returns false if one was rolled back.
// Garbage collection ends the stagings at or below its safe point, and then forgets them.
func (v ReadView) showOwnStagings(ids []uint64) bool {
	return len(ids) == 0 || protocol.Timestamp(ids[0]) > v.read.Attributes.GCSafePoint && v.View.ShowOwnStagings(ids)
}
