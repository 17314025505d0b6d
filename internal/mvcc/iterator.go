package mvcc

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"tessel/internal/keys"
	"tessel/internal/protocol"
)

// maxStepsBeforeSeek is how many versions of one key an iterator steps over before it seeks instead.
const maxStepsBeforeSeek = 8

// Iterator yields the rows of a view in key order, with patches applied. The zero value is ready for
// Reset, and one Iterator can serve many spans and views in turn. It is not safe for concurrent use.
//
//	iterator.Reset(view, span, patches, false)
//	for iterator.Next() { use(iterator.Key(), iterator.Value()) }
//	err := iterator.Err()
type Iterator struct {
	// MaxDeletionCount, if positive, makes Next also stop at the last of that many consecutive deleted
	// rows, so that one call takes a bounded time however much garbage there is. See IsDeletion.
	MaxDeletionCount int

	stored  storedRows
	patches []Patch // Not yet yielded.
	// isStoredConsumed is set if stored's current row was yielded or overridden.
	isStoredConsumed bool
	hasStored        bool

	key        keys.Key
	value      []byte
	commitTS   protocol.Timestamp
	isDeletion bool
}

// Reset positions the iterator before the first row of span, or after the last one if isReverse is
// set. span must lie within the view's span. Patches outside span are ignored.
func (it *Iterator) Reset(view *View, span keys.Span, patches []Patch, isReverse bool) {
	it.stored.reset(view, span, isReverse)
	it.patches, it.isStoredConsumed = SelectPatches(patches, span), true
}

// ResetToRows positions the iterator before the first of rows, which belong to no view.
func (it *Iterator) ResetToRows(rows []Patch) {
	it.stored.isReverse, it.stored.isDeletion, it.stored.err = false, false, nil
	it.stored.maxCommitTS, it.stored.hasMarkedDeletion = 0, false
	it.patches, it.isStoredConsumed, it.hasStored = rows, false, false
}

// Next advances to the next row. It returns false at the end of the span or on an error.
func (it *Iterator) Next() bool {
	for {
		if it.isStoredConsumed {
			it.hasStored, it.isStoredConsumed = it.stored.advance(it.MaxDeletionCount), false
		}
		patch := it.takePatch()
		if patch == nil {
			it.key, it.value, it.commitTS, it.isDeletion = it.stored.key, it.stored.value, it.stored.commitTS, it.stored.isDeletion
			it.isStoredConsumed = it.hasStored
			return it.hasStored
		}
		if !patch.IsDeleted {
			it.key, it.value, it.commitTS, it.isDeletion = patch.Key, patch.Value, 0, false
			return true
		}
	}
}

// takePatch removes and returns the next patch, unless the current stored row precedes it.
func (it *Iterator) takePatch() *Patch {
	if len(it.patches) == 0 || it.stored.err != nil {
		return nil
	}
	patch, rest, direction := &it.patches[0], it.patches[1:], 1
	if last := len(it.patches) - 1; it.stored.isReverse {
		patch, rest, direction = &it.patches[last], it.patches[:last], -1
	}
	if it.hasStored {
		order := direction * bytes.Compare(patch.Key, it.stored.key)
		if order > 0 {
			return nil
		}
		it.isStoredConsumed = order == 0
	}
	it.patches = rest
	return patch
}

// Key returns the current row's key, which is valid until the next call of Next or Reset.
func (it *Iterator) Key() keys.Key { return it.key }

// Value returns the current row's value, which is valid until the next call of Next or Reset.
func (it *Iterator) Value() []byte { return it.value }

// IsDeletion reports whether Next has stopped at a deleted row, which has no value.
func (it *Iterator) IsDeletion() bool { return it.isDeletion }

// CommitTS returns the commit timestamp of the current row, or 0 if it comes from a patch.
func (it *Iterator) CommitTS() protocol.Timestamp { return it.commitTS }

// MaxCommitTS returns the highest commit timestamp among the visible stored rows and deletions that
// the iterator has passed since Reset.
func (it *Iterator) MaxCommitTS() protocol.Timestamp { return it.stored.maxCommitTS }

// HasMarkedDeletion reports whether the last stored deletion that the iterator has passed since Reset has a value.
func (it *Iterator) HasMarkedDeletion() bool { return it.stored.hasMarkedDeletion }

// Err returns the error that ended the iteration, if any.
func (it *Iterator) Err() error { return it.stored.err }

// Close releases the iterator's hold on its snapshot. The iterator may be Reset afterwards.
func (it *Iterator) Close() error { return it.stored.close() }

// storedRows yields the newest version at or below readTS of each key, unless it is a deletion.
type storedRows struct {
	snapshot *Snapshot
	source   *pebble.Iterator
	// No version above seekTS is visible at readTS.
	readTS, seekTS protocol.Timestamp
	stagings       *stagingList
	// isPoint is set if the span holds one key, which allows a seek through the bloom filters.
	isPoint, isReverse, isStarted bool
	lowerBound, upperBound        []byte
	seekKey                       []byte

	key                           keys.Key // A copy.
	value                         []byte   // In valueBuffer in reverse, otherwise owned by source.
	valueBuffer                   []byte
	commitTS                      protocol.Timestamp
	maxCommitTS                   protocol.Timestamp
	isDeletion, hasMarkedDeletion bool
	err                           error
}

func isPointSpan(span keys.Span) bool {
	length := len(span.Start)
	return len(span.End) == length+1 && span.End[length] == 0 && bytes.HasPrefix(span.End, span.Start)
}

func (s *storedRows) reset(view *View, span keys.Span, isReverse bool) {
	s.readTS, s.isPoint, s.isReverse, s.isStarted = view.ReadTS, isPointSpan(span), isReverse, false
	s.key, s.maxCommitTS, s.hasMarkedDeletion, s.err = append(s.key[:0], span.Start...), 0, false, nil
	if s.seekTS = s.readTS; view.stagings != nil && view.stagings.hasOwnChanges {
		s.seekTS = protocol.MaxTimestamp
	}
	if s.stagings = view.stagings; span.IsEmpty() {
		span.End = span.Start
	}
	s.lowerBound = versionKeyspace.appendPrefix(s.lowerBound[:0], span.Start)
	s.upperBound = versionKeyspace.appendPrefix(s.upperBound[:0], span.End)
	if s.snapshot == view.snapshot {
		s.source.SetBounds(s.lowerBound, s.upperBound)
		return
	}
	if s.err = s.close(); s.err != nil {
		return
	}
	options := pebble.IterOptions{LowerBound: s.lowerBound, UpperBound: s.upperBound, UseL6Filters: true}
	if s.source, s.err = view.snapshot.newIterator(&options); s.err == nil {
		s.snapshot = view.snapshot
	}
}

func (s *storedRows) close() error {
	if s.snapshot == nil {
		return nil
	}
	s.snapshot = nil
	return s.source.Close()
}

func (s *storedRows) advance(maxDeletionCount int) bool {
	for deletionCount := 1; s.err == nil; deletionCount++ {
		var stored []byte
		switch {
		case s.isPoint:
			stored = s.findPointVersion()
		case s.isReverse:
			stored = s.findPreviousVersion()
		default:
			stored = s.findNextVersion()
		}
		s.isStarted = true
		if stored == nil {
			s.err = errors.Join(s.err, s.source.Error())
			break
		}
		s.commitTS, s.isDeletion = s.stagings.interpret(stored, s.commitTS, s.readTS)
		if s.maxCommitTS = max(s.maxCommitTS, s.commitTS); !s.isDeletion {
			_, s.value = decodeVersion(stored)
			return true
		} else if deletionCount == maxDeletionCount {
			s.value = nil
			return true
		}
		s.hasMarkedDeletion = isMarkedDeletion(stored)
	}
	return false
}

// getSeekKey returns the position of the version of key at ts.
func (s *storedRows) getSeekKey(key keys.Key, ts protocol.Timestamp) []byte {
	s.seekKey = versionKeyspace.appendKey(s.seekKey[:0], key, ts)
	return s.seekKey
}

// loadVersion returns the stored version at the source's position, or nil if it is hidden or on an error.
func (s *storedRows) loadVersion(versionTS protocol.Timestamp) (stored []byte) {
	if stored, s.err = s.source.ValueAndErr(); s.err != nil || s.stagings.isHidden(stored, versionTS, s.readTS) {
		return nil
	}
	s.commitTS = versionTS
	return stored
}

// findVisibleVersion returns the first version of s.key from the source's position on that is not hidden, or nil.
func (s *storedRows) findVisibleVersion() []byte {
	for isValid := s.source.Valid(); isValid; isValid = s.source.Next() {
		key, versionTS := decodeStorageKey(s.source.Key())
		if !bytes.Equal(key, s.key) {
			break
		} else if stored := s.loadVersion(versionTS); stored != nil || s.err != nil {
			return stored
		}
	}
	return nil
}

func (s *storedRows) findPointVersion() []byte {
	if s.isStarted || !s.source.SeekPrefixGE(s.getSeekKey(s.key, s.seekTS)) {
		return nil
	}
	return s.findVisibleVersion()
}

func (s *storedRows) findNextVersion() []byte {
	var isValid bool
	if s.isStarted {
		// Unlike Next, this does not step over each version that garbage collection has deleted.
		isValid = s.source.NextPrefix()
	} else {
		isValid = s.source.First()
	}
	for stepCount := 1; isValid; stepCount++ {
		key, versionTS := decodeStorageKey(s.source.Key())
		switch {
		case versionTS <= s.seekTS:
			if stored := s.loadVersion(versionTS); stored != nil || s.err != nil {
				s.key = append(s.key[:0], key...)
				return stored
			}
			isValid = s.source.Next()
		case stepCount%maxStepsBeforeSeek != 0:
			isValid = s.source.Next()
		default:
			isValid = s.source.SeekGE(s.getSeekKey(key, s.seekTS))
		}
	}
	return nil
}

// findPreviousVersion leaves the source on the oldest version of the key before the one it returns.
func (s *storedRows) findPreviousVersion() []byte {
	if !s.isStarted {
		s.source.Last()
	}
	for s.source.Valid() && s.err == nil {
		key, _ := decodeStorageKey(s.source.Key())
		s.key, s.valueBuffer = append(s.key[:0], key...), s.valueBuffer[:0]
		s.copyVisibleVersion()
		if len(s.valueBuffer) > 0 {
			return s.valueBuffer
		}
	}
	return nil
}

// copyVisibleVersion moves the source backward over the versions of s.key, from the oldest to the
// newest, and copies the last one at or below readTS to valueBuffer.
func (s *storedRows) copyVisibleVersion() {
	copyVersion := func(stored []byte) {
		if stored != nil {
			s.valueBuffer = append(s.valueBuffer[:0], stored...)
		}
	}
	for range maxStepsBeforeSeek {
		key, versionTS := decodeStorageKey(s.source.Key())
		if !bytes.Equal(key, s.key) {
			return
		} else if versionTS <= s.seekTS {
			copyVersion(s.loadVersion(versionTS))
		}
		if s.err != nil || !s.source.Prev() {
			return
		}
	}
	s.source.SeekGE(s.getSeekKey(s.key, s.seekTS))
	copyVersion(s.findVisibleVersion())
	if s.err == nil && s.source.Error() == nil {
		s.source.SeekLT(s.getSeekKey(s.key, protocol.MaxTimestamp))
	}
}
