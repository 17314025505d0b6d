package segment

import (
	"sync/atomic"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/rowcodec"
	"tessel/internal/vector"
)

// Segment holds the rows of one key span of a table.
type Segment struct {
	table *Table
	span  keys.Span
	// validSpan is the part of span that the segment serves and receives versions for. Table.mutex guards it.
	validSpan keys.Span
	// isTrimmed is set once validSpan is smaller than span. The segment is then not stored, and due for a rebuild.
	isTrimmed atomic.Bool
	// creationTime is the reading of Store.clock when the segment joined its table.
	creationTime useTime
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

func (s *Segment) sumColumnSizes() int {
	size := 0
	for i := range s.columns {
		size += s.columns[i].size
	}
	return size
}
