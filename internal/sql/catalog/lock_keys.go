package catalog

import "tessel/internal/keys"

// Package tablelock prewrites these keys, and never commits a value.

const intentSuffix = 1

// GetTableLockSpan covers all the keys below.
func GetTableLockSpan() keys.Span { return keys.TableSpan(tableLocksTableID) }

// GetHolderKey returns the key that the one holder of table locks has. It is the lowest.
func GetHolderKey() keys.Key { return GetTableLockKey(0) }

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
