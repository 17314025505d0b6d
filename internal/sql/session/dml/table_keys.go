package dml

import (
	"slices"

	"tessel/internal/keys"
	"tessel/internal/schema"
	"tessel/internal/sql/catalog"
	"tessel/internal/types"
)

// TableKeys implements txn.Table.
type TableKeys struct{ Relation *catalog.Relation }

// ListStorageIDs implements txn.Table.
func (t TableKeys) ListStorageIDs() []keys.TableID { return t.Relation.Table.ListStorageIDs() }

// FindRowKey implements txn.Table.
func (t TableKeys) FindRowKey(key keys.Key, value []byte) (keys.Key, error) {
	storageID := keys.DecodeTableID(key)
	if storageID == t.Relation.Table.ID {
		return key, nil
	}
	if index := t.Relation.FindIndex(storageID); index != nil {
		return index.DecodeRowKey(key, value)
	}
	return nil, nil
}

// ListUniqueEntryKeys implements txn.Table.
func (t TableKeys) ListUniqueEntryKeys(rowKey keys.Key, value []byte) ([]keys.Key, error) {
	if !slices.ContainsFunc(t.Relation.Table.Indexes, func(index schema.Index) bool { return index.IsUnique }) {
		return nil, nil
	}
	row, err := t.Relation.Codec().DecodeRow(rowKey, value)
	if err != nil {
		return nil, err
	}
	return t.appendUniqueEntryKeys(nil, row), nil
}

func (t TableKeys) appendUniqueEntryKeys(uniqueKeys []keys.Key, row []types.Datum) []keys.Key {
	for _, index := range t.Relation.IndexCodecs() {
		if !index.Index.IsUnique {
			continue
		}
		if entry := index.EncodeEntry(row); entry.IsUnique {
			uniqueKeys = append(uniqueKeys, entry.Key)
		}
	}
	return uniqueKeys
}
