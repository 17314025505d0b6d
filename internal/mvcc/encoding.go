package mvcc

import (
	"bytes"
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"

	"tessel/internal/keys"
	"tessel/internal/protocol"
)

// A storage key is a prefix and an optional suffix:
//
//	prefix: keyspace byte, row key, 0x00
//	suffix: inverted big-endian timestamp, suffixLength
//
// Keys order by prefix and then by suffix, so the records of one row key are adjacent, newest first,
// even if the row key is a prefix of another. Bloom filters hold prefixes.
type keyspace byte

const (
	lockKeyspace    keyspace = 'l' // The first key of a lock group and its start_ts.
	outcomeKeyspace keyspace = 'o' // A primary key and its start_ts.
	versionKeyspace keyspace = 'v' // A row key and a commit_ts.

	suffixLength = 9
	// comparerName is the version of the storage format: Pebble refuses a directory with another name.
	comparerName = "tessel.mvcc.v1"
)

func (k keyspace) appendPrefix(buffer []byte, key keys.Key) []byte {
	return append(append(append(buffer, byte(k)), key...), 0)
}

func (k keyspace) appendKey(buffer []byte, key keys.Key, ts protocol.Timestamp) []byte {
	return append(binary.BigEndian.AppendUint64(k.appendPrefix(buffer, key), ^uint64(ts)), suffixLength)
}

func (k keyspace) encodeSpan(span keys.Span) keys.Span {
	return keys.Span{Start: k.appendPrefix(nil, span.Start), End: k.appendPrefix(nil, span.End)}
}

func (k keyspace) newIterOptions(span keys.Span) *pebble.IterOptions {
	bounds := k.encodeSpan(span)
	return &pebble.IterOptions{LowerBound: bounds.Start, UpperBound: bounds.End, UseL6Filters: true}
}

// decodeStorageKey splits a storage key that has a suffix.
func decodeStorageKey(storageKey []byte) (keys.Key, protocol.Timestamp) {
	prefixLength := len(storageKey) - suffixLength
	ts := ^binary.BigEndian.Uint64(storageKey[prefixLength:])
	return storageKey[1 : prefixLength-1 : prefixLength-1], protocol.Timestamp(ts)
}

// IsOutcomeKey reports whether storageKey, which is not empty, is that of an outcome record.
func IsOutcomeKey(storageKey []byte) bool { return keyspace(storageKey[0]) == outcomeKeyspace }

// EngineSpans returns the Pebble key ranges that hold the records of span, in ascending order.
func (*Engine) EngineSpans(span keys.Span) []keys.Span {
	return []keys.Span{
		lockKeyspace.encodeSpan(span),
		outcomeKeyspace.encodeSpan(span),
		versionKeyspace.encodeSpan(span),
	}
}

// getPrefixLength returns the length of storageKey without its suffix. The keys of other packages have none.
func getPrefixLength(storageKey []byte) int {
	length := len(storageKey)
	if length < suffixLength+2 || storageKey[length-1] != suffixLength {
		return length
	}
	switch keyspace(storageKey[0]) {
	case lockKeyspace, outcomeKeyspace, versionKeyspace:
		return length - suffixLength
	default:
		return length
	}
}

func compareStorageKeys(a, b []byte) int {
	// Most keys differ early, and their last bytes are often in another cache line.
	length := max(min(len(a), len(b))-suffixLength, 0)
	if order := bytes.Compare(a[:length], b[:length]); order != 0 {
		return order
	}
	aLength, bLength := getPrefixLength(a), getPrefixLength(b)
	if order := bytes.Compare(a[length:aLength], b[length:bLength]); order != 0 {
		return order
	}
	return bytes.Compare(a[aLength:], b[bLength:])
}

// appendSeparator appends a short key in [a, b).
func appendSeparator(buffer, a, b []byte) []byte {
	aPrefix, bPrefix := a[:getPrefixLength(a)], b[:getPrefixLength(b)]
	candidate := append(pebble.DefaultComparer.Separator(buffer, aPrefix, bPrefix), 0)
	separator := candidate[len(buffer):]
	if len(separator) < len(a) && compareStorageKeys(a, separator) <= 0 && compareStorageKeys(separator, b) < 0 {
		return candidate
	}
	return append(buffer, a...)
}

// NewComparer returns the key order that an Engine's database must have. Keys that start with
// none of the bytes 'l', 'o' and 'v' are free for other uses and compare as byte strings.
func NewComparer() *pebble.Comparer {
	return &pebble.Comparer{
		Name:                 comparerName,
		Compare:              compareStorageKeys,
		Equal:                bytes.Equal,
		Split:                getPrefixLength,
		ComparePointSuffixes: bytes.Compare,
		CompareRangeSuffixes: bytes.Compare,
		Separator:            appendSeparator,
		Successor:            func(buffer, key []byte) []byte { return append(buffer, key...) },
		ImmediateSuccessor:   pebble.DefaultComparer.ImmediateSuccessor,
		FormatKey:            pebble.DefaultComparer.FormatKey,
		AbbreviatedKey: func(storageKey []byte) uint64 {
			return pebble.DefaultComparer.AbbreviatedKey(storageKey[:getPrefixLength(storageKey)])
		},
	}
}

// A stored version starts with its MutationKind. A put has its EarlierRemoval in the same byte, and continues with the row. An increment continues
// with a count, that many start timestamps (the increments that committed at this commit_ts) and the row.

func isDeletion(stored []byte) bool {
	return MutationKind(stored[0]) == KindDelete || stored[0] == kindStagedDelete
}

// isMarkedDeletion reports whether stored is the deletion of a row that has moved to another key.
func isMarkedDeletion(stored []byte) bool {
	_, value := decodeVersion(stored)
	return isDeletion(stored) && len(value) > 0
}

// decodeVersion splits a stored version into the packed start timestamps of its increments and its row.
func decodeVersion(stored []byte) (incrementStarts, row []byte) {
	if isStaged(stored) || isStagedChange(stored) {
		return nil, stored[stagedHeaderLength:]
	} else if MutationKind(stored[0]) != KindIncrement {
		return nil, stored[1:]
	}
	count, width := binary.Uvarint(stored[1:])
	rowOffset := 1 + width + int(count)*timestampLength
	return stored[1+width : rowOffset], stored[rowOffset:]
}

const timestampLength = 8

func encodeTimestamp(ts protocol.Timestamp) []byte {
	return binary.BigEndian.AppendUint64(nil, uint64(ts))
}

func decodeTimestamp(encoded []byte) protocol.Timestamp {
	return protocol.Timestamp(binary.BigEndian.Uint64(encoded))
}
