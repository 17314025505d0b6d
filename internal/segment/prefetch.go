package segment

import (
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tessel/internal/kernel"
)

// A small segment ends before the hardware would start to prefetch it, and each pointer that a
// reader follows in it is a cache miss. A scan hides them behind its work on the previous segments.
const (
	maxPrefetchedRowCount = 1024
	maxPrefetchedBytes    = 2048
)

// Prefetch announces the segments that the reader will probably open after the next one. Either may be nil.
func (r *Reader) Prefetch(first, second *Segment) {
	if second != nil && second.base.rowCount <= maxPrefetchedRowCount {
		kernel.PrefetchValue(second)
		for _, ordinal := range r.ordinals {
			kernel.PrefetchValue(&second.base.columns[ordinal])
		}
	}
	if first != nil && first.base.rowCount <= maxPrefetchedRowCount {
		for _, ordinal := range r.ordinals {
			c, _ := first.base.columns[ordinal].getResident()
			kernel.Prefetch(c.data[:min(len(c.data), maxPrefetchedBytes)])
		}
	}
}

// ReadAhead announces a segment that some reader of the same scan will open soon. It has the operating system
// read the columns that this reader has needed most blocks of, so that a slow disk has several requests at a time.
func (r *Reader) ReadAhead(s *Segment) {
	if s == nil || !slices.Contains(r.isMostlyRead, true) {
		return
	}
	for _, l := range s.listLayers() {
		var file vfs.File
		for i, ordinal := range r.ordinals {
			if c := &l.columns[ordinal]; r.isMostlyRead[i] && c.data.Load() == nil && c.size >= minPrefetchedSize {
				if file == nil {
					var err error
					if file, err = s.table.store.openLayerFile(l); err != nil {
						return // The reader that opens the segment handles it.
					}
				}
				prefetchBlocks(file, c, 0)
			}
		}
		if file != nil {
			_ = file.Close() // Nothing was written.
		}
	}
}
