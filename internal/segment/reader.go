package segment

import (
	"slices"

	"tessel/internal/kernel"
	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/vector"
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
	// live and liveRows hold the overlay's decoded rows that are in overlayRows.
	live     kernel.Selection
	liveRows []uint32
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
		r.startRow, r.endRow, err = r.finder.findRows(span)
	}
	if err == nil {
		err = r.readOverlay(s, span, readTS, patches)
	}
	if err == nil {
		err = r.overridePatchedRows(patches)
	}
	if err != nil {
		s.table.dropFailedSegment(s, err)
		return false
	}
	r.blockIndex = r.startRow/blockSize - 1
	return true
}

func (r *Reader) overridePatchedRows(patches []mvcc.Patch) error {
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
	r.liveRows = r.liveRows[:0]
	if s.log.sizeBytes.Load() == 0 {
		return nil
	}
	o, versions := &s.overlay, s.log.getVersions()
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if err := o.catchUp(versions, &r.finder); err != nil {
		return err
	}
	r.overridden, r.live = o.selectRows(readTS, r.overridden, r.live)
	for _, patch := range patches {
		if index := o.findLiveEntry(patch.Key, readTS); index != noIndex {
			r.live.Remove(int(o.entries[index].decodedRow))
		}
	}
	if r.liveRows = r.live.ListRows(r.liveRows); !span.Equal(s.span) {
		r.keepLiveRowsIn(o, span)
	}
	if r.overlayRows.RowCount = len(r.liveRows); len(r.liveRows) == 0 {
		return nil
	}
	s.recordOverlayRead(len(r.liveRows))
	for i, ordinal := range r.ordinals {
		output := r.overlayRows.Columns[i]
		if o.gatherColumn(ordinal, r.liveRows, output); output.Dictionary != nil {
			_, maxCode := kernel.FindCodeBounds(output.Codes)
			output.Dictionary = r.dictionaries[i].getValues(r.columns[i].dictionary, int64(maxCode))
		}
	}
	return nil
}

func (r *Reader) keepLiveRowsIn(o *overlay, span keys.Span) {
	r.liveRows = slices.DeleteFunc(r.liveRows, func(row uint32) bool {
		decoded := o.decodedRows[row]
		// Only a key next to the first or last base row needs a comparison.
		if baseRow := int(decoded.baseRow); baseRow != r.startRow && baseRow != r.endRow {
			return baseRow < r.startRow || baseRow > r.endRow
		}
		return !span.ContainsKey(o.versions[decoded.entry].Key)
	})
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
