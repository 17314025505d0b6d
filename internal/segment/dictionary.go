package segment

import (
	"sync"
	"sync/atomic"

	"tessel/internal/types"
	"tessel/internal/vector"
)

const (
	// maxSharedEntryCount and maxSharedValueLength bound a table-wide dictionary.
	maxSharedEntryCount  = 512
	maxSharedValueLength = 256
)

// dictionary maps codes to strings. Codes never change.
type dictionary struct {
	// values is replaced by a longer vector when entries are added.
	values atomic.Pointer[vector.Vector]
}

func (d *dictionary) getValues() *vector.Vector { return d.values.Load() }

// sharedDictionary serves one column of all segments of a table. Operators cache
// their work per dictionary, so sharing it removes a fixed cost from each segment.
type sharedDictionary struct {
	dictionary
	// mutex guards codes and additions to the dictionary.
	mutex sync.Mutex
	codes map[types.Datum]uint32
}

// extendCodes appends the codes of the rows of values after the first len(codes).
// If their values do not all fit, it adds none of them and returns false.
func (d *sharedDictionary) extendCodes(codes []uint32, values *vector.Vector) (extended []uint32, fits bool) {
	if len(codes) == values.Length {
		return codes, true
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.codes == nil {
		d.codes = map[types.Datum]uint32{}
	}
	var added []types.Datum
	for len(codes) < values.Length {
		value := values.Get(len(codes))
		code, isKnown := d.codes[value]
		if !isKnown && (len(d.codes) == maxSharedEntryCount || len(value.Text()) > maxSharedValueLength) {
			for _, entry := range added {
				delete(d.codes, entry)
			}
			return nil, false
		}
		if !isKnown {
			code, value = uint32(len(d.codes)), value.Clone()
			d.codes[value], added = code, append(added, value)
		}
		codes = append(codes, code)
	}
	if len(added) > 0 {
		d.addEntries(values.Type, added)
	}
	return codes, true
}

// addEntries must be called with the mutex held.
func (d *sharedDictionary) addEntries(valueType types.Type, entries []types.Datum) {
	grown := vector.New(valueType)
	if values := d.getValues(); values != nil {
		grown.Append(values)
	}
	for _, entry := range entries {
		grown.AppendDatum(entry)
	}
	d.values.Store(grown)
}
