package segment

import (
	"encoding/binary"
	"errors"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/storage"
	"tessel/internal/types"
	"tessel/internal/vector"
)

// The store's Pebble database holds everything about segments except their columns. In key order:
//
//	prefix 't' tableID                          the table's definition
//	prefix 't' tableID 'd' ordinal firstCode    entries of a shared dictionary
//	prefix 't' tableID 's' fileNumber           a protocol.StoredSegment
//	prefix 't' tableID 's' fileNumber index     a chunk of that segment's log, as changes
//	prefix 'u' sequence                         a journal record, as changes
//
// fileNumber is that of the segment's newest layer. Numbers are big-endian. The prefix ends with formatVersion, which also covers the files.
const (
	recordOwnerTag = 's'
	formatVersion  = 3

	tableTag, journalTag      = 't', 'u'
	dictionaryTag, segmentTag = 'd', 's'

	recordPrefixLength = 3
	journalKeyLength   = recordPrefixLength + 1 + 8
	tableKeyLength     = recordPrefixLength + 1 + 4
	segmentKeyLength   = tableKeyLength + 1 + 8
)

var errInvalidRecord = errors.New("a record of column segments has an invalid encoding")

// getRecordSpan returns the keys of the records of every format version.
func getRecordSpan() keys.Span {
	return keys.PrefixSpan([]byte{storage.NodeLocalPrefix, recordOwnerTag})
}

func appendRecordPrefix(buffer []byte, tag byte) []byte {
	return append(buffer, storage.NodeLocalPrefix, recordOwnerTag, formatVersion, tag)
}

func appendJournalKey(buffer []byte, sequence uint64) []byte {
	return binary.BigEndian.AppendUint64(appendRecordPrefix(buffer, journalTag), sequence)
}

func (t *Table) makeKey() []byte {
	return binary.BigEndian.AppendUint32(appendRecordPrefix(make([]byte, 0, segmentKeyLength+4), tableTag), uint32(t.definition.ID))
}

func (t *Table) makeDictionaryKey(ordinal, firstCode int) []byte {
	key := binary.BigEndian.AppendUint32(append(t.makeKey(), dictionaryTag), uint32(ordinal))
	return binary.BigEndian.AppendUint32(key, uint32(firstCode))
}

func (s *Segment) makeKey() []byte {
	return binary.BigEndian.AppendUint64(append(s.table.makeKey(), segmentTag), s.getNewestLayer().file.number)
}

func (s *Segment) makeChunkKey(index int) []byte {
	return binary.BigEndian.AppendUint32(s.makeKey(), uint32(index))
}

// changeKind starts each encoded change. A commit_ts and two byte strings follow.
type changeKind byte

// changeHeaderLength covers the kind and the commit_ts.
const changeHeaderLength = 1 + 8

const (
	changePut changeKind = iota
	changeDelete
	changeInvalidSpan
)

func appendChange(buffer []byte, kind changeKind, commitTS protocol.Timestamp, first, second []byte) []byte {
	buffer = protowire.AppendFixed64(append(buffer, byte(kind)), uint64(commitTS))
	return protowire.AppendBytes(protowire.AppendBytes(buffer, first), second)
}

func appendVersion(buffer []byte, version *mvcc.Version) []byte {
	if version.IsDeleted {
		return appendChange(buffer, changeDelete, version.CommitTS, version.Key, nil)
	}
	return appendChange(buffer, changePut, version.CommitTS, version.Key, version.Value)
}

func appendInvalidSpan(buffer []byte, span keys.Span) []byte {
	return appendChange(buffer, changeInvalidSpan, 0, span.Start, span.End)
}

// decodeChange returns the first change in record, as a version that references it. For changeInvalidSpan, Key and Value
// are the bounds. length is that of the encoding, or negative if it is invalid.
func decodeChange(record []byte) (change mvcc.Version, kind changeKind, length int) {
	first, firstLength := protowire.ConsumeBytes(record[min(changeHeaderLength, len(record)):])
	if firstLength < 0 {
		return change, 0, firstLength
	}
	second, secondLength := protowire.ConsumeBytes(record[changeHeaderLength+firstLength:])
	if secondLength < 0 {
		return change, 0, secondLength
	}
	kind, commitTS := changeKind(record[0]), protocol.Timestamp(binary.LittleEndian.Uint64(record[1:]))
	change = mvcc.Version{Key: slices.Clip(first), Value: slices.Clip(second), CommitTS: commitTS, IsDeleted: kind == changeDelete}
	return change, kind, changeHeaderLength + firstLength + secondLength
}

// decodeChanges replaces changes with those in record, which they reference.
func decodeChanges(record []byte, changes *mvcc.Changes) error {
	changes.Versions, changes.InvalidSpans = changes.Versions[:0], changes.InvalidSpans[:0]
	for len(record) > 0 {
		change, kind, length := decodeChange(record)
		switch {
		case length < 0:
			return errInvalidRecord
		case kind == changeInvalidSpan:
			changes.InvalidSpans = append(changes.InvalidSpans, keys.Span{Start: change.Key, End: change.Value})
		default:
			changes.Versions = append(changes.Versions, change)
		}
		record = record[length:]
	}
	return nil
}

// encodeEntries encodes the entries of a dictionary from firstCode on.
func encodeEntries(entries *vector.Vector, firstCode int) (encoded []byte) {
	for code := firstCode; code < entries.Length; code++ {
		encoded = types.AppendDatum(encoded, entries.Get(code))
	}
	return encoded
}

func decodeEntries(encoded []byte, valueType types.Type) (*vector.Vector, error) {
	entries := vector.New(valueType)
	for len(encoded) > 0 {
		value, rest, err := types.DecodeDatum(encoded)
		if err != nil {
			return nil, err
		}
		entries.AppendDatum(value)
		encoded = rest
	}
	return entries, nil
}
