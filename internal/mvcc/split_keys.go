package mvcc

import (
	"bytes"
	"errors"
	"io"
	"slices"

	"tessel/internal/keys"
	"tessel/internal/protocol"
)

func getVersionSize(storageKey, stored []byte) int64 { return int64(len(storageKey) + len(stored)) }

// MeasureSpan scans span and returns the uncompressed size of its versions, the unit of a region's size.
func (e *Engine) MeasureSpan(span keys.Span) (sizeBytes int64, err error) {
	err = visitRecords(e.db, versionKeyspace, span, func(storageKey, stored []byte) error {
		sizeBytes += getVersionSize(storageKey, stored)
		return nil
	})
	return sizeBytes, err
}

// FindFirstKey returns the first key of span that has a version, or nil.
func (e *Engine) FindFirstKey(span keys.Span) (first keys.Key, err error) {
	err = visitRecords(e.db, versionKeyspace, span, func(storageKey, _ []byte) error {
		key, _ := decodeStorageKey(storageKey)
		first = bytes.Clone(key)
		return io.EOF
	})
	if errors.Is(err, io.EOF) {
		return first, nil
	}
	return nil, err
}

// Piece is a part of a span, which ends where the next piece starts.
type Piece struct {
	StartKey  keys.Key
	SizeBytes int64
}

// CutSpan scans span and cuts it at table boundaries and into pieces of about pieceBytes, never
// between the versions of one row. The first piece starts at span.Start. A remainder of less than
// half of pieceBytes joins the piece before it.
func (e *Engine) CutSpan(span keys.Span, pieceBytes int64) ([]Piece, error) {
	pieces := []Piece{{StartKey: span.Start}}
	var previousKey keys.Key
	isLastCutBySize := false
	err := visitRecords(e.db, versionKeyspace, span, func(storageKey, stored []byte) error {
		key, _ := decodeStorageKey(storageKey)
		switch sizeBytes, tableID := pieces[len(pieces)-1].SizeBytes, keys.DecodeTableID(key); {
		case sizeBytes == 0:
		case tableID != keys.DecodeTableID(previousKey):
			pieces, isLastCutBySize = append(pieces, Piece{StartKey: keys.TablePrefix(tableID)}), false
		case sizeBytes >= pieceBytes && !bytes.Equal(key, previousKey):
			pieces, isLastCutBySize = append(pieces, Piece{StartKey: bytes.Clone(key)}), true
		}
		previousKey = append(previousKey[:0], key...)
		pieces[len(pieces)-1].SizeBytes += getVersionSize(storageKey, stored)
		return nil
	})
	if last := len(pieces) - 1; isLastCutBySize && pieces[last].SizeBytes < pieceBytes/2 {
		pieces[last-1].SizeBytes += pieces[last].SizeBytes
		pieces = pieces[:last]
	}
	return pieces, err
}

// maxSmallGroupSize is the number of locks above which a group belongs to a large write.
const maxSmallGroupSize = 128

// HasLargeLockGroup reports whether a large write to the region is in progress, whose rows MeasureSpan does not count yet.
func (e *Engine) HasLargeLockGroup(id protocol.RegionID) bool {
	locked := e.getRegion(id)
	if locked == nil {
		return false
	}
	locked.mutex.RLock()
	defer locked.mutex.RUnlock()
	isLarge := func(group *lockGroup) bool { return group.mutations.Len() > maxSmallGroupSize }
	return slices.ContainsFunc(locked.locks.unindexedGroups, isLarge) || slices.ContainsFunc(locked.locks.hashedGroups, isLarge)
}
