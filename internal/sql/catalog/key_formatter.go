package catalog

import (
	"tessel/internal/keys"
	"tessel/internal/schema"
)

// KeyFormatter describes keys in terms of the tables. It is a result of Snapshot.MapKeyPrefixes.
type KeyFormatter map[keys.TableID]*Relation

// GetTableName returns the name of the table or the index that has key, or "".
func (f KeyFormatter) GetTableName(key keys.Key) string {
	table := f[keys.DecodeTableID(key)]
	if table == nil {
		return ""
	}
	if codec := table.FindIndex(keys.DecodeTableID(key)); codec != nil {
		return schema.FormatName(table.Schema, codec.Index.Name)
	}
	return table.FormatName()
}

// FormatKey returns key with its column values, if it belongs to a table.
func (f KeyFormatter) FormatKey(key keys.Key) string {
	if table := f[keys.DecodeTableID(key)]; table != nil && len(key) > keys.TablePrefixLength {
		return table.FormatKey(key)
	}
	return keys.Format(key)
}
