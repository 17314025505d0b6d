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
	// OriginReferencedKey repeats a primary key to which a foreign key refers. Clients and queries do not see it.
	// Checks lock its entries, which no update of the other columns touches.
	OriginReferencedKey
)

// Index is a secondary index, stored under its own key prefix.
type Index struct {
	ID       keys.TableID
	Name     string
	IsUnique bool
	// Columns holds the ordinals of the indexed columns, in key order. For an expression, it holds ToExpressionOrdinal of its index.
	Columns     []int
	Expressions []IndexExpression `cbor:",omitempty"`
	// Included holds the ordinals of the columns of INCLUDE.
	Included []int `cbor:",omitempty"`
	// Predicate is the SQL text of a partial index's WHERE.
	Predicate string `cbor:",omitempty"`
	Origin    IndexOrigin
	// IsBuilding is set while older rows may lack entries. Writes maintain the index, and queries ignore it.
	IsBuilding bool
	// IsDamaged is set once a verification has found that the entries differ from the rows. Queries ignore the index.
	// If it is unique, the table accepts no INSERT or UPDATE.
	IsDamaged bool `cbor:",omitempty"`
	// AddedVersion is the version of the table that has added the index, or 0 if release 0.1.0 has.
	AddedVersion Version      `cbor:",omitempty"`
	Number       ObjectNumber `cbor:",omitempty"`
	// ParentNumber, if not 0, is the Number of the partitioned table's index to which this one of a partition is attached.
	ParentNumber ObjectNumber `cbor:",omitempty"`
}

// IndexExpression is a computed key column of an index.
type IndexExpression struct {
	// Text is SQL over the table's column names.
	Text string
	Type types.Type
}

// ToExpressionOrdinal converts an index of Index.Expressions to a negative ordinal, and back.
func ToExpressionOrdinal(number int) int { return -1 - number }

// IsComputed reports whether the index has expressions or a predicate.
func (i Index) IsComputed() bool { return len(i.Expressions) > 0 || i.Predicate != "" }

// StoresColumn reports whether the column at ordinal is indexed or included.
func (i Index) StoresColumn(ordinal int) bool {
	return slices.Contains(i.Columns, ordinal) || slices.Contains(i.Included, ordinal)
}

// GetIndexColumn returns the name and the type for an element of index.Columns or index.Included.
func (t *Table) GetIndexColumn(index *Index, ordinal int) Column {
	if ordinal < 0 {
		expression := index.Expressions[ToExpressionOrdinal(ordinal)]
		return Column{Name: expression.Text, Type: expression.Type}
	}
	return Column{Name: t.Columns[ordinal].Name, Type: t.Columns[ordinal].Type}
}

// EntryTable describes the entries of an index as a table, so that they are scanned like rows.
// Unlike those of a real table, its key columns may be NULL.
//
// An entry has the indexed columns and the table's other key columns, and these are its key. In
// a unique index, the key is instead the indexed columns and a last, bytea column: the tiebreaker.
// It is empty, so that equal values have one key, unless an indexed value is NULL, which equals
// nothing. It is then the row's key. The included columns are never in the key.
type EntryTable struct {
	*Table
	// SourceOrdinals holds the table ordinal or expression ordinal of each column except the tiebreaker.
	SourceOrdinals []int
}

// NewEntryTable returns the entries of one of t's indexes.
func (t *Table) NewEntryTable(index *Index) EntryTable {
	entries := EntryTable{Table: &Table{ID: index.ID, Name: index.Name, Version: t.Version, PrimaryKeyName: index.Name}}
	addColumns := func(ordinals []int) {
		for _, ordinal := range ordinals {
			if !slices.Contains(entries.SourceOrdinals, ordinal) {
				entries.SourceOrdinals = append(entries.SourceOrdinals, ordinal)
				entries.AddColumn(t.GetIndexColumn(index, ordinal))
			}
		}
	}
	addColumns(slices.Concat(index.Columns, t.PrimaryKey))
	entries.PrimaryKey = entries.ListOrdinals()
	addColumns(index.Included)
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

// ListColumnNames returns the names of the key columns of index, or the texts of its expressions.
func (t *Table) ListColumnNames(index *Index) []string {
	names := make([]string, len(index.Columns))
	for i, ordinal := range index.Columns {
		names[i] = t.GetIndexColumn(index, ordinal).Name
	}
	return names
}
