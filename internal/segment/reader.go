package segment

import (
	"errors"
	"fmt"
	"slices"

	"tessel/internal/kernel"
	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/vector"
)

// ErrUnreadable is the cause of the error of a Reader whose segment turned out to be damaged. The store has dropped that segment.
var ErrUnreadable = errors.New("a column segment is unreadable")

// Reader reads chosen columns of one segment at a time. It yields the layers block
// by block, and the overlay as one batch. It is not safe for concurrent use.
//
//	if reader.Open(segment, span, readTS, patches) {
//		for reader.NextLayer() {
//			for reader.NextBlock() {
//				reader.FilterCompare(0, expr.Less, limit)
//				err = reader.Decode(1, output)
//			}
//		}
//		use(reader.GetOverlayRows())
//		reader.Close()
//	}
//
// The column arguments of its methods are indexes into the ordinals of NewReader.
type Reader struct {
	// LoadsOnDemand makes the reader read a block of a column from the file only when a filter or Decode needs it, which
	// can fail. Otherwise Open reads them all, and the methods that filter and decode cannot.
	LoadsOnDemand bool

	table    *Table
	ordinals []int
	finder   segmentFinder
	// base and delta are the rows of each layer that lie in the span. current is one of them, or nil before the first.
	base, delta layerRange
	current     *layerRange
	uses        []columnUse
	// dictionaries has the latest dictionary that each column has delivered.
	dictionaries []pinnedDictionary
	decoder      blockDecoder
	err          error

	// overridden is empty, or has a bit for each row of both layers.
	overridden  kernel.Selection
	overlayRows *vector.Batch
	// live and liveRows hold the overlay's decoded rows that are in overlayRows.
	live     kernel.Selection
	liveRows []uint32
	// patchPositions has an element for each patch that is not a deletion.
	patchPositions []Position
	rows           []uint32
	keyBuffer      []byte

	// The current block, and its rows that are visible and have passed the filters.
	blockIndex int
	selection  kernel.Selection
}

// layerRange is the rows [startRow, endRow) of a layer.
type layerRange struct {
	source           *keyFinder
	startRow, endRow int
	// columns has data only for the columns that are complete in that range.
	columns []loadedColumn
}

// NewReader returns a reader of the columns at ordinals.
func (t *Table) NewReader(ordinals []int) *Reader {
	r := &Reader{
		table: t, ordinals: ordinals, dictionaries: make([]pinnedDictionary, len(ordinals)), uses: make([]columnUse, len(ordinals)),
		overlayRows: vector.NewBatch(t.definition.ListTypes(ordinals)),
	}
	r.base.source, r.delta.source = &r.finder.base, &r.finder.delta
	return r
}

// Open starts a read at readTS of the rows in span that patches do not override.
// Table.VisitSegments must have reported the segment for span and readTS, and
// patches must lie in span. If Open returns false, the segment is unreadable and
// the caller must read the row store. Otherwise it must call Close.
func (r *Reader) Open(s *Segment, span keys.Span, readTS protocol.Timestamp, patches []mvcc.Patch) bool {
	store := s.table.store
	s.lastUse.refresh(store)
	for _, ordinal := range r.ordinals {
		s.table.columns[ordinal].lastUse.refresh(store)
	}
	r.finder.reset(s)
	r.overridden, r.err = r.overridden[:0], nil
	err := r.openLayer(&r.base, span)
	if r.delta.startRow, r.delta.endRow = 0, 0; err == nil && s.delta.rowCount > 0 {
		err = r.openLayer(&r.delta, span)
	}
	if err == nil {
		err = r.readOverlay(s, span, readTS, patches)
	}
	if err == nil {
		err = r.overridePatchedRows(patches)
	}
	if err != nil {
		r.fail(err)
		r.finder.close()
		return false
	}
	r.current = nil
	return true
}

func (r *Reader) openLayer(l *layerRange, span keys.Span) (err error) {
	l.startRow, l.endRow, err = l.source.findRows(span, r.finder.segment.span)
	l.columns = l.columns[:0]
	for _, ordinal := range r.ordinals {
		c, isResident := l.source.layer.columns[ordinal].getResident()
		if !isResident && !r.LoadsOnDemand && err == nil && l.startRow < l.endRow {
			c, err = l.source.loadBlocks(ordinal, l.startRow/blockSize, countBlocks(l.endRow))
		}
		l.columns = append(l.columns, c)
	}
	return err
}

// Close ends the read of the segment. The vectors that the reader has filled stay valid.
func (r *Reader) Close() {
	r.updateColumnUses()
	if r.err == nil {
		if err := errors.Join(r.finder.base.cacheColumns(), r.finder.delta.cacheColumns()); err != nil {
			r.fail(err)
		}
	}
	r.finder.close()
}

// fail drops the segment, and deselects all rows.
func (r *Reader) fail(err error) {
	if r.selection = r.selection[:0]; r.err == nil {
		r.err = fmt.Errorf("%w: %w", ErrUnreadable, err)
		r.finder.segment.table.dropFailedSegment(r.finder.segment, err)
	}
}

// Err returns an error that wraps ErrUnreadable if a method has failed since Open. The selection is then meaningless.
func (r *Reader) Err() error { return r.err }

func (r *Reader) overridePatchedRows(patches []mvcc.Patch) error {
	r.patchPositions = r.patchPositions[:0]
	for _, patch := range patches {
		location, err := r.finder.locateKey(patch.Key)
		if err != nil {
			return err
		}
		if location.storedRow != noIndex {
			r.overridden = addRow(r.overridden, int(location.storedRow), r.finder.segment.countRowGroups())
		}
		if !patch.IsDeleted {
			r.patchPositions = append(r.patchPositions, Position{int(location.baseRow), patch.Key})
		}
	}
	return nil
}

// addRow selects row in selection, which is empty or has groupCount words.
func addRow(selection kernel.Selection, row, groupCount int) kernel.Selection {
	if len(selection) == 0 {
		selection = vector.ResizeSlice(selection, groupCount)
		clear(selection)
	}
	selection.Add(row)
	return selection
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
			output.Dictionary = r.dictionaries[i].getValues(r.base.columns[i].dictionary, int64(maxCode))
		}
	}
	return nil
}

func (r *Reader) keepLiveRowsIn(o *overlay, span keys.Span) {
	r.liveRows = slices.DeleteFunc(r.liveRows, func(row uint32) bool {
		decoded := o.decodedRows[row]
		// Only a key next to the first or last base row needs a comparison.
		if baseRow := int(decoded.baseRow); baseRow != r.base.startRow && baseRow != r.base.endRow && baseRow != noIndex {
			return baseRow < r.base.startRow || baseRow > r.base.endRow
		}
		return !span.ContainsKey(o.versions.getKey(int(decoded.entry)))
	})
}

// GetOverlayRows returns the visible rows that are not in a layer, unfiltered and
// in no particular order. The batch is valid until the next Open.
func (r *Reader) GetOverlayRows() *vector.Batch { return r.overlayRows }

// NextLayer advances to the base, and then to the delta. It omits a layer without rows in the span, and returns false after the last.
func (r *Reader) NextLayer() bool {
	switch {
	case r.current == nil && r.base.startRow < r.base.endRow:
		r.current = &r.base
	case !r.IsInDelta() && r.delta.startRow < r.delta.endRow:
		r.current = &r.delta
	default:
		return false
	}
	r.RewindLayer()
	return true
}

// RewindLayer makes NextBlock return the first block of the current layer.
func (r *Reader) RewindLayer() { r.blockIndex = r.current.startRow/blockSize - 1 }

// NextBlock advances to the next block of the layer, and selects its visible rows. It returns false after the last block.
func (r *Reader) NextBlock() bool {
	r.blockIndex++
	s, firstRow := r.finder.segment, r.blockIndex*blockSize
	start, end := max(r.current.startRow-firstRow, 0), min(r.current.endRow-firstRow, blockSize)
	if start >= end {
		return false
	}
	r.selection = kernel.SelectRange(r.selection, start, end)
	if r.IsInDelta() {
		firstRow += s.getDeltaOffset()
	} else if len(s.deleted) > 0 {
		r.selection.Subtract(s.deleted[firstRow/kernel.GroupSize:])
	}
	if len(r.overridden) > 0 {
		r.selection.Subtract(r.overridden[firstRow/kernel.GroupSize:])
	}
	return true
}

// IsInDelta reports whether the current layer is the delta, whose keys interleave with those of the base.
func (r *Reader) IsInDelta() bool { return r.current == &r.delta }

// CountSelected returns the number of selected rows of the current block.
func (r *Reader) CountSelected() int { return r.selection.Count() }

// HasSelected reports whether any row of the current block is selected.
func (r *Reader) HasSelected() bool {
	return slices.ContainsFunc(r.selection, func(word uint64) bool { return word != 0 })
}

// getBlock returns the description of a column, and of its current block.
func (r *Reader) getBlock(column int) (*column, *block) {
	c := r.current.columns[column].column
	return c, &c.blocks[r.blockIndex]
}

// loadBlock returns a column with valid data for the current block. If isLoaded is false, no row is selected.
func (r *Reader) loadBlock(column int) (c loadedColumn, isLoaded bool) {
	r.uses[column].requestCount++
	if c = r.current.columns[column]; c.data != nil {
		return c, true
	}
	if r.err != nil || !r.HasSelected() {
		r.selection = r.selection[:0]
		return c, false
	}
	c, err := r.current.source.loadBlock(r.ordinals[column], r.blockIndex)
	if err != nil {
		r.fail(err)
	}
	return c, err == nil
}

// Decode replaces output with one column of the selected rows, of which there must be at least one.
func (r *Reader) Decode(column int, output *vector.Vector) error {
	c, isLoaded := r.loadBlock(column)
	if isLoaded {
		r.decoder.copiesBytes = c.hasBytes() && r.current.source.isFromFile(r.ordinals[column], c)
		r.decoder.decode(c, &c.blocks[r.blockIndex], r.selection, output)
		output.Dictionary = r.GetDictionary(column)
	}
	return r.err
}
