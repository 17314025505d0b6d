package segment

import "tessel/internal/kernel"

// A small segment ends before the hardware would start to prefetch it, and each pointer that a
// reader follows in it is a cache miss. A scan hides them behind its work on the previous segments.
const (
	maxPrefetchedRowCount = 1024
	maxPrefetchedBytes    = 2048
)

// Prefetch announces the segments that the reader will probably open after the next one. Either may be nil.
func (r *Reader) Prefetch(first, second *Segment) {
	if second != nil && second.table == r.table && second.base.rowCount <= maxPrefetchedRowCount {
		kernel.PrefetchValue(second)
		for _, ordinal := range r.ordinals {
			kernel.PrefetchValue(&second.base.columns[ordinal])
		}
	}
	if first != nil && first.table == r.table && first.base.rowCount <= maxPrefetchedRowCount {
		for _, ordinal := range r.ordinals {
			c, _ := first.base.columns[ordinal].getResident()
			kernel.Prefetch(c.data[:min(len(c.data), maxPrefetchedBytes)])
		}
	}
}
