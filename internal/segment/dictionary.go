package segment

import (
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
)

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
	var added []string
	sizeBytes := d.sizeBytes.Load()
	for len(codes) < values.Length {
		value := values.Get(len(codes))
		key, isTooLong := value.Text(), len(value.Text()) > maxSharedValueLength
		if value.IsNull() {
			key = nullKey
		}
		code, isKnown := d.codes[key]
		if !isKnown || isTooLong {
			if sizeBytes += sharedEntryBytes + int64(len(value.Text())); sizeBytes > maxSharedBytes || isTooLong {
				for _, entry := range added {
					delete(d.codes, entry)
				}
				return nil, false
			}
			code, key = uint32(len(d.codes)), d.texts.AddString(key)
			d.codes[key], added = code, append(added, key)
		}
		codes = append(codes, code)
	}
	if len(added) > 0 {
		d.publishEntries(added)
		d.sizeBytes.Store(sizeBytes)
	}
	return codes, true
}

func (d *sharedDictionary) publishEntries(added []string) {
	for _, entry := range added {
		if entry == nullKey {
			d.entries.AppendDatum(types.Null)
		} else {
			d.entries.AppendDatum(types.NewString(entry))
		}
	}
	prefix := d.entries.Slice(0, d.entries.Length)
	d.values.Store(&prefix)
}
