package schema

import (
	"slices"

	"tessel/internal/keys"
)

// Action is what a foreign key does to the rows that refer to a deleted or changed key. Its values are the codes of pg_constraint.
type Action string

// The actions.
const (
	NoAction   Action = "a"
	Restrict   Action = "r"
	Cascade    Action = "c"
	SetNull    Action = "n"
	SetDefault Action = "d"
)

// FormatKeywords returns the action as it is written in SQL.
func (a Action) FormatKeywords() string {
	return map[Action]string{NoAction: "NO ACTION", Restrict: "RESTRICT", Cascade: "CASCADE", SetNull: "SET NULL", SetDefault: "SET DEFAULT"}[a]
}

// ForeignKey is a constraint of the child table, whose rows refer to those of a parent table. Its slices are immutable.
type ForeignKey struct {
	Name string
	// ParentID is the ID of the catalog relation, which outlasts a TRUNCATE.
	ParentID                   keys.TableID
	ColumnIDs, ParentColumnIDs []ColumnID
	OnDelete, OnUpdate         Action
	IsMatchFull                bool `cbor:",omitempty"`
	// IsNotValid is set while writes must satisfy the constraint but older rows may not.
	IsNotValid                        bool `cbor:",omitempty"`
	IsDeferrable, IsInitiallyDeferred bool `cbor:",omitempty"`
	// Number is unique among the foreign keys and the checks of the table.
	Number ObjectNumber
	// ParentNumber is 0 except in a partition's copy of the foreign key that has this Number in the partitioned table.
	ParentNumber ObjectNumber `cbor:",omitempty"`
}

// HasSameRule reports whether k and other, a foreign key of the same table, have the same columns, actions and timing.
func (k ForeignKey) HasSameRule(other ForeignKey) bool {
	return k.ParentID == other.ParentID && slices.Equal(k.ColumnIDs, other.ColumnIDs) && slices.Equal(k.ParentColumnIDs, other.ParentColumnIDs) &&
		k.OnDelete == other.OnDelete && k.OnUpdate == other.OnUpdate && k.IsMatchFull == other.IsMatchFull &&
		k.IsDeferrable == other.IsDeferrable && k.IsInitiallyDeferred == other.IsInitiallyDeferred
}

// FindForeignKey returns the position in ForeignKeys of the one called name, or -1.
func (t *Table) FindForeignKey(name string) int {
	return slices.IndexFunc(t.ForeignKeys, func(key ForeignKey) bool { return key.Name == name })
}

// IsForeignKeyColumn reports whether one of ForeignKeys constrains the column at ordinal.
func (t *Table) IsForeignKeyColumn(ordinal int) bool {
	return slices.ContainsFunc(t.ForeignKeys, func(key ForeignKey) bool { return slices.Contains(key.ColumnIDs, t.Columns[ordinal].ID) })
}

// FindOrdinals returns the ordinal of each of columnIDs, or nil if one of them has been dropped.
func (t *Table) FindOrdinals(columnIDs []ColumnID) (ordinals []int) {
	for _, id := range columnIDs {
		ordinal := slices.IndexFunc(t.Columns, func(column Column) bool { return column.ID == id })
		if ordinal < 0 {
			return nil
		}
		ordinals = append(ordinals, ordinal)
	}
	return ordinals
}

// HasSameColumns reports whether two lists of distinct ordinals are equal but for their order.
func HasSameColumns(first, second []int) bool {
	return len(first) == len(second) && !slices.ContainsFunc(first, func(ordinal int) bool { return !slices.Contains(second, ordinal) })
}

// IsUniqueKeyOn reports whether the index makes exactly the columns at ordinals unique in all rows.
func (i Index) IsUniqueKeyOn(ordinals []int) bool {
	return i.IsUnique && !i.IsComputed() && HasSameColumns(i.Columns, ordinals)
}

// IsReferencedKey reports whether the index has OriginReferencedKey.
func (i Index) IsReferencedKey() bool { return i.Origin == OriginReferencedKey }
