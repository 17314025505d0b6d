package window

import (
	"math"
	"sort"

	"tessel/internal/expr"
	"tessel/internal/plan"
	"tessel/internal/types"
	"tessel/internal/vector"
)

// rangeDistance locates a bound of a RANGE frame whose sort key differs from that of the current row by an offset.
type rangeDistance struct {
	sortKey plan.SortKey
	offset  types.Datum
	// isPreceding is the direction in the sort order, and isSubtracted the one in the order of values.
	isPreceding, isSubtracted bool
	// isValid is false for a negative or NaN offset.
	isValid bool
	// shift computes the key at the bound. It is nil for bigint and float8 keys, whose overflow is no error.
	shift *expr.Evaluator
	// keys has the sort keys of the partition, and shiftedKeys the results of shift for them.
	keys, shiftedKeys *vector.Vector
	rowCount          int
}

// newRangeDistance takes a constant offset that is not NULL.
func newRangeDistance(sortKey plan.SortKey, offset *expr.Expr, kind plan.BoundKind, environment *expr.Environment) (*rangeDistance, error) {
	d := &rangeDistance{sortKey: sortKey, offset: offset.Value, isPreceding: kind == plan.BoundPreceding}
	d.isSubtracted = d.isPreceding != sortKey.IsDescending
	zero, err := types.ParseText(offset.Type, "0", nil)
	if err != nil {
		return nil, err
	}
	isNaN := offset.Type == types.Float8 && math.IsNaN(d.offset.Float()) || offset.Type == types.NumericType && d.offset.Numeric().IsNaN()
	if d.isValid = !isNaN && types.Compare(d.offset, zero) >= 0; offset.Type == types.Int8 || offset.Type == types.Float8 {
		return d, nil
	}
	operator := "+"
	if d.isSubtracted {
		operator = "-"
	}
	shifted, err := new(expr.Resolver).Operator(operator, expr.NewColumn(0, sortKey.Expr.Type), offset)
	if err != nil {
		return nil, err
	}
	d.shift = expr.Compile(shifted, environment)
	return d, nil
}

func (d *rangeDistance) loadKeys(keys *vector.Vector, rowCount int) (err error) {
	if !d.isValid {
		return newInvalidOffsetError()
	}
	if d.keys, d.rowCount = keys, rowCount; d.shift != nil {
		d.shiftedKeys, err = d.shift.Evaluate(&vector.Batch{Columns: []*vector.Vector{keys}, RowCount: rowCount})
	}
	return err
}

// getBoundKey returns the sort key at the bound of row. isInRange is false if it is beyond every value of the type.
func (d *rangeDistance) getBoundKey(row int, isEnd bool) (key types.Datum, isInRange bool) {
	switch key = d.keys.Get(row); {
	case key.IsNull():
		return key, true
	case d.shift != nil:
		return d.shiftedKeys.Get(row), true
	case d.keys.Type.IsInteger():
		combine := types.AddInts
		if d.isSubtracted {
			combine = types.SubtractInts
		}
		result, isInRange := combine(key.Int(), d.offset.Int())
		return types.NewInt(result), isInRange
	}
	result := key.Float() + d.offset.Float()
	if d.isSubtracted {
		result = key.Float() - d.offset.Float()
	}
	if math.IsNaN(result) && !math.IsNaN(key.Float()) {
		// Every number is within an infinite distance of the opposite infinity.
		if result = math.Inf(1); isEnd == d.sortKey.IsDescending {
			result = math.Inf(-1)
		}
	}
	return types.NewFloat(result), true
}

// locate returns the first row of the frame of row, or for an end the row after its last.
func (d *rangeDistance) locate(row int, isEnd bool) int {
	boundKey, isInRange := d.getBoundKey(row, isEnd)
	return sort.Search(d.rowCount, func(candidate int) bool {
		key := d.keys.Get(candidate)
		if !isInRange && !key.IsNull() {
			return d.isPreceding
		}
		order := d.sortKey.Compare(key, boundKey)
		return order > 0 || (order == 0 && !isEnd)
	})
}
