// Package keys defines the cluster's key space: keys, half-open spans and sets of spans.
//
// Keys compare as byte strings. A row key is the table's 4-byte big-endian ID followed by the
// memcomparable primary key. The key space ends at the explicit key Max, because an empty end key
// that stands for infinity compares as the smallest key and makes scans skip the last region.
package keys

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
)

// Key is a position in the key space. Keys are immutable once they are shared.
type Key = []byte

// TableID identifies a table or a secondary index. IDs are never reused.
type TableID uint32

const (
	// TablePrefixLength is the number of leading key bytes that hold the TableID.
	TablePrefixLength = 4
	// FirstUserTableID is the lowest ID of a user table. Lower IDs belong to system tables.
	FirstUserTableID TableID = 100
	// MaxTableID is the highest valid TableID.
	MaxTableID TableID = math.MaxUint32 - 1
)

var (
	// Min is the smallest key.
	Min = Key{}
	// Max is greater than every key of every table.
	Max = TablePrefix(MaxTableID + 1)
)

// TablePrefix returns the prefix that all keys of the table share.
func TablePrefix(id TableID) Key {
	return AppendTablePrefix(make(Key, 0, TablePrefixLength), id)
}

// AdvisoryQueueTag follows the prefix of AdvisoryLocksTableID in the keys whose row locks order the waiters of advisory locks.
const AdvisoryLocksTableID, AdvisoryQueueTag = TableID(15), 'q'

// IsAdvisoryQueueKey reports whether key has AdvisoryQueueTag. The holder of its row lock may be a waiter, so monitoring omits it.
func IsAdvisoryQueueKey(key Key) bool {
	return len(key) > TablePrefixLength && DecodeTableID(key) == AdvisoryLocksTableID && key[TablePrefixLength] == AdvisoryQueueTag
}

// CatalogSpan returns the keys of all system tables.
func CatalogSpan() Span { return Span{Start: Min, End: TablePrefix(FirstUserTableID)} }

// AppendTablePrefix appends the prefix of the table's keys to buffer.
func AppendTablePrefix(buffer []byte, id TableID) Key {
	return binary.BigEndian.AppendUint32(buffer, uint32(id))
}

// DecodeTableID returns the table that key belongs to, or 0 if key is shorter than a table prefix.
func DecodeTableID(key Key) TableID {
	if len(key) < TablePrefixLength {
		return 0
	}
	return TableID(binary.BigEndian.Uint32(key))
}

// Next returns the smallest key that is greater than key.
func Next(key Key) Key {
	return append(key[:len(key):len(key)], 0)
}

// PrefixEnd returns the smallest key that is greater than every key that starts with prefix.
func PrefixEnd(prefix Key) Key {
	for i := len(prefix) - 1; i >= 0; i-- {
		if prefix[i] != math.MaxUint8 {
			end := bytes.Clone(prefix[:i+1])
			end[i]++
			return end
		}
	}
	return Max
}

// Format renders key without a schema, as the table ID and the remaining bytes in hexadecimal.
func Format(key Key) string {
	switch {
	case len(key) == 0:
		return "/min"
	case bytes.Equal(key, Max):
		return "/max"
	case len(key) < TablePrefixLength:
		return fmt.Sprintf("/0x%x", key)
	case len(key) == TablePrefixLength:
		return fmt.Sprintf("/%d", DecodeTableID(key))
	default:
		return fmt.Sprintf("/%d/%x", DecodeTableID(key), key[TablePrefixLength:])
	}
}
