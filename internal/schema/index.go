package schema

import (
	"slices"

	"tessel/internal/keys"
	"tessel/internal/types"
)

// IndexOrigin tells which SQL construct has defined an index.
type IndexOrigin uint8

// The origins.
const (
	OriginCreateIndex IndexOrigin = iota
	OriginUniqueConstraint
	// OriginPrimaryKey is a primary key that was added to a table with a hidden key.
	OriginPrimaryKey
)

// Index is a secondary index, stored under its own key prefix.
type Index struct {
	ID       keys.TableID
	Name     string
	IsUnique bool
	// Columns holds the ordinals of the indexed columns, in key order.
	Columns []int
	Origin  IndexOrigin
	// IsBuilding is set while older rows may lack entries. Writes maintain the index, and queries ignore it.
	IsBuilding bool
	// IsDamaged is set once a verification has found that the entries differ from the rows. Queries ignore the index.
	IsDamaged bool `cbor:",omitempty"`
	// AddedVersion is the version of the table that has added the index, or 0 if release 0.1.0 has.
	AddedVersion Version      `cbor:",omitempty"`
	Number       ObjectNumber `cbor:",omitempty"`
}

// EntryTable describes the entries of an index as a table, so that they are scanned like rows.
// Unlike those of a real table, its key columns may be NULL.
//
// An entry has the indexed columns and the table's other key columns, and these are its key. In
// a unique index, the key is instead the indexed columns and a last, bytea column: the tiebreaker.
// It is empty, so that equal values have one key, unless an indexed value is NULL, which equals
// nothing. It is then the row's key.
type EntryTable struct {
	*Table
	// SourceOrdinals holds the table ordinal of each column except the tiebreaker.
	SourceOrdinals []int
}

// NewEntryTable returns the entries of one of t's indexes.
func (t *Table) NewEntryTable(index *Index) EntryTable {
	entries := EntryTable{Table: &Table{ID: index.ID, Name: index.Name, Version: t.Version, PrimaryKeyName: index.Name}}
	for _, ordinal := range slices.Concat(index.Columns, t.PrimaryKey) {
		if !slices.Contains(entries.SourceOrdinals, ordinal) {
			entries.SourceOrdinals = append(entries.SourceOrdinals, ordinal)
			entries.AddColumn(Column{Name: t.Columns[ordinal].Name, Type: t.Columns[ordinal].Type})
		}
	}
	entries.PrimaryKey = entries.ListOrdinals()
	if index.IsUnique {
		tiebreaker := entries.AddColumn(Column{Name: "tiebreaker", Type: types.Bytea, IsHidden: true})
		entries.PrimaryKey = append(entries.PrimaryKey[:len(index.Columns)], tiebreaker)
	}
	return entries
}

// ListStorageIDs returns the key prefixes of the table and its indexes.
func (t *Table) ListStorageIDs() []keys.TableID {
	ids := []keys.TableID{t.ID}
	for _, index := range t.Indexes {
		ids = append(ids, index.ID)
	}
	return ids
}

// ListColumnNames returns the names of the columns at ordinals.
func (t *Table) ListColumnNames(ordinals []int) []string {
	names := make([]string, len(ordinals))
	for i, ordinal := range ordinals {
		names[i] = t.Columns[ordinal].Name
	}
	return names
}
