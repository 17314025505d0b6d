package mvcc

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/rowcodec"
)

// A committed increment is stored as a complete row, so a row that took millions of increments reads
// like any other. Increments are resolved in any order: one that arrives late is inserted at its
// commit_ts and added to each newer version. Until then readers see its lock and add it themselves.

// deltaSum is a sum of increments that keeps each column's positive and negative parts apart, because
// any subset of pending increments may commit. Each part has the tightest guards against it. The zero value adds nothing.
type deltaSum struct {
	positive, negative []rowcodec.Delta
	// hasSharer is set if one of the increments is empty. That is the commit of a shared row lock, and guards the whole
	// row: the row lock may be lost after its last check, and a reader may still raise that commit's timestamp.
	hasSharer bool
}

func isEmptyIncrement(encodedDeltas []byte) bool {
	return len(encodedDeltas) == rowcodec.EmptyDeltasLength
}

// addLock adds a pending increment, whose deltas the prewrite's range check has decoded.
func (s *deltaSum) addLock(increment *Mutation) {
	_ = s.add(increment.Value)
	for _, deltas := range increment.IterateParts() {
		s.hasSharer = s.hasSharer || isEmptyIncrement(deltas)
	}
}

func (s *deltaSum) add(encodedDeltas []byte) error {
	var buffer [4]rowcodec.Delta
	deltas, err := rowcodec.DecodeDeltas(buffer[:0], encodedDeltas)
	for _, delta := range deltas {
		if delta.IsDecreasing() {
			s.negative = addDelta(s.negative, delta)
		} else {
			s.positive = addDelta(s.positive, delta)
		}
	}
	return err
}

// addDelta adds delta to an entry of its column, or appends it if that sum is out of the type's range.
func addDelta(deltas []rowcodec.Delta, delta rowcodec.Delta) []rowcodec.Delta {
	for i, other := range slices.Backward(deltas) {
		if other.Column == delta.Column && other.Type == delta.Type && other.Bound == delta.Bound {
			if delta.Bound != 0 && other.Bound.Admits(delta.Amount, other.Amount) {
				other.Amount = delta.Amount
			}
			if amount, err := delta.Apply(other.Amount); err == nil {
				deltas[i].Amount = amount
				return deltas
			}
			break
		}
	}
	return append(deltas, delta)
}

// appendRow appends row with the sum added.
func (s *deltaSum) appendRow(buffer, row []byte) ([]byte, error) {
	var deltas [2]rowcodec.Delta
	return rowcodec.ApplyDeltas(buffer, row, append(append(deltas[:0], s.positive...), s.negative...))
}

// rangeCheckScratch holds the buffers of checkWith, which would escape to the heap.
type rangeCheckScratch struct {
	total deltaSum
	row   [maxCheckedVersionBytes]byte
}

var rangeCheckScratches = sync.Pool{New: func() any { return new(rangeCheckScratch) }}

// checkWith returns StatusOK if every subset of the sum's increments and of encodedDeltas keeps the
// columns of row in their types' ranges, and within the guards of both.
func (s *deltaSum) checkWith(encodedDeltas, row []byte) Status {
	if s.hasSharer && !isEmptyIncrement(encodedDeltas) {
		return StatusGuardFailed
	}
	scratch := rangeCheckScratches.Get().(*rangeCheckScratch)
	defer rangeCheckScratches.Put(scratch)
	total := &scratch.total
	total.positive, total.negative = append(total.positive[:0], s.positive...), append(total.negative[:0], s.negative...)
	if total.add(encodedDeltas) != nil {
		return StatusOverflow
	}
	for _, deltas := range [][]rowcodec.Delta{total.positive, total.negative} {
		if len(deltas) > 0 {
			if extreme, err := rowcodec.ApplyDeltas(scratch.row[:0], row, deltas); err != nil {
				return StatusOverflow
			} else if !rowcodec.SatisfiesGuards(extreme, deltas) {
				return StatusGuardFailed
			}
		}
	}
	return StatusOK
}

// SumDeltas returns one increment that has the effect of the given ones, and passes the checks
// of a prewrite only if every subset of them would.
func SumDeltas(encodedDeltas ...[]byte) ([]byte, error) {
	var sum deltaSum
	for _, encoded := range encodedDeltas {
		if err := sum.add(encoded); err != nil {
			return nil, err
		}
	}
	return rowcodec.EncodeDeltas(nil, append(sum.positive, sum.negative...)), nil
}

// writeIncrements turns the resolved increments into versions.
func (m *machine) writeIncrements() (err error) {
	increments := m.increments
	if len(increments) == 0 {
		return nil
	}
	defer func() {
		clear(m.increments)
		m.increments = m.increments[:0]
	}()
	slices.SortFunc(increments, compareCommittedLocks)
	var iterator *pebble.Iterator
	for len(increments) > 0 && err == nil {
		count, key, commitTS := countLeadingKey(increments), increments[0].Key, increments[0].commitTS
		versions := []storedVersion{m.region.locks.incrementedRows.getNewest(key)}
		if versions[0].stored == nil || versions[0].commitTS > commitTS {
			if iterator == nil {
				if iterator, err = m.batch.NewIter(versionKeyspace.newIterOptions(m.region.Span)); err != nil {
					return err
				}
				defer func() { err = errors.Join(err, iterator.Close()) }()
			}
			versions, err = m.readVersionsFrom(iterator, key, commitTS)
		}
		if len(versions) > 0 { // The locks have kept the row, unless its table was dropped.
			err = m.writeKeyIncrements(increments[:count], versions)
		}
		increments = increments[count:]
	}
	return err
}

// countLeadingKey returns how many of the first locks have the same key.
func countLeadingKey(locks []committedLock) int {
	count := 1
	for count < len(locks) && bytes.Equal(locks[count].Key, locks[0].Key) {
		count++
	}
	return count
}

// storedVersion is a copy of a version's record.
type storedVersion struct {
	commitTS protocol.Timestamp
	stored   []byte
}

// readVersionsFrom returns the version of key that is visible at ts and all newer ones, oldest first.
// It returns none if the key has no row at ts.
func (m *machine) readVersionsFrom(iterator *pebble.Iterator, key keys.Key, ts protocol.Timestamp) ([]storedVersion, error) {
	var versions []storedVersion
	m.keyBuffer = versionKeyspace.appendKey(m.keyBuffer[:0], key, protocol.MaxTimestamp)
	for isValid := iterator.SeekPrefixGE(m.keyBuffer); isValid; isValid = iterator.Next() {
		_, commitTS := decodeStorageKey(iterator.Key())
		stored, err := iterator.ValueAndErr()
		if err == nil && m.getStagings().isDiscardedChange(stored) {
			continue
		} else if err != nil || isDeletion(stored) {
			return nil, err
		}
		if versions = append(versions, storedVersion{commitTS, bytes.Clone(stored)}); commitTS <= ts {
			slices.Reverse(versions)
			return versions, nil
		}
	}
	return nil, iterator.Error()
}

// writeKeyIncrements writes one key's increments, which are in commit order, in one pass over its
// versions from the first increment's commit_ts on.
func (m *machine) writeKeyIncrements(increments []committedLock, versions []storedVersion) (err error) {
	key := increments[0].Key
	_, baseRow := decodeVersion(versions[0].stored)
	if versions[0].commitTS < increments[0].commitTS {
		versions = versions[1:]
	}
	var sum deltaSum
	var newest storedVersion
	for len(increments) > 0 || len(versions) > 0 {
		var commitTS protocol.Timestamp
		var starts []byte
		if len(versions) > 0 && (len(increments) == 0 || versions[0].commitTS <= increments[0].commitTS) {
			commitTS = versions[0].commitTS
			starts, baseRow = decodeVersion(versions[0].stored)
			starts = slices.Clip(starts)
			m.batch.Attributes.SizeBytes -= int64(len(versionKeyspace.appendKey(m.keyBuffer[:0], key, 0)) + len(versions[0].stored))
			versions = versions[1:]
		}
		hasWrite := commitTS != 0
		if hasWrite && commitTS != getFirstCommitTS(increments) {
			m.engine.RewrittenVersionCount.Add(1)
		}
		for commitTS = cmp.Or(commitTS, getFirstCommitTS(increments)); getFirstCommitTS(increments) == commitTS; increments = increments[1:] {
			if hasWrite {
				m.engine.SimultaneousIncrementCount.Add(1)
			}
			hasWrite = true
			starts = insertStartTS(starts, increments[0].startTS)
			err = errors.Join(err, sum.add(increments[0].Value))
		}
		stored := make([]byte, 0, 1+2*binary.MaxVarintLen64+len(starts)+len(baseRow))
		stored = append(binary.AppendUvarint(append(stored, byte(KindIncrement)), uint64(len(starts)/timestampLength)), starts...)
		headerLength := len(stored)
		if err == nil {
			stored, err = sum.appendRow(stored, baseRow)
		}
		if err == nil {
			version := Version{Key: key, Value: stored[headerLength:], CommitTS: commitTS}
			m.reportVersion(version)
			err = m.writeVersion(version, stored[:headerLength])
		}
		if err != nil {
			return err
		}
		newest = storedVersion{commitTS: commitTS, stored: stored}
	}
	m.region.locks.incrementedRows.setNewest(key, newest)
	m.cacheNewestVersion(key, newest)
	return nil
}

// insertStartTS keeps packed timestamps ascending, so that a version's bytes do not depend on how a replica batches its entries.
func insertStartTS(starts []byte, startTS protocol.Timestamp) []byte {
	offset := 0
	for offset < len(starts) && decodeTimestamp(starts[offset:]) < startTS {
		offset += timestampLength
	}
	var encoded [timestampLength]byte
	binary.BigEndian.PutUint64(encoded[:], uint64(startTS))
	return slices.Insert(starts, offset, encoded[:]...)
}

func getFirstCommitTS(locks []committedLock) protocol.Timestamp {
	if len(locks) == 0 {
		return 0
	}
	return locks[0].commitTS
}
