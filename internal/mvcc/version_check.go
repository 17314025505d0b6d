package mvcc

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"tessel/internal/keys"
	"tessel/internal/protocol"
)

// maxCheckedVersionBytes is the size of the largest row that the leader copies into a prewrite.
const maxCheckedVersionBytes = 512

// versionChecker tests whether the outcome record and the versions permit a transaction's locks.
type versionChecker struct {
	group *lockGroup
	// locks supplies the pending increments. It is nil in the leader's check, which ignores them.
	locks *lockTable
	// checkedVersions is the result for protocol.Prewrite's field of that name.
	checkedVersions [][]byte
}

func encodeCheckedVersion(commitTS protocol.Timestamp, stored []byte) []byte {
	if len(stored) > maxCheckedVersionBytes {
		return nil
	}
	return append(binary.BigEndian.AppendUint64(make([]byte, 0, timestampLength+len(stored)), uint64(commitTS)), stored...)
}

func decodeCheckedVersion(encoded []byte) storedVersion {
	if len(encoded) <= timestampLength {
		return storedVersion{}
	}
	return storedVersion{commitTS: decodeTimestamp(encoded), stored: encoded[timestampLength:]}
}

func (c *versionChecker) check(reader pebble.Reader, mutations MutationList) (result Result, err error) {
	if mutations.Len() == 0 {
		return Result{}, nil
	}
	if mutations.containsKey(c.group.PrimaryKey) {
		if outcome, err := readOutcome(reader, c.group.Transaction); err != nil || outcome.Status != StatusPending {
			return outcome, err
		}
	}
	span := keys.Span{Start: mutations.getKey(0), End: keys.Next(mutations.getLastKey())}
	iterator, err := reader.NewIter(versionKeyspace.newIterOptions(span))
	if err != nil {
		return Result{}, err
	}
	finder := newestVersionFinder{iterator: iterator, mutations: mutations}
	defer func() { err = errors.Join(err, finder.err, iterator.Close()) }()
	for i := range mutations.Len() {
		mutation := mutations.Get(i)
		switch {
		case finder.seek(i):
			result, err = c.checkNewestVersion(iterator, mutation)
		case mutation.Kind == KindIncrement:
			result.Status = StatusMissingRow
		}
		if err != nil || result.Status != StatusOK {
			result.Key = mutation.Key
			break
		}
	}
	return result, err
}

// checkNewestVersion tests a mutation against the newest version of its key, which the iterator is on.
func (c *versionChecker) checkNewestVersion(iterator *pebble.Iterator, mutation Mutation) (Result, error) {
	_, commitTS := decodeStorageKey(iterator.Key())
	stored, err := iterator.ValueAndErr()
	switch {
	case err != nil:
		return Result{}, err
	case mutation.Kind == KindIncrement && isDeletion(stored):
		return Result{Status: StatusMissingRow}, nil
	case mutation.Kind == KindIncrement:
		if !c.isIncrementInRange(mutation, stored) {
			return Result{Status: StatusOverflow}, nil
		}
		if c.locks == nil {
			c.checkedVersions = append(c.checkedVersions, encodeCheckedVersion(commitTS, stored))
		}
		return findIncrementVersion(iterator, c.group.StartTS)
	case mutation.MustNotExist && !isDeletion(stored):
		return Result{Status: StatusDuplicateKey}, nil
	case commitTS > c.group.StartTS:
		return Result{Status: StatusWriteConflict}, nil
	default:
		return Result{}, nil
	}
}

// isIncrementInRange tests an increment together with every subset of the pending ones. Malformed
// deltas count as out of range; the gateway's exact fallback then reports them.
func (c *versionChecker) isIncrementInRange(increment Mutation, stored []byte) bool {
	var sum deltaSum
	if c.locks != nil {
		if c.locks.incrementedRows.isBoundInRange(increment, stored) {
			return true
		}
		sum = c.locks.sumPendingDeltas(increment.Key)
	}
	return sum.isInRangeWith(increment.Value, stored)
}

// findIncrementVersion returns StatusCommitted if the transaction's increment is among the versions
// from the iterator's position on. A delayed duplicate of a prewrite must not lock the key again, or
// the increment would count twice.
func findIncrementVersion(iterator *pebble.Iterator, startTS protocol.Timestamp) (Result, error) {
	for isValid := true; isValid; isValid = iterator.Next() {
		_, commitTS := decodeStorageKey(iterator.Key())
		stored, err := iterator.ValueAndErr()
		if err != nil || commitTS <= startTS {
			return Result{}, err
		}
		for starts, _ := decodeVersion(stored); len(starts) > 0; starts = starts[timestampLength:] {
			if decodeTimestamp(starts) == startTS {
				return newOutcome(commitTS), nil
			}
		}
	}
	return Result{}, iterator.Error()
}

// newestVersionFinder positions an iterator on the newest version of each key of a list, in order.
type newestVersionFinder struct {
	iterator  *pebble.Iterator
	mutations MutationList
	// gapEnd is the index of the first mutation that the last range seek has not ruled out.
	gapEnd         int
	rangeSeekCount int
	seekKey        []byte
	err            error
}

// minKeysPerRangeSeek is how many keys a range seek must rule out on average to beat the bloom filters.
const minKeysPerRangeSeek = 8

// seek reports whether the key of the mutation at index has a version.
func (f *newestVersionFinder) seek(index int) bool {
	if index < f.gapEnd {
		return false
	}
	defer func() { f.err = cmp.Or(f.err, f.iterator.Error()) }() // The next seek would clear it.
	key := f.mutations.getKey(index)
	f.seekKey = versionKeyspace.appendKey(f.seekKey[:0], key, protocol.MaxTimestamp)
	// Bulk loads mostly fill gaps in the key space, and one range seek rules out a whole gap.
	if f.mutations.Len() <= maxIndexedGroupSize || (f.rangeSeekCount-minKeysPerRangeSeek)*minKeysPerRangeSeek > index {
		return f.iterator.SeekPrefixGE(f.seekKey)
	}
	f.rangeSeekCount++
	if !f.iterator.SeekGE(f.seekKey) {
		f.gapEnd = f.mutations.Len()
		return false
	}
	storedKey, _ := decodeStorageKey(f.iterator.Key())
	f.gapEnd = f.mutations.search(storedKey)
	return bytes.Equal(storedKey, key)
}
