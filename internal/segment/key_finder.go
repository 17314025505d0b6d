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

// keyFinder searches a layer by key. Keys are not stored: the finder compares leading integer
// columns by value, and encodes the other key columns of the rows that it probes.
type keyFinder struct {
	layerReader
	// keyColumns holds the leading key columns, with the block of the current search loaded.
	keyColumns []loadedColumn
	buffer     []byte
	// integers holds the leading columns of the key of the current search, and suffix the bytes after them.
	integers []int64
	suffix   []byte
}

func (f *keyFinder) close() {
	clear(f.keyColumns[:cap(f.keyColumns)])
	f.suffix = nil
	f.layerReader.close()
}

// findRows returns the range of the rows in span, which is a part of whole, the span of the layer's segment.
func (f *keyFinder) findRows(span, whole keys.Span) (startRow, endRow int, err error) {
	if !bytes.Equal(span.Start, whole.Start) {
		startRow, _, err = f.findRow(span.Start)
	}
	if endRow = f.layer.rowCount; err == nil && !bytes.Equal(span.End, whole.End) {
		endRow, _, err = f.findRow(span.End)
	}
	return startRow, endRow, err
}

// findRow returns the number of rows that precede key, and whether the next
// row has that key. key may be any bound within the table.
func (f *keyFinder) findRow(key keys.Key) (row int, isFound bool, err error) {
	nextBlock, isFirstKey := slices.BinarySearchFunc(f.layer.firstKeys, key, bytes.Compare)
	if isFirstKey || nextBlock == 0 {
		return nextBlock * blockSize, isFirstKey, nil
	}
	f.decodeIntegers(key, nextBlock-1)
	ordinals := f.table.definition.PrimaryKey
	if len(f.suffix) == 0 {
		ordinals = ordinals[:len(f.integers)]
	}
	if err := f.loadKeyColumns(ordinals, nextBlock-1); err != nil {
		return 0, false, err
	}
	start := (nextBlock - 1) * blockSize
	row, isFound = sort.Find(min(blockSize, f.layer.rowCount-start), func(i int) int { return f.compareKeyToRow(start + i) })
	return start + row, isFound, nil
}

// findKey returns the row that has key, or noIndex. It reads no block if the bounds of a key column exclude
// key, as they do for a new row whose key has a time or a sequence number anywhere.
func (f *keyFinder) findKey(key keys.Key) (row int, err error) {
	nextBlock, isFirstKey := slices.BinarySearchFunc(f.layer.firstKeys, key, bytes.Compare)
	if !isFirstKey && (nextBlock == 0 || f.isOutsideBounds(key, nextBlock-1)) {
		return noIndex, nil
	}
	row, isFound, err := f.findRow(key)
	if !isFound {
		row = noIndex
	}
	return row, err
}

func (f *keyFinder) isOutsideBounds(key keys.Key, blockIndex int) bool {
	suffix := key[keys.TablePrefixLength:]
	for _, ordinal := range f.table.definition.PrimaryKey {
		c := &f.layer.columns[ordinal]
		value, size := rowcodec.DecodeKeyDatum(suffix, c.valueType)
		if b := &c.blocks[blockIndex]; c.valueType.Class() == types.ClassInt && !value.IsNull() && (value.Int() < b.minimum || value.Int() > b.maximum) {
			return true
		}
		suffix = suffix[size:]
	}
	return false
}

// appendRowKey appends the key of row.
func (f *keyFinder) appendRowKey(buffer []byte, row int) ([]byte, error) {
	if err := f.loadKeyColumns(f.table.definition.PrimaryKey, row/blockSize); err != nil {
		return buffer, err
	}
	return f.table.appendRowKey(buffer, f.keyColumns, row), nil
}

func (f *keyFinder) loadKeyColumns(ordinals []int, blockIndex int) error {
	f.keyColumns = f.keyColumns[:0]
	for _, ordinal := range ordinals {
		c, err := f.loadBlock(ordinal, blockIndex)
		if err != nil {
			return err
		}
		f.keyColumns = append(f.keyColumns, c)
	}
	return nil
}

// decodeIntegers sets integers and suffix for a search in one block.
func (f *keyFinder) decodeIntegers(key keys.Key, blockIndex int) {
	f.integers, f.suffix = f.integers[:0], key[keys.TablePrefixLength:]
	for _, ordinal := range f.table.definition.PrimaryKey {
		c := &f.layer.columns[ordinal]
		if c.valueType.Class() != types.ClassInt || c.blocks[blockIndex].hasNulls || len(f.suffix) == 0 {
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
	if len(f.keyColumns) < len(f.table.definition.PrimaryKey) {
		return -1 // The key is a prefix of the row's.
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

// segmentFinder searches both layers of a segment. It must be closed before the next reset.
type segmentFinder struct {
	segment     *Segment
	base, delta keyFinder
}

func (f *segmentFinder) reset(s *Segment) {
	f.segment = s
	f.base.reset(s.table, &s.base)
	f.delta.reset(s.table, &s.delta)
}

func (f *segmentFinder) close() {
	f.base.close()
	f.delta.close()
	*f = segmentFinder{base: f.base, delta: f.delta}
	f.base.layer, f.delta.layer = nil, nil
}

// keyLocation says where a key is in a segment.
type keyLocation struct {
	// baseRow is the number of rows of the base that precede the key. It is noIndex if only a read of the file could tell.
	baseRow int32
	// storedRow is the row that has the key at S, as an index into the rows of both layers, or noIndex.
	storedRow int32
}

func (f *segmentFinder) locateKey(key keys.Key) (location keyLocation, err error) {
	var baseRow int
	var isInBase bool
	s := f.segment
	if s.base.hasInMemory(s.table.definition.PrimaryKey) {
		baseRow, isInBase, err = f.base.findRow(key)
	} else {
		baseRow, err = f.base.findKey(key)
		isInBase = baseRow != noIndex
	}
	location = keyLocation{baseRow: int32(baseRow), storedRow: noIndex}
	if isInBase && (len(s.deleted) == 0 || !s.deleted.Contains(baseRow)) {
		location.storedRow = int32(baseRow)
	} else if err == nil && s.delta.rowCount > 0 {
		var deltaRow int
		if deltaRow, err = f.delta.findKey(key); deltaRow != noIndex {
			location.storedRow = int32(s.getDeltaOffset() + deltaRow)
		}
	}
	return location, err
}
