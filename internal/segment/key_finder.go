package segment

import (
	"bytes"
	"cmp"
	"slices"
	"sort"

	"tessel/internal/keys"
	"tessel/internal/rowcodec"
	"tessel/internal/types"
)

// keyFinder searches a segment's base by key. Keys are not stored: the finder compares
// leading integer columns by value, and encodes the other key columns of the rows that it probes.
type keyFinder struct {
	segment *Segment
	// keyColumns is empty until the first search.
	keyColumns []loadedColumn
	buffer     []byte
	// integers holds the leading columns of the key of the current search, and suffix the bytes after them.
	integers []int64
	suffix   []byte
}

func (f *keyFinder) reset(s *Segment) {
	clear(f.keyColumns)
	f.segment, f.keyColumns, f.suffix = s, f.keyColumns[:0], nil
}

// findRows returns the range of the base rows in span.
func (f *keyFinder) findRows(span keys.Span) (startRow, endRow int, err error) {
	s := f.segment
	if !bytes.Equal(span.Start, s.span.Start) {
		startRow, _, err = f.findRow(span.Start)
	}
	if endRow = s.rowCount; err == nil && !bytes.Equal(span.End, s.span.End) {
		endRow, _, err = f.findRow(span.End)
	}
	return startRow, endRow, err
}

// findRow returns the number of base rows that precede key, and whether the next
// row has that key. key may be any bound within the table.
func (f *keyFinder) findRow(key keys.Key) (row int, isFound bool, err error) {
	s := f.segment
	blockIndex, isFirstKey := slices.BinarySearchFunc(s.firstKeys, key, bytes.Compare)
	if isFirstKey || blockIndex == 0 {
		return blockIndex * blockSize, isFirstKey, nil
	}
	if len(f.keyColumns) == 0 {
		if f.keyColumns, err = s.loadColumns(f.keyColumns, s.table.definition.PrimaryKey, nil); err != nil {
			return 0, false, err
		}
	}
	start := (blockIndex - 1) * blockSize
	f.decodeIntegers(key, blockIndex-1)
	row, isFound = sort.Find(min(blockSize, s.rowCount-start), func(i int) int { return f.compareKeyToRow(start + i) })
	return start + row, isFound, nil
}

// decodeIntegers sets integers and suffix for a search in one block.
func (f *keyFinder) decodeIntegers(key keys.Key, blockIndex int) {
	f.integers, f.suffix = f.integers[:0], key[keys.TablePrefixLength:]
	for _, c := range f.keyColumns {
		if c.valueType.Class() != types.ClassInt || c.blocks[blockIndex].hasNulls {
			return
		}
		value, size := rowcodec.DecodeKeyDatum(f.suffix, c.valueType)
		// A bound may end within a value, or have bytes that no value is encoded as.
		if f.buffer = rowcodec.AppendKeyDatum(f.buffer[:0], c.valueType, value); value.IsNull() || !bytes.Equal(f.buffer, f.suffix[:size]) {
			return
		}
		f.integers, f.suffix = append(f.integers, value.Int()), f.suffix[size:]
	}
}

func (f *keyFinder) compareKeyToRow(row int) int {
	for i, integer := range f.integers {
		if order := cmp.Compare(integer, f.keyColumns[i].getInteger(row)); order != 0 {
			return order
		}
	}
	suffix := f.suffix
	for _, c := range f.keyColumns[len(f.integers):] {
		f.buffer = rowcodec.AppendKeyDatum(f.buffer[:0], c.valueType, c.getDatum(row))
		length := min(len(suffix), len(f.buffer))
		if order := bytes.Compare(suffix[:length], f.buffer); order != 0 {
			return order
		}
		suffix = suffix[length:]
	}
	return len(suffix)
}
