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

// addEntries is not safe for concurrent use with itself.
func (d *dictionary) addEntries(valueType types.Type, entries []types.Datum) {
	grown := vector.New(valueType)
	if values := d.getValues(); values != nil {
		grown.Append(values)
	}
	for _, entry := range entries {
		grown.AppendDatum(entry.Clone())
	}
	d.values.Store(grown)
}

// sharedDictionary serves one column of all segments of a table. Operators cache
// their work per dictionary, so sharing it removes a fixed cost from each segment.
type sharedDictionary struct {
	dictionary
	mutex sync.Mutex
	codes map[types.Datum]int64
}

// assignCodes returns the code of each of entries, which are distinct, or nil if
// they do not all fit.
func (d *sharedDictionary) assignCodes(valueType types.Type, entries []types.Datum) []int64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	codes := make([]int64, len(entries))
	var added []types.Datum
	for i, entry := range entries {
		code, isKnown := d.codes[entry]
		if !isKnown {
			code, added = int64(len(d.codes)+len(added)), append(added, entry)
		}
		if code >= maxSharedEntryCount || len(entry.Text()) > maxSharedValueLength {
			return nil
		}
		codes[i] = code
	}
	if len(added) == 0 {
		return codes
	}
	if d.codes == nil {
		d.codes = map[types.Datum]int64{}
	}
	for _, entry := range added {
		d.codes[entry.Clone()] = int64(len(d.codes))
	}
	d.addEntries(valueType, added)
	return codes
}
