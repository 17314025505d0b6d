package segment

import (
	"bytes"
	"slices"

	"tessel/internal/keys"
)

// Position locates a row that is not in the base relative to the rows that are.
type Position struct {
	// BaseRow is the number of base rows with a lower key.
	BaseRow int
	Key     keys.Key
}

// Compare orders two positions of one segment by key.
func (p Position) Compare(other Position) int {
	if p.BaseRow != other.BaseRow {
		return p.BaseRow - other.BaseRow
	}
	return bytes.Compare(p.Key, other.Key)
}

func (o *overlay) getPosition(index int) Position {
	return Position{int(o.entries[index].baseRow), o.versions.getKey(index)}
}

// AppendBlockSpans cuts span into consecutive parts that each hold rows of at most
// one block of the base, and appends them.
func (s *Segment) AppendBlockSpans(parts []keys.Span, span keys.Span) []keys.Span {
	firstKeys := s.base.firstKeys
	first, _ := slices.BinarySearchFunc(firstKeys, keys.Next(span.Start), bytes.Compare)
	for i := max(first, 1); i < len(firstKeys) && span.ContainsKey(firstKeys[i]); i++ {
		parts = append(parts, keys.Span{Start: span.Start, End: firstKeys[i]})
		span.Start = firstKeys[i]
	}
	return append(parts, span)
}

// AppendAddedPositions appends the position of each of rows, which are indexes into the rows of
// GetOverlayRows followed by the patches that are not deletions. It may set Err.
func (r *Reader) AppendAddedPositions(positions []Position, rows []uint32) []Position {
	o, start := &r.finder.segment.overlay, len(positions)
	o.mutex.Lock()
	for _, row := range rows {
		if int(row) < len(r.liveRows) {
			positions = append(positions, o.getPosition(int(o.decodedRows[r.liveRows[row]].entry)))
		} else {
			positions = append(positions, r.patchPositions[int(row)-len(r.liveRows)])
		}
	}
	o.mutex.Unlock()
	r.completePositions(positions[start:])
	return positions
}

// AppendSelectedPositions appends the position of each selected row of the current block, which is in the
// delta. Their keys are valid until the next call with no positions. It may set Err.
func (r *Reader) AppendSelectedPositions(positions []Position) []Position {
	start := len(positions)
	if start == 0 {
		r.keyBuffer = r.keyBuffer[:0]
	}
	for _, row := range r.ListSelectedRows() {
		keyStart := len(r.keyBuffer)
		var err error
		if r.keyBuffer, err = r.finder.delta.appendRowKey(r.keyBuffer, int(row)); err != nil {
			r.fail(err)
			break
		}
		positions = append(positions, Position{noIndex, r.keyBuffer[keyStart:]})
	}
	r.completePositions(positions[start:])
	return positions
}

func (r *Reader) completePositions(positions []Position) {
	if err := r.finder.base.completePositions(positions); err != nil {
		r.fail(err)
	}
}

// completePositions sets each BaseRow that is noIndex to the number of rows of the finder's layer with a lower key.
func (f *keyFinder) completePositions(positions []Position) (err error) {
	for i := 0; i < len(positions) && err == nil; i++ {
		if positions[i].BaseRow == noIndex {
			positions[i].BaseRow, _, err = f.findRow(positions[i].Key)
		}
	}
	return err
}

// ListSelectedRows returns the index in its layer of each selected row of the
// current block. The result is valid until the next call.
func (r *Reader) ListSelectedRows() []uint32 {
	r.rows = r.selection.ListRows(r.rows)
	for i := range r.rows {
		r.rows[i] += uint32(r.blockIndex * blockSize)
	}
	return r.rows
}
