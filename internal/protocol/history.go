package protocol

import "slices"

// MaxSnapshotCount bounds the named snapshots of a cluster. Each may cost a version of every row.
const MaxSnapshotCount = 64

// History is a set of timestamps whose reads garbage collection preserves.
type History struct {
	// SafePoint and all later timestamps are in the set.
	SafePoint Timestamp
	// SnapshotTimestamps has further members, in ascending order. It is never modified.
	SnapshotTimestamps []uint64
}

// Contains reports whether ts is in the set.
func (h History) Contains(ts Timestamp) bool {
	return ts >= h.SafePoint || h.HasSnapshotIn(ts, ts+1)
}

// HasSnapshotIn reports whether one of SnapshotTimestamps is in [startTS, endTS).
func (h History) HasSnapshotIn(startTS, endTS Timestamp) bool {
	index, _ := slices.BinarySearch(h.SnapshotTimestamps, uint64(startTS))
	return index < len(h.SnapshotTimestamps) && h.SnapshotTimestamps[index] < uint64(endTS)
}

// Intersect returns the timestamps that are in both sets.
func (h History) Intersect(other History) History {
	if h.SafePoint < other.SafePoint {
		h, other = other, h
	}
	common := History{SafePoint: h.SafePoint}
	for _, ts := range h.SnapshotTimestamps {
		if Timestamp(ts) < h.SafePoint && other.Contains(Timestamp(ts)) {
			common.SnapshotTimestamps = append(common.SnapshotTimestamps, ts)
		}
	}
	return common
}
