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
	"tessel/internal/rowcodec"
	"tessel/internal/types"
)

// A committed increment is stored as a complete row, so a row that took millions of increments reads
// like any other. Increments are resolved in any order: one that arrives late is inserted at its
// commit_ts and added to each newer version. Until then readers see its lock and add it themselves.

// deltaSum is a sum of increments that keeps each column's positive and negative parts apart, because
// any subset of pending increments may commit. The zero value adds nothing.
type deltaSum struct {
	positive, negative []rowcodec.Delta
}

func (s *deltaSum) add(encodedDeltas []byte) error {
	var buffer [4]rowcodec.Delta
	deltas, err := rowcodec.DecodeDeltas(buffer[:0], encodedDeltas)
	for _, delta := range deltas {
		if isNegative(delta) {
			s.negative = addDelta(s.negative, delta)
		} else {
			s.positive = addDelta(s.positive, delta)
		}
	}
	return err
}

func isNegative(delta rowcodec.Delta) bool {
	if delta.Type.Class() == types.ClassNumeric {
		return delta.Amount.Numeric().Sign() < 0
	}
	return delta.Amount.Int() < 0
}

// addDelta adds delta to an entry of its column, or appends it if that sum is out of the type's range.
func addDelta(deltas []rowcodec.Delta, delta rowcodec.Delta) []rowcodec.Delta {
	for i, other := range slices.Backward(deltas) {
		if other.Column == delta.Column && other.Type == delta.Type {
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

// isInRangeWith reports whether every subset of the sum's increments and of encodedDeltas keeps the
// columns of a stored version in their types' ranges.
func (s *deltaSum) isInRangeWith(encodedDeltas, stored []byte) bool {
	var positive, negative [2]rowcodec.Delta
	total := deltaSum{positive: append(positive[:0], s.positive...), negative: append(negative[:0], s.negative...)}
	if total.add(encodedDeltas) != nil {
		return false
	}
	var buffer [128]byte
	_, row := decodeVersion(stored)
	for _, deltas := range [][]rowcodec.Delta{total.positive, total.negative} {
		if len(deltas) > 0 {
			if _, err := rowcodec.ApplyDeltas(buffer[:0], row, deltas); err != nil {
				return false
			}
		}
	}
	return true
}

// SumDeltas returns one increment that has the effect of the given ones, and passes the overflow check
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
	if m.increments = nil; len(increments) == 0 {
		return nil
	}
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
		if err != nil || isDeletion(stored) {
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
			starts = binary.BigEndian.AppendUint64(starts, uint64(increments[0].startTS))
			err = errors.Join(err, sum.add(increments[0].Value))
		}
		stored := make([]byte, 0, 1+2*binary.MaxVarintLen64+len(starts)+len(baseRow))
		stored = append(binary.AppendUvarint(append(stored, byte(KindIncrement)), uint64(len(starts)/timestampLength)), starts...)
		headerLength := len(stored)
		if err == nil {
			stored, err = sum.appendRow(stored, baseRow)
		}
		if err == nil {
			err = m.writeVersion(Version{Key: key, Value: stored[headerLength:], CommitTS: commitTS}, stored[:headerLength])
		}
		if err != nil {
			return err
		}
		m.region.locks.incrementedRows.setNewest(key, storedVersion{commitTS: commitTS, stored: stored})
	}
	return nil
}

func getFirstCommitTS(locks []committedLock) protocol.Timestamp {
	if len(locks) == 0 {
		return 0
	}
	return locks[0].commitTS
}
