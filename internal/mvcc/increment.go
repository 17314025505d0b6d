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

func (s *deltaSum) applyTo(row []byte) ([]byte, error) {
	return rowcodec.ApplyDeltas(make([]byte, 0, len(row)+binary.MaxVarintLen64), row, slices.Concat(s.positive, s.negative))
}

// isInRange reports whether every subset of the increments keeps row's columns in their types' ranges.
func (s *deltaSum) isInRange(row []byte) bool {
	var buffer [128]byte
	for _, deltas := range [][]rowcodec.Delta{s.positive, s.negative} {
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

// checkIncrement tests an increment against its row, whose newest version, stored, the iterator is on.
// pending is the deltas of the other transactions' locks on the key.
func checkIncrement(iterator *pebble.Iterator, stored []byte, startTS protocol.Timestamp, deltas []byte, pending [][]byte) (Result, error) {
	if isDeletion(stored) {
		return Result{Status: StatusMissingRow}, nil
	}
	var sum deltaSum
	err := sum.add(deltas)
	for _, other := range pending {
		err = errors.Join(err, sum.add(other))
	}
	if _, row := decodeVersion(stored); err != nil || !sum.isInRange(row) {
		return Result{Status: StatusOverflow}, nil //nolint:nilerr // The gateway's exact fallback reports malformed deltas.
	}
	// A delayed duplicate of the prewrite must not lock the key again, or the increment would count twice.
	for isValid := true; isValid; isValid = iterator.Next() {
		_, commitTS := decodeStorageKey(iterator.Key())
		if stored, err = iterator.ValueAndErr(); err != nil || commitTS <= startTS {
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

// writeIncrements turns the increments that the current command has resolved into versions.
func (m *machine) writeIncrements() (err error) {
	increments := m.increments
	if m.increments = nil; len(increments) == 0 {
		return nil
	}
	slices.SortFunc(increments, compareCommittedLocks)
	iterator, err := m.batch.NewIter(versionKeyspace.newIterOptions(m.region.Span))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	for len(increments) > 0 && err == nil {
		count := countLeadingKey(increments)
		err = m.writeKeyIncrements(iterator, increments[:count])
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

// writeKeyIncrements writes one key's increments, which are in commit order, in one pass over its versions.
func (m *machine) writeKeyIncrements(iterator *pebble.Iterator, increments []committedLock) error {
	key := increments[0].Key
	// The locks have kept the row in place, unless its table was dropped.
	versions, err := m.readVersionsFrom(iterator, key, increments[0].commitTS)
	if len(versions) == 0 {
		return err
	}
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
		for commitTS = cmp.Or(commitTS, getFirstCommitTS(increments)); getFirstCommitTS(increments) == commitTS; increments = increments[1:] {
			starts = binary.BigEndian.AppendUint64(starts, uint64(increments[0].startTS))
			err = errors.Join(err, sum.add(increments[0].Value))
		}
		row, applyErr := sum.applyTo(baseRow)
		header := append(binary.AppendUvarint([]byte{byte(KindIncrement)}, uint64(len(starts)/timestampLength)), starts...)
		if err = errors.Join(err, applyErr); err != nil {
			return err
		}
		if err := m.writeVersion(Version{Key: key, Value: row, CommitTS: commitTS}, header); err != nil {
			return err
		}
	}
	return nil
}

func getFirstCommitTS(locks []committedLock) protocol.Timestamp {
	if len(locks) == 0 {
		return 0
	}
	return locks[0].commitTS
}
