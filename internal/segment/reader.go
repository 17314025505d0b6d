package segment

import (
	"bytes"
	"slices"

	"tessel/internal/kernel"
	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/vector"
)

const (
	maxPrefetchedRowCount = 1024
	maxPrefetchedBytes    = 2048
)

// Reader reads chosen columns of one segment at a time. It yields the base block
// by block, and the overlay as one batch. It is not safe for concurrent use.
//
//	if reader.Open(segment, span, readTS, patches) {
//		for reader.NextBlock() {
//			reader.FilterCompare(0, expr.Less, limit)
//			reader.Decode(1, output)
//		}
//		use(reader.GetOverlayRows())
//	}
//
// The column arguments of its methods are indexes into the ordinals of NewReader.
type Reader struct {
	ordinals    []int
	columns     []loadedColumn
	fileBuffers [][]byte
	// dictionaries has the latest dictionary that each column has delivered.
	dictionaries []pinnedDictionary
	finder       keyFinder
	decoder      blockDecoder

	// The span is the base rows [startRow, endRow).
	startRow, endRow int
	// overridden is empty, or has a bit for each base row.
	overridden  kernel.Selection
	overlayRows *vector.Batch
	// isPatched is empty, or has an element for each overlay entry.
	isPatched []bool
	// liveEntries has the overlay entry of each row of overlayRows.
	liveEntries []uint32
	// patchPositions has an element for each patch that is not a deletion.
	patchPositions []Position
	rows           []uint32

	// The current block, and its rows that are visible and have passed the filters.
	blockIndex int
	selection  kernel.Selection
}

// NewReader returns a reader of the columns at ordinals.
func (t *Table) NewReader(ordinals []int) *Reader {
	return &Reader{
		ordinals: ordinals, dictionaries: make([]pinnedDictionary, len(ordinals)), fileBuffers: make([][]byte, len(ordinals)),
		overlayRows: vector.NewBatch(t.definition.ListTypes(ordinals)),
	}
}

// Open starts a read at readTS of the rows in span that patches do not override.
// Table.VisitSegments must have reported the segment for span and readTS, and
// patches must lie in span. If Open returns false, the segment is unreadable and
// the caller must read the row store.
func (r *Reader) Open(s *Segment, span keys.Span, readTS protocol.Timestamp, patches []mvcc.Patch) bool {
	s.cache.lastUse.refresh(s.table.store)
	r.finder.reset(s)
	r.overridden = r.overridden[:0]
	var err error
	if r.columns, err = s.loadColumns(r.columns, r.ordinals, r.fileBuffers); err == nil {
		// A small segment ends before the hardware would start to prefetch it.
		for i := 0; i < len(r.columns) && s.rowCount <= maxPrefetchedRowCount; i++ {
			kernel.Prefetch(r.columns[i].data[:min(len(r.columns[i].data), maxPrefetchedBytes)])
		}
		err = r.findBaseRows(s, span, patches)
	}
	if err == nil {
		err = r.readOverlay(s, span, readTS, patches)
	}
	if err != nil {
		s.table.dropFailedSegment(s, err)
		return false
	}
	r.blockIndex = r.startRow/blockSize - 1
	return true
}

func (r *Reader) findBaseRows(s *Segment, span keys.Span, patches []mvcc.Patch) (err error) {
	if r.startRow = 0; !bytes.Equal(span.Start, s.span.Start) {
		if r.startRow, _, err = r.finder.findRow(span.Start); err != nil {
			return err
		}
	}
	if r.endRow = s.rowCount; !bytes.Equal(span.End, s.span.End) {
		if r.endRow, _, err = r.finder.findRow(span.End); err != nil {
			return err
		}
	}
	r.patchPositions = r.patchPositions[:0]
	for _, patch := range patches {
		row, isFound, err := r.finder.findRow(patch.Key)
		if err != nil {
			return err
		}
		if isFound {
			r.overrideRow(row)
		}
		if !patch.IsDeleted {
			r.patchPositions = append(r.patchPositions, Position{row, patch.Key})
		}
	}
	return nil
}

func (r *Reader) overrideRow(row int) {
	if len(r.overridden) == 0 {
		r.overridden = vector.ResizeSlice(r.overridden, kernel.CountGroups(r.finder.segment.rowCount))
		clear(r.overridden)
	}
	r.overridden.Add(row)
}

func (r *Reader) readOverlay(s *Segment, span keys.Span, readTS protocol.Timestamp, patches []mvcc.Patch) error {
	r.overlayRows.Reset()
	r.liveEntries = r.liveEntries[:0]
	o, versions := &s.overlay, s.log.getVersions()
	if len(versions) == 0 {
		return nil
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if err := o.catchUp(versions, &r.finder); err != nil {
		return err
	}
	r.markPatchedEntries(o, readTS, patches)
	r.rows = r.rows[:0]
	isWholeSegment := span.Equal(s.span)
	for i := range o.entries {
		entry := &o.entries[i]
		baseRow := int(entry.baseRow)
		if baseRow < r.startRow || baseRow > r.endRow || entry.commitTS > readTS {
			continue
		}
		if entry.isInBase {
			r.overrideRow(baseRow)
		}
		// Only a key next to the first or last base row can lie outside the span.
		isInterior := isWholeSegment || (baseRow > r.startRow && baseRow < r.endRow)
		if entry.isLiveAt(readTS) && (len(r.isPatched) == 0 || !r.isPatched[i]) &&
			(isInterior || span.ContainsKey(o.versions[i].Key)) {
			r.rows, r.liveEntries = append(r.rows, uint32(entry.decodedRow)), append(r.liveEntries, uint32(i))
		}
	}
	for i, ordinal := range r.ordinals {
		output := r.overlayRows.Columns[i]
		if o.gatherColumn(ordinal, r.rows, output); output.Dictionary != nil && len(r.rows) > 0 {
			_, maxCode := kernel.FindCodeBounds(output.Codes)
			output.Dictionary = r.dictionaries[i].getValues(r.columns[i].dictionary, int64(maxCode))
		}
	}
	r.overlayRows.RowCount = len(r.rows)
	return nil
}

func (r *Reader) markPatchedEntries(o *overlay, readTS protocol.Timestamp, patches []mvcc.Patch) {
	if r.isPatched = r.isPatched[:0]; len(patches) == 0 {
		return
	}
	r.isPatched = vector.ResizeSlice(r.isPatched, len(o.entries))
	clear(r.isPatched)
	for _, patch := range patches {
		if index := o.findLiveEntry(patch.Key, readTS); index != noIndex {
			r.isPatched[index] = true
		}
	}
}

// GetOverlayRows returns the visible rows that are not in the base, unfiltered and
// in no particular order. The batch is valid until the next Open.
func (r *Reader) GetOverlayRows() *vector.Batch { return r.overlayRows }

// NextBlock advances to the next block of the base and selects its visible rows.
// It returns false after the last block.
func (r *Reader) NextBlock() bool {
	r.blockIndex++
	firstRow := r.blockIndex * blockSize
	start, end := max(r.startRow-firstRow, 0), min(r.endRow-firstRow, blockSize)
	if start >= end {
		return false
	}
	r.selection = kernel.SelectRange(r.selection, start, end)
	if len(r.overridden) > 0 {
		r.selection.Subtract(r.overridden[firstRow/kernel.GroupSize:])
	}
	return true
}

// CountSelected returns the number of selected rows of the current block.
func (r *Reader) CountSelected() int { return r.selection.Count() }

// HasSelected reports whether any row of the current block is selected.
func (r *Reader) HasSelected() bool {
	return slices.ContainsFunc(r.selection, func(word uint64) bool { return word != 0 })
}

// Decode replaces output with one column of the selected rows.
func (r *Reader) Decode(column int, output *vector.Vector) {
	c := r.columns[column]
	r.decoder.decode(c, &c.blocks[r.blockIndex], r.selection, output)
	output.Dictionary = r.GetDictionary(column)
}
