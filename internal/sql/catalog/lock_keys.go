package catalog

import (
	"encoding/binary"

	"tessel/internal/keys"
	"tessel/internal/protocol"
)

// Package tablelock prewrites these keys, and never commits a value.

const intentSuffix = 1

// GetTableLockSpan covers all the keys below.
func GetTableLockSpan() keys.Span { return keys.TableSpan(tableLocksTableID) }

// GetHolderKey returns the key of a holder of table locks that excludes all other changes, as each does up to release 0.5.1. It is the lowest.
func GetHolderKey() keys.Key { return GetTableLockKey(0) }

// GetHolderIDKey returns the primary key of the intents that the holder with holderTS prewrites at startTS. Releases up to 0.5.1 take
// the last such key for GetHolderKey, and its start_ts for holderTS, so the keys descend.
func GetHolderIDKey(holderTS, startTS protocol.Timestamp) keys.Key {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(append(GetHolderKey(), 0), uint64(holderTS)), ^uint64(startTS))
}

// decodeHolderID returns 0 unless key is a result of GetHolderIDKey.
func decodeHolderID(key keys.Key) protocol.Timestamp {
	if len(key) != len(GetHolderIDKey(0, 0)) {
		return 0
	}
	return protocol.Timestamp(binary.BigEndian.Uint64(key[len(GetHolderKey())+1:]))
}

// GetTableLockKey returns the key that locks the table with the relation ID id. Its successor does too.
func GetTableLockKey(id keys.TableID) keys.Key { return newSystemKey(tableLocksTableID, id) }

// GetTableIntentKey returns the key that announces that lock.
func GetTableIntentKey(id keys.TableID) keys.Key { return append(GetTableLockKey(id), intentSuffix) }

// DescribeTableLock returns the name of the table in s, which may be nil, whose lock has key, and a description of key.
func (s *Snapshot) DescribeTableLock(key keys.Key) (tableName, description string) {
	id := getSystemKeyID(key)
	if id == 0 {
		return "", "schema change"
	} else if s != nil && s.byID[id] != nil {
		tableName = s.byID[id].FormatName()
	}
	return tableName, "table lock"
}
