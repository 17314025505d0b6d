package logical

import (
	"iter"
	"math/bits"
	"slices"

	"tessel/internal/expr"
	"tessel/internal/types"
)

// ColumnID identifies a column within one statement. It is the Index of a column
// reference in a logical expression.
type ColumnID = int

// ColumnAllocator assigns the column IDs of one statement.
type ColumnAllocator struct {
	references []*expr.Expr
}

// NewColumn returns a reference to a new column.
func (a *ColumnAllocator) NewColumn(columnType types.Type) *expr.Expr {
	a.references = append(a.references, expr.NewColumn(len(a.references), columnType))
	return a.references[len(a.references)-1]
}

// NewColumns returns a new column with the type of each of values.
func (a *ColumnAllocator) NewColumns(values []*expr.Expr) []*expr.Expr {
	columns := make([]*expr.Expr, len(values))
	for i, value := range values {
		columns[i] = a.NewColumn(value.Type)
	}
	return columns
}

// GetColumn returns a reference to an existing column.
func (a *ColumnAllocator) GetColumn(id ColumnID) *expr.Expr { return a.references[id] }

// ListColumns returns a reference to each column of set.
func (a *ColumnAllocator) ListColumns(set ColumnSet) (columns []*expr.Expr) {
	for id := range set.All() {
		columns = append(columns, a.references[id])
	}
	return columns
}

// CountColumns returns the number of columns so far.
func (a *ColumnAllocator) CountColumns() int { return len(a.references) }

// ColumnSet is an immutable set of columns, stored as a bitmap.
type ColumnSet []uint64

// CollectColumns returns the columns that expressions refer to. It ignores nil.
func CollectColumns(expressions ...*expr.Expr) ColumnSet {
	var set ColumnSet
	for _, e := range expressions {
		e.Walk(func(node *expr.Expr) bool {
			if node.Kind == expr.KindColumn {
				for len(set) <= node.Index/64 {
					set = append(set, 0)
				}
				set[node.Index/64] |= 1 << (node.Index % 64)
			}
			return true
		})
	}
	return set
}

// Contains reports whether id is in s.
func (s ColumnSet) Contains(id ColumnID) bool { return s.getWord(id/64)&(1<<(id%64)) != 0 }

// IsEmpty reports whether s has no column.
func (s ColumnSet) IsEmpty() bool { return !s.Intersects(s) }

// Intersects reports whether s and other have a column in common.
func (s ColumnSet) Intersects(other ColumnSet) bool {
	for i, word := range s {
		if word&other.getWord(i) != 0 {
			return true
		}
	}
	return false
}

// IsUsedBy reports whether e refers to a column of s.
func (s ColumnSet) IsUsedBy(e *expr.Expr) bool {
	return e.Contains(func(node *expr.Expr) bool { return node.Kind == expr.KindColumn && s.Contains(node.Index) })
}

// Union returns the columns that are in s or in other.
func (s ColumnSet) Union(other ColumnSet) ColumnSet {
	if len(s) < len(other) {
		s, other = other, s
	}
	if len(other) == 0 {
		return s
	}
	return s.combine(other, func(a, b uint64) uint64 { return a | b })
}

// Intersect returns the columns that are in both s and other.
func (s ColumnSet) Intersect(other ColumnSet) ColumnSet {
	return s.combine(other, func(a, b uint64) uint64 { return a & b })
}

// Subtract returns the columns of s that are not in other.
func (s ColumnSet) Subtract(other ColumnSet) ColumnSet {
	return s.combine(other, func(a, b uint64) uint64 { return a &^ b })
}

// All yields the columns in ascending order.
func (s ColumnSet) All() iter.Seq[ColumnID] {
	return func(yield func(ColumnID) bool) {
		for i, word := range s {
			for ; word != 0; word &= word - 1 {
				if !yield(i*64 + bits.TrailingZeros64(word)) {
					return
				}
			}
		}
	}
}

func (s ColumnSet) getWord(index int) uint64 {
	if index < len(s) {
		return s[index]
	}
	return 0
}

func (s ColumnSet) combine(other ColumnSet, operation func(a, b uint64) uint64) ColumnSet {
	combined := slices.Clone(s)
	for i := range combined {
		combined[i] = operation(s[i], other.getWord(i))
	}
	return combined
}
