package rowcodec

import "tessel/internal/types"

// Bound is the relation of a column to a limit that a guard requires. The values are part of the storage format.
type Bound uint8

// The bounds. The zero value is none.
const (
	BoundAtLeast Bound = iota + 1
	BoundAbove
	BoundAtMost
	BoundBelow
)

// IsLower reports whether only a decrease can violate the bound.
func (b Bound) IsLower() bool { return b == BoundAtLeast || b == BoundAbove }

// Admits reports whether value, which is not NULL, has the relation to limit.
func (b Bound) Admits(value, limit types.Datum) bool {
	if order := types.Compare(value, limit); order != 0 {
		return (order > 0) == b.IsLower()
	}
	return b == BoundAtLeast || b == BoundAtMost
}

// SatisfiesGuards reports whether the row value row satisfies each of deltas that has a Bound. NULL satisfies none.
func SatisfiesGuards(row []byte, deltas []Delta) bool {
	for _, guard := range deltas {
		if guard.Bound == 0 {
			continue
		}
		reader := newFieldReader(row)
		if !reader.seek(guard.Column) || reader.kind == fieldNull || !guard.Bound.Admits(reader.getDatum(), guard.Amount) {
			return false
		}
	}
	return true
}
