package mvcc

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"slices"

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
	locks    *lockTable
	stagings *stagingList
	// checkedVersions is the result for protocol.Prewrite's field of that name.
	checkedVersions [][]byte
	// newestVersions replaces it in the check at apply.
	newestVersions []keyVersion
	// isPartial makes check add each failed key to failures, instead of returning the first.
	isPartial bool
	failures  []KeyFailure

	// A leader may have a filter, and a cache with the region's cacheID.
	filter  *keyFilter
	cache   *versionCache
	cacheID uint64
	// skipsRangeSeeks is set if they have recently not paid in the region.
	skipsRangeSeeks bool
	seekCounts      seekCounts
}

// seekCounts describes the reads of one check.
type seekCounts struct {
	// fruitlessCount counts the seeks that have found no version, and skippedKeyCount the other keys that range seeks have ruled out.
	fruitlessCount, rangeSeekCount, skippedKeyCount int
}

// encodeCheckedVersion returns nil for the zero value and for a version above maxCheckedVersionBytes.
func encodeCheckedVersion(version storedVersion) []byte {
	if version.stored == nil || len(version.stored) > maxCheckedVersionBytes {
		return nil
	}
	return appendCheckedVersion(make([]byte, 0, timestampLength+len(version.stored)), version)
}

func appendCheckedVersion(buffer []byte, version storedVersion) []byte {
	return append(binary.BigEndian.AppendUint64(buffer, uint64(version.commitTS)), version.stored...)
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
	finder := newestVersionFinder{reader: reader, mutations: mutations, filter: c.filter, skipsRangeSeeks: c.skipsRangeSeeks || c.filter.isUsable()}
	defer func() { c.seekCounts, err = finder.seekCounts, errors.Join(err, finder.close()) }()
	for i := range mutations.Len() {
		mutation := mutations.Get(i)
		switch cached := c.findCachedVersion(mutation); {
		case cached != nil:
			result.Status = c.checkIncrement(mutation, decodeCheckedVersion(cached).stored)
			c.keepVersion(mutation.Key, cached)
		case finder.seek(i) && c.stagings.skipDiscardedChanges(finder.iterator, mutation.Key):
			result, err = c.checkNewestVersion(finder.iterator, mutation)
		case mutation.Kind == KindIncrement:
			result.Status = StatusMissingRow
		}
		if err == nil && result.Status != StatusOK && c.isPartial {
			c.failures, result = append(c.failures, KeyFailure{Key: mutation.Key, Status: result.Status}), Result{}
		} else if err != nil || result.Status != StatusOK {
			result.Key = mutation.Key
			break
		}
	}
	return result, err
}

// keepVersion records the checked version of an increment's row.
func (c *versionChecker) keepVersion(key keys.Key, encoded []byte) {
	if c.locks == nil {
		c.checkedVersions = append(c.checkedVersions, encoded)
	} else {
		c.newestVersions = append(c.newestVersions, keyVersion{key, decodeCheckedVersion(encoded)})
	}
}

// findCachedVersion returns the checked version of an increment's row, or nil. After a version above the
// start_ts, the older ones must be searched for the increment itself.
func (c *versionChecker) findCachedVersion(mutation Mutation) []byte {
	if c.cacheID != 0 && mutation.Kind == KindIncrement {
		if cached := c.cache.findVersion(c.cacheID, mutation.Key); cached != nil && decodeTimestamp(cached) <= c.group.StartTS {
			return cached
		}
	}
	return nil
}

// checkNewestVersion tests a mutation against the newest version of its key, which the iterator is on.
func (c *versionChecker) checkNewestVersion(iterator *pebble.Iterator, mutation Mutation) (Result, error) {
	_, versionTS := decodeStorageKey(iterator.Key())
	stored, err := iterator.ValueAndErr()
	if err != nil {
		return Result{}, err
	}
	commitTS, isDeleted := c.stagings.interpret(stored, versionTS, protocol.MaxTimestamp)
	checkedVersion := storedVersion{versionTS, stored}
	if isDeleted && isStaged(stored) || isStagedChange(stored) {
		if status, isDecided, isOwn := c.checkStagedVersion(stored, mutation); isDecided {
			return Result{Status: status}, nil
		} else if isOwn {
			// The version may be rolled back, so it must not reach the caches from which other increments take their row.
			commitTS, isDeleted, checkedVersion = ownCommitTS, isDeletion(stored), storedVersion{}
		}
	}
	switch {
	case mutation.Kind == KindIncrement && isDeleted:
		return Result{Status: StatusMissingRow}, nil
	case mutation.Kind == KindIncrement:
		if status := c.checkIncrement(mutation, stored); status != StatusOK {
			return Result{Status: status}, nil
		}
		c.keepVersion(mutation.Key, encodeCheckedVersion(checkedVersion))
		return findIncrementVersion(iterator, c.group.StartTS)
	case mutation.MustNotExist && !isDeleted:
		return Result{Status: StatusDuplicateKey}, nil
	case commitTS > cmp.Or(mutation.ReadTS, c.group.StartTS):
		return Result{Status: StatusWriteConflict}, nil
	default:
		return Result{}, nil
	}
}

// checkIncrement tests an increment together with every subset of the pending ones. It adds the refused members of a
// combined increment to failures, and returns StatusOK if any member is left. Malformed deltas count as out of range; the
// gateway's exact fallback then reports them.
func (c *versionChecker) checkIncrement(increment Mutation, stored []byte) Status {
	var sum deltaSum
	if c.locks != nil {
		if c.locks.incrementedRows.isBoundInRange(increment, stored) {
			return StatusOK
		}
		sum = c.locks.sumPendingDeltas(increment.Key)
	}
	_, row := decodeVersion(stored)
	status := sum.findRefusal(increment.Value, row)
	if status == StatusOK || !c.isPartial || increment.Parts == nil {
		return status
	}
	// The row's cached bound shares the slices of sum.
	pending := deltaSum{positive: slices.Clone(sum.positive), negative: slices.Clone(sum.negative), hasSharer: sum.hasSharer}
	failures, isAnyAdded := findRefusedMembers(pending, increment, row)
	if c.failures = append(c.failures, failures...); isAnyAdded {
		return StatusOK
	}
	return failures[0].Status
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
				return Result{Status: StatusCommitted, CommitTS: commitTS}, nil
			}
		}
	}
	return Result{}, iterator.Error()
}

// newestVersionFinder positions an iterator on the newest version of each key of a list, in order.
type newestVersionFinder struct {
	reader pebble.Reader
	filter *keyFilter // May be nil.
	// iterator is nil until the first seek.
	iterator  *pebble.Iterator
	mutations MutationList
	// gapEnd is the index of the first mutation that the last range seek has not ruled out.
	gapEnd          int
	skipsRangeSeeks bool
	seekCounts
	seekKey []byte
	err     error
}

// minKeysPerRangeSeek is how many keys a range seek must rule out on average to beat the bloom filters.
// Up to maxTrialSeekCount seeks may rule out none.
const minKeysPerRangeSeek, maxTrialSeekCount = 8, 8

// seek reports whether the key of the mutation at index has a version.
func (f *newestVersionFinder) seek(index int) bool {
	if f.iterator != nil && f.err == nil {
		f.err = f.iterator.Error() // The caller may have moved it.
	}
	if index < f.gapEnd {
		f.skippedKeyCount++
		return false
	} else if f.filter.rulesOut(f.mutations.GetKey(index)) || f.err != nil {
		return false
	}
	if f.iterator == nil {
		span := keys.Span{Start: f.mutations.GetKey(index), End: keys.Next(f.mutations.getLastKey())}
		if f.iterator, f.err = f.reader.NewIter(versionKeyspace.newIterOptions(span)); f.err != nil {
			return false
		}
	}
	isFound := f.seekIterator(index)
	if f.err = f.iterator.Error(); !isFound { // The next seek would clear the error.
		f.fruitlessCount++
	}
	return isFound
}

func (f *newestVersionFinder) close() error {
	if f.iterator == nil {
		return f.err
	}
	return errors.Join(f.err, f.iterator.Close())
}

func (f *newestVersionFinder) seekIterator(index int) bool {
	key := f.mutations.GetKey(index)
	f.seekKey = versionKeyspace.appendKey(f.seekKey[:0], key, protocol.MaxTimestamp)
	// Bulk loads and appends mostly fill gaps in the key space, and one range seek rules out a whole gap.
	trialCount := min(f.mutations.Len()/minKeysPerRangeSeek, maxTrialSeekCount)
	if trialCount == 0 || f.skipsRangeSeeks || f.mutations.getKind(index) == KindIncrement || (f.rangeSeekCount-trialCount)*minKeysPerRangeSeek >= index {
		return f.iterator.SeekPrefixGE(f.seekKey)
	}
	f.rangeSeekCount++
	if !f.iterator.SeekGE(f.seekKey) {
		f.gapEnd = f.mutations.Len()
		return false
	}
	storedKey, _ := decodeStorageKey(f.iterator.Key())
	f.gapEnd = f.mutations.Search(storedKey)
	return bytes.Equal(storedKey, key)
}
