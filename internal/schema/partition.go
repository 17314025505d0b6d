package schema

import (
	"slices"

	"tessel/internal/keys"
	"tessel/internal/types"
)

// PartitionKey makes a table a partitioned one, which has no rows of its own. It is immutable.
type PartitionKey struct {
	ColumnID ColumnID
	// Policy is nil unless the gateways create and drop the partitions.
	Policy *PartitionPolicy `cbor:",omitempty"`
}

// PartitionPolicy describes the partitions that a table must have at each time. It is immutable.
type PartitionPolicy struct {
	// Interval is the range of each partition. It has either months, or days and microseconds.
	Interval types.Interval
	// Retention is the age of its upper bound at which a partition is dropped. The zero value drops none.
	Retention types.Interval
	// PremakeCount is the number of partitions that follow the current one.
	PremakeCount int
}

// PartitionBound makes a table a partition. It is immutable.
type PartitionBound struct {
	// ParentID is the relation ID of the partitioned table.
	ParentID keys.TableID
	// ColumnID is that of the partition key in the partition.
	ColumnID ColumnID
	// The partition has the values in [Low, High). NULL stands for MINVALUE and MAXVALUE.
	Low, High types.Datum
	// IsDefault gives it NULL and the values of no other partition instead.
	IsDefault bool `cbor:",omitempty"`
}

// FindColumnByID returns the ordinal of the column with id, or -1.
func (t *Table) FindColumnByID(id ColumnID) int {
	return slices.IndexFunc(t.Columns, func(column Column) bool { return column.ID == id })
}

// GetPartitionKeyOrdinal returns the column that selects the partition of a row, or -1 if t is neither partitioned nor a partition.
func (t *Table) GetPartitionKeyOrdinal() int {
	switch {
	case t.PartitionKey != nil:
		return t.FindColumnByID(t.PartitionKey.ColumnID)
	case t.PartitionOf != nil:
		return t.FindColumnByID(t.PartitionOf.ColumnID)
	default:
		return -1
	}
}

// HasHiddenKey reports whether the rows of t are stored under generated keys.
func (t *Table) HasHiddenKey() bool { return t.Columns[t.PrimaryKey[0]].IsHidden }

// FindAttachedIndex returns the position in Indexes of the partition's part of the parent's index with parentNumber, or -1.
func (t *Table) FindAttachedIndex(parentNumber ObjectNumber) int {
	return slices.IndexFunc(t.Indexes, func(index Index) bool { return index.ParentNumber == parentNumber })
}
