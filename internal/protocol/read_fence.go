package protocol

import (
	"slices"

	"tessel/internal/keys"
)

// Refuses reports whether x, which may be nil, refuses a read of span at readTS. 0 stands for a read of the newest versions.
func (x *ReadFence) Refuses(readTS Timestamp, span keys.Span) bool {
	if x == nil || readTS == 0 {
		return false
	}
	for _, index := range x.Indexes {
		if uint64(readTS) < index.MinTimestamp && span.Overlaps(keys.TableSpan(keys.TableID(index.IndexId))) {
			return true
		}
	}
	return x.refusesAllKeys(uint64(readTS))
}

// RefusesChanges reports whether x, which may be nil, refuses a read of the changes above afterTS even if it serves the rows at afterTS.
func (x *ReadFence) RefusesChanges(afterTS Timestamp) bool {
	return uint64(afterTS) < x.GetMinChangeTimestamp()
}

func (x *ReadFence) refusesAllKeys(readTS uint64) bool {
	return readTS < x.MinTimestamp && !slices.Contains(x.ExemptTimestamps, readTS)
}

// HasIndex reports whether x, which may be nil, refuses the older entries of the index with the ID id.
func (x *ReadFence) HasIndex(id keys.TableID) bool {
	return slices.ContainsFunc(x.GetIndexes(), func(index *IndexFence) bool { return keys.TableID(index.IndexId) == id })
}

// Combine returns a fence that refuses what x or other refuses. Each may be nil. Of two fences of one index, either suffices.
func (x *ReadFence) Combine(other *ReadFence) *ReadFence {
	switch {
	case other == nil:
		return x
	case x == nil || x.MinTimestamp < other.MinTimestamp:
		return other.Combine(x)
	}
	combined := x.CloneVT()
	combined.MinChangeTimestamp = max(x.MinChangeTimestamp, other.MinChangeTimestamp)
	combined.ExemptTimestamps = slices.DeleteFunc(combined.ExemptTimestamps, other.refusesAllKeys)
	for _, index := range other.Indexes {
		if !combined.HasIndex(keys.TableID(index.IndexId)) {
			combined.Indexes = append(combined.Indexes, index)
		}
	}
	return combined
}
