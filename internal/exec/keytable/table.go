package keytable

import (
	"math"
	"slices"

	"tessel/internal/kernel"
	"tessel/internal/types"
	"tessel/internal/vector"
)

// NotFound is the ID of a key that is not in the table.
const NotFound = math.MaxUint32

const (
	// outOfRange marks a packed key with a word outside its column's range.
	outOfRange    = 1 << maxPackedBits
	maxPackedBits = 63
	// A direct index may have minDirectLength entries, or directEntriesPerKey for
	// each key, which is about the memory of the hashed index.
	minDirectLength     = 1 << 14
	directEntriesPerKey = 16
	// maxGrowthFactor limits one step of the stored words toward expectedCount, which may be far too high.
	maxGrowthFactor = 8
)

// Table maps keys to IDs 0, 1, 2, ... in the order of their first insertion.
type Table struct {
	columns []column
	count   int
	// expectedCount is the count that the index is sized for at least: that of Reserve,
	// or the count before the last Reset.
	expectedCount int
	// layoutVersion is positive, and changes whenever keys may pack differently.
	layoutVersion    int
	isDirect, isWide bool
	// direct holds a reference for each packed key, and then one entry that stays 0.
	// A reference is an ID plus 1, or 0 for none.
	direct []uint32
	hashed hashedIndex
	bitmap bitmapIndex
	// filter is empty, or is the result of BuildFilter for the current keys.
	filter []uint64

	codeCache codeCache
	inserter  *Prober
	newRows   []uint32
}

// New returns an empty table. Without key types, all rows have the same key.
func New(keyTypes []types.Type) *Table {
	t := &Table{columns: make([]column, len(keyTypes))}
	for i, keyType := range keyTypes {
		t.columns[i].valueType = keyType
	}
	t.inserter = t.NewProber()
	t.Reset()
	return t
}

// Reset removes every key and retains the allocated memory.
func (t *Table) Reset() {
	for i := range t.columns {
		t.columns[i].reset()
	}
	t.inserter.Reset()
	t.bitmap.bitCount = 0
	t.expectedCount, t.count = t.count, 0
	t.codeCache.rowCount, t.codeCache.entries = 0, t.codeCache.entries[:0]
	t.rebuild(0)
}

// Reserve announces that the table will have up to count keys, which avoids rebuilds.
func (t *Table) Reserve(count int) { t.expectedCount = count }

// ReserveRange announces the flat values that the key column at index of an empty table will receive.
// For integers, this avoids a rebuild for each doubling of their range.
func (t *Table) ReserveRange(index int, values *vector.Vector) {
	if c := &t.columns[index]; c.valueType.Class() == types.ClassInt {
		c.updateExtent(values)
	}
}

// Count returns the number of keys.
func (t *Table) Count() int { return t.count }

// NewRows returns the rows of the latest Insert that added a key, in ID order.
func (t *Table) NewRows() []uint32 { return t.newRows }

// ReadKeys replaces each vector of result with one column of the keys [start, end).
func (t *Table) ReadKeys(result []*vector.Vector, start, end int) {
	for i := range t.columns {
		t.columns[i].readValues(result[i], start, end)
	}
}

// FindIntBounds returns the least and the greatest key, if the keys are single integers and one is not NULL.
func (t *Table) FindIntBounds() (minimum, maximum int64, isKnown bool) {
	if len(t.columns) != 1 || t.columns[0].valueType.Class() != types.ClassInt {
		return 0, 0, false
	}
	if b := &t.bitmap; b.bitCount > 0 {
		return b.base, b.base + int64(b.bitCount-1), true
	}
	minimum, maximum = findBounds(&t.columns[0].words)
	return minimum, maximum, minimum <= maximum
}

// MemorySize estimates the bytes in use, in constant time.
func (t *Table) MemorySize() int64 {
	size := int64(4*cap(t.direct) + 8*cap(t.hashed.slots) + 8*cap(t.filter) + 12*cap(t.bitmap.words) + 4*cap(t.bitmap.references))
	for i := range t.columns {
		size += t.columns[i].words.MemorySize() + t.columns[i].internedSize + t.columns[i].strings.getMemorySize()
	}
	return size
}

// Insert adds the rowCount keys that are absent, and returns the ID of each. The
// result is valid until the next call. It fails only if monitor, which may be nil, does, and then adds no key.
func (t *Table) Insert(keys []*vector.Vector, rowCount int, monitor types.Monitor) ([]uint32, error) {
	t.newRows = t.newRows[:0]
	if !t.codeCache.computeIndexes(keys, rowCount) {
		return t.insertWords(keys, rowCount, monitor)
	}
	ids, err := t.codeCache.findIDs(keys, monitor, t.insertWords)
	kernel.GatherCodes(t.newRows, t.codeCache.missingRows, t.newRows, 0)
	return ids, err
}

func (t *Table) insertWords(keys []*vector.Vector, rowCount int, monitor types.Monitor) ([]uint32, error) {
	p := t.inserter
	if err := p.read(keys, rowCount, true, monitor); err != nil {
		return nil, err
	}
	if p.findDirect() {
		t.insertMissing(p.ids, p.offsets)
	} else {
		t.insertPacked(rowCount)
	}
	if len(t.newRows) > 0 {
		t.storeNewKeys(keys)
	}
	return p.ids, nil
}

// insertMissing adds the keys for which Prober.findDirect has found no ID.
func (t *Table) insertMissing(ids, offsets []uint32) {
	if _, maxID := kernel.FindCodeBounds(ids); maxID != NotFound {
		return
	}
	for row, id := range ids {
		if id == NotFound {
			reference := &t.direct[offsets[row]]
			if *reference == 0 {
				*reference = t.addKey(row)
			}
			ids[row] = *reference - 1
		}
	}
}

// insertPacked adds the keys that the inserter has read, and rebuilds the index if they do not fit.
func (t *Table) insertPacked(rowCount int) {
	p := t.inserter
	if !p.pack() || !t.isDirect && t.count+rowCount > t.hashed.getCapacity() {
		for i := range t.columns {
			t.columns[i].updateExtent(p.readers[i].words.Values())
		}
		t.rebuild(rowCount)
		p.pack()
	}
	if t.isDirect {
		t.insertDirect(p.ids, p.packed)
	} else {
		t.insertHashed()
	}
}

func (t *Table) storeNewKeys(keys []*vector.Vector) {
	for i := range t.columns {
		c := &t.columns[i]
		if t.count > vector.BatchSize && t.count+len(t.newRows) > cap(c.words.Ints) {
			c.words.Ints = slices.Grow(c.words.Ints, max(min(t.expectedCount, maxGrowthFactor*t.count)-t.count, 0))
		}
		c.words.AppendRows(t.inserter.readers[i].words, t.newRows)
		if c.retainsValues() {
			c.values.AppendRows(keys[i], t.newRows)
		}
	}
	t.count, t.filter = t.count+len(t.newRows), t.filter[:0]
}

// addKey assigns the next ID to row, and returns its reference.
func (t *Table) addKey(row int) uint32 {
	t.newRows = append(t.newRows, uint32(row))
	return uint32(t.count + len(t.newRows))
}

func (t *Table) insertDirect(ids []uint32, packed []uint64) {
	direct := t.direct
	for row, key := range packed[:len(ids)] {
		reference := direct[key]
		if reference == 0 {
			reference = t.addKey(row)
			direct[key] = reference
		}
		ids[row] = reference - 1
	}
}

// rebuild selects the index for the current ranges, with capacity for addedCount
// more keys, and fills it.
func (t *Table) rebuild(addedCount int) {
	bitCount := 0
	for i := range t.columns {
		bitCount += t.columns[i].extent.bitCount
	}
	capacity, spareBitCount := max(t.count+addedCount, t.expectedCount), 0
	t.isDirect = bitCount < maxPackedBits && 1<<bitCount <= max(minDirectLength, directEntriesPerKey*capacity)
	if t.isDirect {
		t.direct = resizeAndClear(t.direct, 1<<bitCount+1)
	} else {
		t.hashed.reset(capacity)
		spareBitCount = t.hashed.getTagBitCount() - bitCount
	}
	t.isWide = spareBitCount < 0
	t.layoutVersion++
	shift := 0
	for i := range t.columns {
		// Spare bits cost nothing in a hashed index, and avoid rebuilds as ranges grow.
		c := &t.columns[i]
		c.packing, c.shift = c.extent.widen(max(spareBitCount, 0)/len(t.columns)), shift
		shift += c.packing.bitCount
	}
	t.filter = t.filter[:0]
	t.visitStored(t.indexStored)
}

// visitStored passes all keys to visit in packed batches, each with its first ID.
func (t *Table) visitStored(visit func(packed []uint64, start int)) {
	packed := make([]uint64, min(t.count, vector.BatchSize))
	for start := 0; start < t.count; start += len(packed) {
		packed = packed[:min(len(packed), t.count-start)]
		t.packStored(packed, start)
		visit(packed, start)
	}
}

func resizeAndClear[T any](values []T, length int) []T {
	if length > cap(values) {
		return make([]T, length)
	}
	values = values[:length]
	clear(values)
	return values
}

// packStored fills packed with the keys whose IDs start at start.
func (t *Table) packStored(packed []uint64, start int) {
	clear(packed)
	for i := range t.columns {
		words := t.columns[i].words.Slice(start, start+len(packed))
		if t.isWide {
			hashWords(packed, &words)
		} else {
			t.columns[i].pack(packed, &words)
		}
	}
}

// indexStored indexes distinct keys whose IDs start at start.
func (t *Table) indexStored(packed []uint64, start int) {
	if !t.isDirect {
		t.inserter.prefetched = t.hashed.prefetch(packed)
		t.hashed.insertDistinct(packed, uint64(start+1))
		return
	}
	for i, key := range packed {
		t.direct[key] = uint32(start + i + 1)
	}
}
