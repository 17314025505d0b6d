package changefeed

import (
	"bytes"
	"hash/maphash"
	"sync"

	"tessel/internal/expr"
	"tessel/internal/protocol"
	"tessel/internal/types"
)

// uniqueKeyTracker finds the updates that release a value of a unique index which another update of their transaction takes.
// The stores do not know the order of a transaction's statements, and no order of updates can swap two values, so a subscriber
// gets such an update as a delete and an insert. It is safe for concurrent use.
type uniqueKeyTracker struct {
	mutex       sync.Mutex
	updateCount uint32
	// releasedBy has the number of the update that releases each entry, and isTaken the entries that updates take.
	releasedBy map[uniqueKey]uint32
	isTaken    map[uniqueKey]bool
}

type uniqueKey struct {
	commitTS protocol.Timestamp
	hash     uint64
}

var uniqueKeySeed = maphash.MakeSeed()

// addUpdate returns a number for the update, or 0 if it changes no entry of a unique index.
func (t *uniqueKeyTracker) addUpdate(environment *expr.Environment, from source, commitTS protocol.Timestamp, previous, row []types.Datum) (number uint32, err error) {
	for _, index := range from.Indexes() {
		if !index.Index.IsUnique || index.Index.IsReferencedKey() && !from.Table.HasHiddenKey() {
			continue
		}
		released, err := index.ComputeEntry(environment, previous)
		if err != nil {
			return 0, err
		}
		taken, err := index.ComputeEntry(environment, row)
		if err != nil {
			return 0, err
		} else if bytes.Equal(released.Key, taken.Key) {
			continue
		}
		t.mutex.Lock()
		if t.updateCount == 0 {
			t.releasedBy, t.isTaken = map[uniqueKey]uint32{}, map[uniqueKey]bool{}
		}
		if number == 0 {
			t.updateCount++
			number = t.updateCount
		}
		if released.IsUnique {
			t.releasedBy[uniqueKey{commitTS, maphash.Bytes(uniqueKeySeed, released.Key)}] = number
		}
		t.isTaken[uniqueKey{commitTS, maphash.Bytes(uniqueKeySeed, taken.Key)}] = true
		t.mutex.Unlock()
	}
	return number, nil
}

// listSplitUpdates follows the last addUpdate. Its result is indexed by the number of an update.
func (t *uniqueKeyTracker) listSplitUpdates() []bool {
	isSplit := make([]bool, t.updateCount+1)
	for key, number := range t.releasedBy {
		isSplit[number] = isSplit[number] || t.isTaken[key]
	}
	return isSplit
}
