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
	return Position{int(o.entries[index].baseRow), o.versions[index].Key}
}

// AppendBlockSpans cuts span into consecutive parts that each hold rows of at most
// one block, and appends them.
func (s *Segment) AppendBlockSpans(parts []keys.Span, span keys.Span) []keys.Span {
	first, _ := slices.BinarySearchFunc(s.firstKeys, keys.Next(span.Start), bytes.Compare)
	for i := max(first, 1); i < len(s.firstKeys) && span.ContainsKey(s.firstKeys[i]); i++ {
		parts = append(parts, keys.Span{Start: span.Start, End: s.firstKeys[i]})
		span.Start = s.firstKeys[i]
	}
	return append(parts, span)
}

// AppendPositions appends the position of each row of GetOverlayRows, and then of
// each patch that is not a deletion.
func (r *Reader) AppendPositions(positions []Position) []Position {
	o := &r.finder.segment.overlay
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for _, row := range r.liveRows {
		positions = append(positions, o.getPosition(int(o.decodedRows[row].entry)))
	}
	return append(positions, r.patchPositions...)
}

// ListSelectedRows returns the index in the base of each selected row of the
// current block. The result is valid until the reader's next call.
func (r *Reader) ListSelectedRows() []uint32 {
	r.rows = r.selection.ListRows(r.rows)
	for i := range r.rows {
		r.rows[i] += uint32(r.blockIndex * blockSize)
	}
	return r.rows
}
