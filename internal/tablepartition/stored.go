package tablepartition

import (
	"encoding/binary"
	"fmt"
	"slices"

	"tessel/internal/expr"
	"tessel/internal/keys"
	"tessel/internal/schema"
	"tessel/internal/types"
	"tessel/internal/vector"
)

// Layout is the row format of a partition.
type Layout struct {
	Table *schema.Table `cbor:"1,keyasint"`
	// Ordinals has the ordinal in Table of each column of Set.Table, and -1 for OIDColumn.
	Ordinals []int `cbor:"2,keyasint"`
}

// isSameLayout reports whether a decoder of other decodes the rows of l.
func (l Layout) isSameLayout(other Layout) bool {
	// A codec reads a bpchar key of release 0.1.0 only under its own key prefix.
	hasPaddedKey := slices.ContainsFunc(l.Table.PrimaryKey, func(ordinal int) bool { return l.Table.Columns[ordinal].Type.Kind == types.KindPaddedChar })
	return !hasPaddedKey && slices.Equal(l.Ordinals, other.Ordinals) && slices.EqualFunc(l.Table.Columns, other.Table.Columns, func(a, b schema.Column) bool {
		return a.ID == b.ID && a.Type == b.Type && a.NotNull == b.NotNull && a.MissingValue == b.MissingValue
	})
}

// extractLayout returns l with only what a store needs of its table.
func (l Layout) extractLayout(name string) Layout {
	l.Table = &schema.Table{Name: name, Columns: l.Table.Columns, PrimaryKey: l.Table.PrimaryKey, LastColumnID: l.Table.LastColumnID}
	return l
}

// Stored is what reading a partition takes.
type Stored struct {
	Layout
	// LayoutIndex is an index of Set.Layouts.
	LayoutIndex int
	OID         int64
}

// storedFieldCount is the number of 32-bit fields of an encoded Stored.
const storedFieldCount = 4

// AppendStored appends the encoding of stored without its layout, which a plan has once for all partitions.
func AppendStored(encoded []byte, stored *Stored) []byte {
	for _, field := range [storedFieldCount]uint32{uint32(stored.Table.ID), uint32(stored.Table.Version), uint32(stored.LayoutIndex), uint32(stored.OID)} {
		encoded = binary.LittleEndian.AppendUint32(encoded, field)
	}
	return encoded
}

// DecodeStored decodes the results of AppendStored.
func DecodeStored(encoded []byte, layouts []Layout) ([]Stored, error) {
	for _, layout := range layouts {
		if err := layout.Table.Validate(); err != nil {
			return nil, err
		}
	}
	count := len(encoded) / binary.Size(uint32(0)) / storedFieldCount
	partitions, tables, fields := make([]Stored, count), make([]schema.Table, count), make([]uint32, count*storedFieldCount)
	if _, err := binary.Decode(encoded, binary.LittleEndian, fields); err != nil {
		return nil, err
	}
	for i := range partitions {
		id, version, layoutIndex, oid := fields[0], fields[1], int(fields[2]), fields[3]
		if fields = fields[storedFieldCount:]; layoutIndex >= len(layouts) {
			return nil, fmt.Errorf("partition %d has layout index %d, but the plan has %d layouts", id, layoutIndex, len(layouts))
		}
		tables[i] = *layouts[layoutIndex].Table
		tables[i].ID, tables[i].Version = keys.TableID(id), schema.Version(version)
		partitions[i] = Stored{Layout{&tables[i], layouts[layoutIndex].Ordinals}, layoutIndex, int64(oid)}
	}
	return partitions, nil
}

// Projection is a scan of Set.Table in terms of the table of one partition.
type Projection struct {
	// Columns omits OIDColumn. Filter has its value instead.
	Columns []int
	Filter  *expr.Expr
	// OIDIndex is the index of OIDColumn among the requested columns, or -1.
	OIDIndex int
	// IsShared is set if the projection is the same for all partitions of the layout.
	IsShared bool
}

// Project translates the distinct ordinals columns and a filter, which may be nil.
func (s *Stored) Project(columns []int, filter *expr.Expr) Projection {
	projection := Projection{OIDIndex: -1, IsShared: true}
	for i, ordinal := range columns {
		if s.Ordinals[ordinal] < 0 {
			projection.OIDIndex = i
		} else {
			projection.Columns = append(projection.Columns, s.Ordinals[ordinal])
		}
	}
	projection.Filter = filter.Rewrite(func(node *expr.Expr) *expr.Expr {
		switch {
		case node.Kind != expr.KindColumn:
			return nil
		case s.Ordinals[node.Index] < 0:
			projection.IsShared = false
			return expr.NewConstant(types.NewInt(s.OID), node.Type)
		default:
			return expr.NewColumn(s.Ordinals[node.Index], node.Type)
		}
	})
	return projection
}

// AddOID returns batch, which has Columns, with all the requested columns.
func (p *Projection) AddOID(batch *vector.Batch, oid int64) *vector.Batch {
	if p.OIDIndex < 0 {
		return batch
	}
	column := vector.NewConstant(types.OID, types.NewInt(oid), batch.RowCount)
	return &vector.Batch{Columns: slices.Insert(slices.Clip(batch.Columns), p.OIDIndex, column), RowCount: batch.RowCount}
}
