package mvcc

import (
	"bytes"
	"errors"

	"tessel/internal/protocol"
)

// The holder of a shared row lock commits an empty increment. These methods tell its locks and versions from those of writers.

// HasWriterLock reports whether the view has a lock that is not made of empty increments.
func (v *View) HasWriterLock() bool {
	for _, run := range v.locks {
		for i := run.from; i < run.to; i++ {
			lock := run.group.mutations.Get(i)
			for _, deltas := range lock.IterateParts() {
				if lock.Kind != KindIncrement || !isEmptyIncrement(deltas) {
					return true
				}
			}
		}
	}
	return false
}

// IsOverwrittenAfter reports whether the view's only key has a version above afterTS that is a put, a deletion, or an
// increment that has changed the row. Garbage collection must have kept the version that is visible at afterTS.
func (v *View) IsOverwrittenAfter(afterTS protocol.Timestamp) (isOverwritten bool, err error) {
	iterator, err := v.snapshot.newIterator(versionKeyspace.newIterOptions(v.Span))
	if err != nil {
		return false, err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	var newestRow []byte
	for isFirst, isValid := true, iterator.First(); isValid; isValid = iterator.Next() {
		_, commitTS := decodeStorageKey(iterator.Key())
		stored, err := iterator.ValueAndErr()
		if err != nil {
			return true, err
		} else if v.stagings.isHidden(stored, commitTS, protocol.MaxTimestamp) {
			continue
		}
		if commitTS, _ = v.stagings.interpret(stored, commitTS, protocol.MaxTimestamp); commitTS > afterTS && MutationKind(stored[0]) != KindIncrement {
			return true, nil
		}
		if _, row := decodeVersion(stored); isFirst {
			newestRow, isFirst = bytes.Clone(row), false
		} else if !bytes.Equal(row, newestRow) {
			return true, nil
		}
		if commitTS <= afterTS {
			return false, nil
		}
	}
	return newestRow != nil, nil
}
