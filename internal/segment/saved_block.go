package segment

import (
	"slices"

	"tessel/internal/kernel"
)

// maxSavedBlockBytes bounds the columns of a saved block. The caller's limits on its output do not see the rows before it decodes them.
const maxSavedBlockBytes = 512 << 10

// SavedBlock is the selected rows of one block, for a later Reader.OpenBlock.
type SavedBlock struct {
	segment   *Segment
	isInDelta bool
	index     int
	selection kernel.Selection
	// ordinals are those of the columns that will be decoded.
	ordinals []int
}

// IsWorthSaving reports whether decoding the first columnCount columns of the current block, other than exceptColumn, would read its file.
func (r *Reader) IsWorthSaving(columnCount, exceptColumn int) bool {
	readsFile, sizeBytes := false, 0
	for column, c := range r.current.columns[:columnCount] {
		readsFile = readsFile || column != exceptColumn && c.data == nil && !r.current.source.hasBlock(r.ordinals[column], r.blockIndex)
		sizeBytes += c.getBlockSize(r.blockIndex)
	}
	return readsFile && sizeBytes <= maxSavedBlockBytes
}

// SaveBlock returns the selected rows of the current block, whose first columnCount columns the caller may decode later.
func (r *Reader) SaveBlock(columnCount int) *SavedBlock {
	return &SavedBlock{r.finder.segment, r.IsInDelta(), r.blockIndex, slices.Clone(r.selection), r.ordinals[:columnCount]}
}

// ReadAhead queues a read of the block's columns. It returns nil if there is nothing to wait for.
func (b *SavedBlock) ReadAhead() *PendingRead {
	l := &b.segment.base
	if b.isInDelta {
		l = &b.segment.delta
	}
	var extents []extent
	for _, ordinal := range b.ordinals {
		extents = l.appendExtents(extents, ordinal, b.index)
	}
	return b.segment.table.store.enqueueRead(b.segment, extents)
}

// OpenBlock makes b the current block, for Decode alone. It requires LoadsOnDemand, and the ordinals of the reader that saved b. The caller must call Close.
func (r *Reader) OpenBlock(b *SavedBlock) {
	r.finder.reset(b.segment)
	if r.current = &r.base; b.isInDelta {
		r.current = &r.delta
	}
	r.current.columns = r.current.columns[:0]
	for _, ordinal := range r.ordinals {
		c, _ := r.current.source.layer.columns[ordinal].getResident()
		r.current.columns = append(r.current.columns, c)
	}
	r.blockIndex, r.err = b.index, nil
	r.SetSelection(b.selection)
}
