package segment

import (
	"slices"
	"sync"
	"sync/atomic"

	"tessel/internal/keys"
	"tessel/internal/rowcodec"
	"tessel/internal/vector"
)

// layer is an immutable set of rows in key order. Copies of the value share its columns and its file.
type layer struct {
	rowCount int
	// columns is indexed by ordinal.
	columns []column
	// firstKeys holds the key of the first row of each block.
	firstKeys []keys.Key
	// file is nil in the zero layer, which has no columns.
	file *layerFile
}

// layerFile is the state of a layer that all segments with that layer share.
type layerFile struct {
	// number is 0 until the file is written.
	number uint64
	size   int64
	// fixedBytes is the memory of the layer that cannot be evicted.
	fixedBytes int64
	// segmentCount is the number of segments in the table that have the layer. Table.mutex guards it.
	segmentCount int
	// isSynced belongs to the checkpointer.
	isSynced bool

	// mutex guards changes of isReleased and of the columns' data pointers, and results.
	mutex   sync.Mutex
	results map[ResultKey]*cachedResult
	// isReleased is set once the layer has left its table. Its memory is then no longer counted, and lasts only as long as its readers.
	isReleased atomic.Bool
}

// newLayer returns a layer that needs encodeColumn for each column, and then setFirstKeys.
func (t *Table) newLayer(rowCount int) layer {
	return layer{rowCount: rowCount, columns: make([]column, len(t.columns)), file: new(layerFile)}
}

// encodeColumn stores values, which are in key order. They are flat, or codes of the column's shared dictionary.
func (t *Table) encodeColumn(encoder *columnEncoder, l *layer, ordinal int, values *vector.Vector) {
	encoder.refusesPrivateDictionary = t.store.fixedBytes.Load() > t.store.config.MemoryLimit/100*fixedPercent
	encoder.encode(&l.columns[ordinal], values, &t.columns[ordinal].dictionary)
}

func (t *Table) setFirstKeys(l *layer) {
	var keyColumns []loadedColumn
	for _, ordinal := range t.definition.PrimaryKey {
		c, _ := l.columns[ordinal].getResident()
		keyColumns = append(keyColumns, c)
	}
	for row := 0; row < l.rowCount; row += blockSize {
		l.firstKeys = append(l.firstKeys, t.appendRowKey(nil, keyColumns, row))
	}
}

// appendRowKey appends the key of row. keyColumns are those of the primary key, and have the row's block loaded.
func (t *Table) appendRowKey(buffer []byte, keyColumns []loadedColumn, row int) []byte {
	buffer = append(buffer, t.keyPrefix...)
	for _, c := range keyColumns {
		buffer = rowcodec.AppendKeyDatum(buffer, c.valueType, c.getDatum(row))
	}
	return buffer
}

func (t *Table) hasSharedDictionary(l *layer, ordinal int) bool {
	return l.columns[ordinal].dictionary == &t.columns[ordinal].dictionary.dictionary
}

func (l *layer) hasInMemory(ordinals []int) bool {
	return !slices.ContainsFunc(ordinals, func(ordinal int) bool { return l.columns[ordinal].data.Load() == nil })
}

func (l *layer) sumColumnSizes() int {
	size := 0
	for i := range l.columns {
		size += l.columns[i].size
	}
	return size
}
