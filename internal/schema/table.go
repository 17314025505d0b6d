// Package schema describes tables. A Table is plain data: the catalog stores
// it, plans carry it to the stores, and rowcodec derives the row format from it.
//
// A column has two numbers. Its ordinal is its index in Table.Columns; plans
// use ordinals, which change when an earlier column is dropped. Its ColumnID
// never changes and is never reused; stored rows use IDs, so adding or dropping
// a column rewrites no row.
//
// A Table is immutable once shared. To alter one, Clone it and increase Version.
package schema

import (
	"fmt"
	"slices"

	"tessel/internal/keys"
	"tessel/internal/types"
)

// ColumnID identifies a column within its table. IDs start at 1.
type ColumnID uint16

// Version distinguishes the successive definitions of one table. Two tables with
// equal ID and Version are equal, so the pair is a valid cache key.
type Version uint32

// Identity tells whether a column is GENERATED ... AS IDENTITY. Its Default reads its sequence.
type Identity uint8

// The kinds of identity.
const (
	IdentityNone Identity = iota
	IdentityByDefault
	IdentityAlways
)

// Column is one column of a table.
type Column struct {
	ID      ColumnID
	Name    string
	Type    types.Type
	NotNull bool
	// IsHidden excludes the column from SELECT * and from INSERT without a column
	// list, as for the generated key of a table declared without a primary key.
	IsHidden bool
	// Default is the SQL text of the default expression, or empty for NULL.
	Default  string
	Identity Identity
	// Generated is the SQL text of GENERATED ALWAYS AS, over the table's other column names.
	Generated string `cbor:",omitempty"`
	// Domain is a copy of the domain that the column is declared with, or nil. Type is its base type.
	Domain *UserType `cbor:",omitempty"`
	// MissingValue is the value of the column in rows written before the column
	// was added. It is constant for the lifetime of ID.
	MissingValue types.Datum
	// IsAddedWithStableDefault is set if ADD COLUMN has given the existing rows one value that another server cannot repeat, as now() does.
	IsAddedWithStableDefault bool `cbor:",omitempty"`
	// ConversionVersion is the Table.Version that has last computed the column with a USING other than a cast, or 0.
	ConversionVersion Version `cbor:",omitempty"`
}

// IsConstraintNamed reports whether the index belongs to the constraint called name.
func (i Index) IsConstraintNamed(name string) bool {
	return i.Name == name && i.Origin != OriginCreateIndex && !i.IsReferencedKey()
}

// Check is a CHECK constraint.
type Check struct {
	Name string
	// Expression is SQL text over the table's column names.
	Expression string
	// IsValidating is set while writes must satisfy the constraint but older rows may not.
	IsValidating bool
	// NotNullColumnID, if not 0, is the column that becomes NotNull in place of the constraint once it is valid.
	NotNullColumnID ColumnID
	// AddedVersion is the version of the table that has added the constraint, or 0 if release 0.1.0 has.
	// It tells the constraint from an equal one that was dropped while it was being validated.
	AddedVersion Version      `cbor:",omitempty"`
	Number       ObjectNumber `cbor:",omitempty"`
}

// Table is one version of a table's definition.
type Table struct {
	ID   keys.TableID
	Name string
	// Schema is that of the catalog relation. It is empty for a virtual table.
	Schema  string `cbor:",omitempty"`
	Version Version
	// Columns is sorted by ID and excludes dropped columns.
	Columns []Column
	// PrimaryKey holds the ordinals of the key columns, in key order. It is not
	// empty, and each of its columns is NotNull.
	PrimaryKey []int
	// PrimaryKeyName is the constraint name in unique violation errors.
	PrimaryKeyName string
	Checks         []Check
	Indexes        []Index
	ForeignKeys    []ForeignKey `cbor:",omitempty"`
	// LastColumnID is the highest ID ever assigned, dropped columns included.
	LastColumnID ColumnID
	// FormerHiddenIDs has the hidden keys that a primary key has replaced.
	FormerHiddenIDs []ColumnID `cbor:",omitempty"`
	// AcceptedEpoch is that of the last abandonment of a node that has lost nothing of the table, or whose loss an operator has accepted.
	AcceptedEpoch uint64 `cbor:",omitempty"`
	// LastIndexNumber and LastCheckNumber are the numbers that AssignObjectNumbers has assigned last.
	LastIndexNumber, LastCheckNumber ObjectNumber `cbor:",omitempty"`
	// HasFullIdentity is REPLICA IDENTITY FULL: a change feed sends the whole previous row of an update or a delete.
	HasFullIdentity bool `cbor:",omitempty"`
	// At most one of PartitionKey and PartitionOf is set.
	PartitionKey *PartitionKey   `cbor:",omitempty"`
	PartitionOf  *PartitionBound `cbor:",omitempty"`
}

// MaxColumnID limits the columns of a table, dropped ones included, as in PostgreSQL.
const MaxColumnID ColumnID = 1600

// AddColumn appends column under a new ID and returns its ordinal.
func (t *Table) AddColumn(column Column) int {
	t.LastColumnID++
	column.ID = t.LastColumnID
	t.Columns = append(t.Columns, column)
	return len(t.Columns) - 1
}

// GetAttributeNumber returns the number that clients see for the column at ordinal. It does not count hidden keys.
func (t *Table) GetAttributeNumber(ordinal int) ColumnID {
	id := t.Columns[ordinal].ID
	formerCount, _ := slices.BinarySearch(t.FormerHiddenIDs, id)
	id -= ColumnID(formerCount)
	if slices.ContainsFunc(t.Columns[:ordinal], func(column Column) bool { return column.IsHidden }) {
		return id - 1
	}
	return id
}

// FindColumn returns the ordinal of the column called name. It never returns a hidden column, which no statement may name.
func (t *Table) FindColumn(name string) (ordinal int, found bool) {
	ordinal = slices.IndexFunc(t.Columns, func(column Column) bool { return column.Name == name && !column.IsHidden })
	return ordinal, ordinal >= 0
}

// IsKeyColumn reports whether the column at ordinal is part of the primary key.
func (t *Table) IsKeyColumn(ordinal int) bool {
	return slices.Contains(t.PrimaryKey, ordinal)
}

// ListOrdinals returns the ordinal of every column, in order.
func (t *Table) ListOrdinals() []int {
	ordinals := make([]int, len(t.Columns))
	for ordinal := range ordinals {
		ordinals[ordinal] = ordinal
	}
	return ordinals
}

// ListTypes returns the types of the columns at ordinals.
func (t *Table) ListTypes(ordinals []int) []types.Type {
	columnTypes := make([]types.Type, len(ordinals))
	for i, ordinal := range ordinals {
		columnTypes[i] = t.Columns[ordinal].Type
	}
	return columnTypes
}

// Clone returns a copy that shares no mutable memory with t.
func (t *Table) Clone() *Table {
	clone := *t
	clone.Columns = slices.Clone(t.Columns)
	clone.PrimaryKey = slices.Clone(t.PrimaryKey)
	clone.Checks = slices.Clone(t.Checks)
	clone.ForeignKeys = slices.Clone(t.ForeignKeys)
	clone.Indexes = slices.Clone(t.Indexes)
	for i := range clone.Indexes {
		index := &clone.Indexes[i]
		index.Columns, index.Expressions, index.Included = slices.Clone(index.Columns), slices.Clone(index.Expressions), slices.Clone(index.Included)
	}
	return &clone
}

// HasNotNullCheck reports whether a validating check is to make the column with columnID NotNull.
func (t *Table) HasNotNullCheck(columnID ColumnID) bool {
	return slices.ContainsFunc(t.Checks, func(check Check) bool { return check.NotNullColumnID == columnID })
}

// ListRowExpressions returns the SQL texts that may refer to the table's columns.
func (t *Table) ListRowExpressions() (texts []*string) {
	for i := range t.Columns {
		texts = append(texts, &t.Columns[i].Generated)
	}
	for i := range t.Checks {
		texts = append(texts, &t.Checks[i].Expression)
	}
	for i := range t.Indexes {
		texts = append(texts, &t.Indexes[i].Predicate)
		for j := range t.Indexes[i].Expressions {
			texts = append(texts, &t.Indexes[i].Expressions[j].Text)
		}
	}
	return slices.DeleteFunc(texts, func(text *string) bool { return *text == "" })
}

// Validate checks the invariants that the row format depends on.
func (t *Table) Validate() error {
	if t.LastColumnID > MaxColumnID {
		return fmt.Errorf("table %q has used %d column IDs, the maximum is %d", t.Name, t.LastColumnID, MaxColumnID)
	}
	var previousID ColumnID
	for _, column := range t.Columns {
		if column.ID <= previousID || column.ID > t.LastColumnID {
			return fmt.Errorf("column %q of table %q has ID %d, expected %d to %d",
				column.Name, t.Name, column.ID, previousID+1, t.LastColumnID)
		}
		previousID = column.ID
	}
	if len(t.PrimaryKey) == 0 {
		return fmt.Errorf("table %q has no primary key", t.Name)
	}
	for i, ordinal := range t.PrimaryKey {
		if ordinal < 0 || ordinal >= len(t.Columns) || slices.Contains(t.PrimaryKey[:i], ordinal) {
			return fmt.Errorf("primary key of table %q has an out-of-range or repeated ordinal %d", t.Name, ordinal)
		}
	}
	return nil
}

// MeasureMissingValues returns the bytes by which a row that is decoded to the columns at ordinals may exceed its stored form.
func (t *Table) MeasureMissingValues(ordinals []int) (sizeBytes int) {
	for _, ordinal := range ordinals {
		sizeBytes += len(t.Columns[ordinal].MissingValue.Text())
	}
	return sizeBytes
}

// PublicSchema exists in every cluster.
const PublicSchema = "public"

// FormatName returns name, with schemaName unless that is PublicSchema or empty.
func FormatName(schemaName, name string) string {
	if schemaName == PublicSchema || schemaName == "" {
		return name
	}
	return schemaName + "." + name
}

// FormatName returns the name for messages.
func (t *Table) FormatName() string { return FormatName(t.Schema, t.Name) }
