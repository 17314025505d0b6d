package protocol

import "slices"

// Refuses reports whether x, which may be nil, refuses a read at readTS. 0 stands for a read of the newest versions.
func (x *ReadFence) Refuses(readTS Timestamp) bool {
	return readTS != 0 && uint64(readTS) < x.GetMinTimestamp() && !slices.Contains(x.ExemptTimestamps, uint64(readTS))
}

// Combine returns a fence that refuses what x or other refuses. Each may be nil.
func (x *ReadFence) Combine(other *ReadFence) *ReadFence {
	if x.GetMinTimestamp() < other.GetMinTimestamp() {
		return other.Combine(x)
	} else if other == nil {
		return x
	}
	exempt := slices.DeleteFunc(slices.Clone(x.GetExemptTimestamps()), func(ts uint64) bool { return other.Refuses(Timestamp(ts)) })
	return &ReadFence{MinTimestamp: x.GetMinTimestamp(), ExemptTimestamps: exempt}
}
