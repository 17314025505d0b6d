package segment

import (
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"tessel/internal/types"
	"tessel/internal/vector"
)

const (
	// maxSharedBytes bounds a table-wide dictionary, to about 130,000 short values.
	maxSharedBytes = 12 << 20
	// sharedEntryBytes estimates the memory of an entry, without its text.
	sharedEntryBytes = 80
	// maxSharedValueLength keeps a few long values from filling a dictionary.
	maxSharedValueLength = 256
	// All table-wide dictionaries of a store take up to dictionaryPercent of its memory limit, or minDictionaryLimit bytes.
	dictionaryPercent, minDictionaryLimit = 20, 4 << 20
)

// dictionaryBudget is the memory of a store's table-wide dictionaries, which cannot be evicted.
type dictionaryBudget struct {
	limitBytes int64
	// usedBytes grows with each dictionary, and is measured again by each maintenance.
	usedBytes atomic.Int64
	// isRestoring is set while the store opens. The stored entries come in another order than they were added in.
	isRestoring bool
}

// getMaxSize returns the size up to which a dictionary of sizeBytes may grow. It must leave as much free as it takes,
// so that columns with many values leave memory for those with few.
func (b *dictionaryBudget) getMaxSize(sizeBytes int64) int64 {
	availableBytes := b.limitBytes - b.usedBytes.Load() + sizeBytes
	if !b.isRestoring {
		availableBytes /= 2
	}
	return min(availableBytes, maxSharedBytes)
}

// tryCharge fails if other dictionaries have taken the memory since getMaxSize.
func (b *dictionaryBudget) tryCharge(growthBytes int64) bool {
	if b.usedBytes.Add(growthBytes) > b.limitBytes {
		b.usedBytes.Add(-growthBytes)
		return false
	}
	return true
}

// dictionary maps codes to strings. Codes never change.
type dictionary struct {
	// values is replaced by a longer vector when entries are added.
	values atomic.Pointer[vector.Vector]
}

func newDictionary(values *vector.Vector) *dictionary {
	d := &dictionary{}
	d.values.Store(values)
	return d
}

func (d *dictionary) getValues() *vector.Vector { return d.values.Load() }

// pinnedDictionary keeps one vector of a growing dictionary for as long as that has
// the required codes, because consumers discard their work when the pointer changes.
type pinnedDictionary struct {
	source *dictionary
	values *vector.Vector
}

func (p *pinnedDictionary) getValues(source *dictionary, maxCode int64) *vector.Vector {
	if p.source != source || maxCode >= int64(p.values.Length) {
		p.source, p.values = source, source.getValues()
	}
	return p.values
}

// sharedDictionary serves one column of all segments of a table. Operators cache
// their work per dictionary, so they then hash a value once per query, not once per
// segment. Entries are never removed.
type sharedDictionary struct {
	dictionary
	budget *dictionaryBudget
	// sizeBytes changes under the mutex, which guards the remaining fields.
	sizeBytes atomic.Int64
	mutex     sync.Mutex
	// entries is append-only. The published vectors are prefixes of it.
	entries vector.Vector
	texts   vector.TextArena
	codes   map[string]uint32
}

// CountSharedEntries returns the total length of the shared dictionaries of the columns at ordinals.
func (t *Table) CountSharedEntries(ordinals []int) (count int) {
	for _, ordinal := range ordinals {
		if entries := t.columns[ordinal].dictionary.getValues(); entries != nil {
			count += entries.Length
		}
	}
	return count
}

// nullKey stands for NULL in sharedDictionary.codes. It is too long to be an entry.
var nullKey = strings.Repeat("N", maxSharedValueLength+1)

// extendCodes appends the codes of the rows of values after the first len(codes).
// If their values do not all fit, it adds none of them and returns false.
func (d *sharedDictionary) extendCodes(codes []uint32, values *vector.Vector) (extended []uint32, fits bool) {
	if len(codes) == values.Length {
		return codes, true
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.codes == nil {
		d.codes, d.entries.Type = map[string]uint32{}, values.Type
	}
	// The new values stay outside the dictionary until all fit, because its map and its arena never shrink.
	var added []string
	var addedCodes map[string]uint32
	sizeBytes := d.sizeBytes.Load()
	maxSize := d.budget.getMaxSize(sizeBytes)
	for len(codes) < values.Length {
		value := values.Get(len(codes))
		key, isTooLong := value.Text(), len(value.Text()) > maxSharedValueLength
		if value.IsNull() {
			key = nullKey
		}
		code, isKnown := d.codes[key]
		if !isKnown {
			code, isKnown = addedCodes[key]
		}
		if !isKnown || isTooLong {
			if sizeBytes += sharedEntryBytes + int64(len(value.Text())); sizeBytes > maxSize || isTooLong {
				return nil, false
			}
			code, added = uint32(len(d.codes)+len(added)), append(added, key)
			if addedCodes == nil {
				addedCodes = map[string]uint32{}
			}
			addedCodes[key] = code
		}
		codes = append(codes, code)
	}
	if len(added) > 0 {
		if !d.budget.tryCharge(sizeBytes - d.sizeBytes.Load()) {
			return nil, false
		}
		d.publishEntries(added)
		d.sizeBytes.Store(sizeBytes)
	}
	return codes, true
}

func (d *sharedDictionary) publishEntries(added []string) {
	for _, entry := range added {
		entry = d.texts.AddString(entry)
		if d.codes[entry] = uint32(len(d.codes)); entry == nullKey {
			d.entries.AppendDatum(types.Null)
		} else {
			d.entries.AppendDatum(types.NewString(entry))
		}
	}
	prefix := d.entries.Slice(0, d.entries.Length)
	d.values.Store(&prefix)
}

func (t *Table) measureDictionaries() (sizeBytes int64) {
	for i := range t.columns {
		sizeBytes += t.columns[i].dictionary.sizeBytes.Load()
	}
	return sizeBytes
}

// hasRows reports whether a segment of the table has rows, or is being built.
func (t *Table) hasRows() bool {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return len(t.successors.segments) > 0 || slices.ContainsFunc(t.list.segments, func(s *Segment) bool { return s.isPlaceholder() || s.GetRowCount() > 0 })
}

// maintainDictionaries measures the dictionaries, and frees those of each idle table whose rows were dropped or have moved away.
func (s *Store) maintainDictionaries() {
	var totalBytes int64
	for _, t := range s.listTables() {
		if sizeBytes := t.measureDictionaries(); sizeBytes > 0 && t.lastUse.getIdleTime(s) > segmentIdleTimeout && !t.hasRows() {
			s.resetTable(t)
		} else {
			totalBytes += sizeBytes
		}
	}
	s.dictionaries.usedBytes.Store(totalBytes)
}
