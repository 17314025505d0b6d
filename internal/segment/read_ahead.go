package segment

import (
	"bytes"
	"slices"

	"tessel/internal/keys"
)

// A column is read ahead if the last segment needed it for at least 1/frequentUseDivisor as many blocks as its most used column.
const frequentUseDivisor = 4

// ReadHints tells ReadAhead what the caller will do with a segment.
type ReadHints struct {
	// Conditions are among its filters, in their order.
	Conditions []Condition
	// OutputCount is the number of leading columns that it decodes. The others are only filtered.
	OutputCount int
	// ExpectsResults is set if it will probably find its result among those that a layer has cached.
	ExpectsResults bool
}

// columnUse predicts whether a reader needs a column, where the bounds of the blocks do not tell.
type columnUse struct {
	// requestCount counts the requests for a block since Open.
	requestCount int
	isFrequent   bool
}

func (r *Reader) updateColumnUses() {
	maxCount := 0
	for _, use := range r.uses {
		maxCount = max(maxCount, use.requestCount)
	}
	for i := 0; i < len(r.uses) && maxCount > 0; i++ {
		r.uses[i] = columnUse{isFrequent: r.uses[i].requestCount*frequentUseDivisor >= maxCount}
	}
}

// HasWaitedForDisk reports whether a read since the last Open has probably missed the page cache.
func (r *Reader) HasWaitedForDisk() bool { return r.finder.base.hasWaited || r.finder.delta.hasWaited }

// ReadAhead queues a read of the blocks of s in span that a reader like r will probably need. It returns nil if there are none.
func (r *Reader) ReadAhead(s *Segment, span keys.Span, hints *ReadHints) *PendingRead {
	if s.table != r.table && !s.table.hasLayout(r.table.definition) {
		return nil
	}
	var extents []extent
	isNeeded := make([]bool, len(r.ordinals))
	for _, l := range s.listLayers() {
		if l.hasInMemory(r.ordinals) || hints.ExpectsResults && l.file.hasResults() {
			continue
		}
		start, _ := slices.BinarySearchFunc(l.firstKeys, keys.Next(span.Start), bytes.Compare)
		end, _ := slices.BinarySearchFunc(l.firstKeys, span.End, bytes.Compare)
		for blockIndex := max(start-1, 0); blockIndex < end; blockIndex++ {
			r.predictColumns(isNeeded, l, blockIndex, hints)
			for column, ordinal := range r.ordinals {
				if isNeeded[column] {
					extents = l.appendExtents(extents, ordinal, blockIndex)
				}
			}
		}
	}
	return s.table.store.enqueueRead(s, extents)
}

// predictColumns sets isNeeded for each column of one block of l.
func (r *Reader) predictColumns(isNeeded []bool, l *layer, blockIndex int, hints *ReadHints) {
	for column := range isNeeded {
		isNeeded[column] = r.uses[column].isFrequent
	}
	firstUndecided := noIndex
	for _, condition := range hints.Conditions {
		c := &l.columns[r.ordinals[condition.Column]]
		switch verdict := c.checkBounds(c.blocks[blockIndex].getBounds(), condition); {
		case verdict == HoldsForNone:
			clear(isNeeded)
			return
		case verdict == HoldsForAll && condition.Column >= hints.OutputCount:
			isNeeded[condition.Column] = false
		case verdict == Undecided && firstUndecided == noIndex:
			firstUndecided = condition.Column
		}
	}
	if firstUndecided != noIndex {
		isNeeded[firstUndecided] = true
	}
}

// appendExtents appends what a read of one block takes from the file.
func (l *layer) appendExtents(extents []extent, ordinal, blockIndex int) []extent {
	c := &l.columns[ordinal]
	start, end := c.getFileOffset(blockIndex), c.getFileOffset(blockIndex+1)
	if start == end || c.data.Load() != nil {
		return extents
	}
	if reference := int(c.prediction.Reference); c.prediction.Kind == predictFromColumn && reference < ordinal && int(end-start) != c.getBlockSize(blockIndex) {
		extents = l.appendExtents(extents, reference, blockIndex)
	}
	return append(extents, extent{l.file.number, start, end})
}
