package segment

import (
	"bytes"
	"slices"
	"sort"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/rowcodec"
	"tessel/internal/vector"
)

// Segment holds the rows of one key span of a table.
type Segment struct {
	table *Table
	span  keys.Span
	// baseTS is S: at least the commit_ts of every change that the base reflects,
	// deletions included. It is MaxTimestamp in a placeholder, which has no base
	// and records the versions that are applied while its span is being built.
	baseTS protocol.Timestamp
	// sourceSequence is that of the view that the segment, or its ancestor, was built
	// from. Garbage collection may have removed rows since an earlier view was taken.
	sourceSequence uint64
	rowCount       int
	// columns is indexed by ordinal.
	columns []column
	// firstKeys holds the key of the first row of each block.
	firstKeys []keys.Key

	// fileNumber is 0 while the segment has no file.
	fileNumber uint64
	fileSize   int64

	log     versionLog
	overlay overlay
	cache   cacheState
}

func (t *Table) newPlaceholder(span keys.Span) *Segment {
	return &Segment{table: t, span: span, baseTS: protocol.MaxTimestamp}
}

// newSegment returns a segment that needs encodeColumn for each column, and then finishBase.
func (t *Table) newSegment(rowCount int, baseTS protocol.Timestamp, sourceSequence uint64) *Segment {
	return &Segment{
		table: t, baseTS: baseTS, sourceSequence: sourceSequence,
		rowCount: rowCount, columns: make([]column, len(t.columns)),
	}
}

// encodeColumn stores values, which are in key order. They are flat, or codes of
// the column's shared dictionary.
func (s *Segment) encodeColumn(encoder *columnEncoder, ordinal int, values *vector.Vector) {
	store := s.table.store
	encoder.refusesPrivateDictionary = store.fixedBytes.Load() > store.config.MemoryLimit/100*fixedPercent
	encoder.encode(&s.columns[ordinal], values, &s.table.columns[ordinal].dictionary)
}

func (s *Segment) finishBase() {
	for row := 0; row < s.rowCount; row += blockSize {
		key := keys.TablePrefix(s.table.definition.ID)
		for _, ordinal := range s.table.definition.PrimaryKey {
			c, _ := s.columns[ordinal].getResident()
			key = rowcodec.AppendKeyDatum(key, c.valueType, c.getDatum(row))
		}
		s.firstKeys = append(s.firstKeys, key)
	}
}

func (s *Segment) hasSharedDictionary(ordinal int) bool {
	return s.columns[ordinal].dictionary == &s.table.columns[ordinal].dictionary.dictionary
}

// GetRowCount returns the number of rows in the base.
func (s *Segment) GetRowCount() int { return s.rowCount }

func (s *Segment) isPlaceholder() bool { return s.baseTS == protocol.MaxTimestamp }

// keyFinder searches a segment's base by key. Keys are not stored: the finder
// encodes the key columns of the rows that it probes.
type keyFinder struct {
	segment *Segment
	// keyColumns is empty until the first search.
	keyColumns []loadedColumn
	buffer     []byte
}

func (f *keyFinder) reset(s *Segment) {
	clear(f.keyColumns)
	f.segment, f.keyColumns = s, f.keyColumns[:0]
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
	row, isFound = sort.Find(min(blockSize, s.rowCount-start), func(i int) int {
		return f.compareKeyToRow(key[keys.TablePrefixLength:], start+i)
	})
	return start + row, isFound, nil
}

func (f *keyFinder) compareKeyToRow(suffix []byte, row int) int {
	for _, c := range f.keyColumns {
		f.buffer = rowcodec.AppendKeyDatum(f.buffer[:0], c.valueType, c.getDatum(row))
		length := min(len(suffix), len(f.buffer))
		if order := bytes.Compare(suffix[:length], f.buffer); order != 0 {
			return order
		}
		suffix = suffix[length:]
	}
	return len(suffix)
}

func (s *Segment) sumColumnSizes() int {
	size := 0
	for i := range s.columns {
		size += s.columns[i].size
	}
	return size
}
