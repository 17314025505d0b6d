package optimizer

import (
	"math"
	"slices"
	"strings"

	"tessel/internal/expr"
	"tessel/internal/plan"
	"tessel/internal/sql/planner/logical"
	"tessel/internal/types"
)

// keyRangeBuilder derives primary key ranges from the conditions on a scan.
type keyRangeBuilder struct {
	keyColumns []*expr.Expr
	columns    logical.ColumnSet
}

// deriveKeyRanges returns the ranges that contain the rows that satisfy conditions
// (none for the whole table), and the conditions that the ranges do not imply.
func deriveKeyRanges(scan *logical.Node, conditions []*expr.Expr) (ranges []plan.KeyRange, remaining []*expr.Expr) {
	builder := keyRangeBuilder{listStoredKeyColumns(scan), scan.Outputs}
	ranges, unused := builder.buildRanges(nil, builder.addImpliedBounds(conditions))
	isUnused := make(map[*expr.Expr]bool, len(unused))
	for _, condition := range unused {
		isUnused[condition] = true
	}
	remaining, _ = partition(conditions, func(condition *expr.Expr) bool { return isUnused[condition] })
	return ranges, remaining
}

// buildRanges returns the ranges below prefix, or nil if conditions do not narrow it.
func (b keyRangeBuilder) buildRanges(prefix, conditions []*expr.Expr) (ranges []plan.KeyRange, remaining []*expr.Expr) {
	keyRange := plan.KeyRange{Prefix: slices.Clone(prefix)}
	remaining = slices.Clone(conditions)
	take := func(accepts func(logical.Constraint) bool) (logical.Constraint, bool) {
		constraint, index := logical.FindConstraint(remaining, b.keyColumns[len(keyRange.Prefix)], b.columns, accepts)
		if index >= 0 {
			remaining = slices.Delete(remaining, index, index+1)
		}
		return constraint, index >= 0
	}
	for len(keyRange.Prefix) < len(b.keyColumns) {
		constraint, found := take(logical.Constraint.IsEquality)
		if !found {
			constraint, found = take(func(c logical.Constraint) bool { return getValueList(c) != nil })
		}
		if !found {
			break
		}
		keyRange.Prefix = append(keyRange.Prefix, getValueList(constraint))
	}
	if len(keyRange.Prefix) < len(b.keyColumns) {
		if ranges = b.buildDisjunction(keyRange.Prefix, remaining); ranges != nil {
			return ranges, remaining
		}
		if low, found := take(func(c logical.Constraint) bool { return c.Comparison&^expr.Equal == expr.Greater }); found {
			keyRange.Low, keyRange.IsLowInclusive = low.Values, low.Comparison&expr.Equal != 0
		}
		if high, found := take(func(c logical.Constraint) bool { return c.Comparison&^expr.Equal == expr.Less }); found {
			keyRange.High, keyRange.IsHighInclusive = high.Values, high.Comparison&expr.Equal != 0
		}
	}
	if len(remaining) == len(conditions) {
		return nil, remaining
	}
	return []plan.KeyRange{keyRange}, remaining
}

// buildDisjunction returns the ranges of the first OR among conditions whose
// operands all narrow prefix, or nil. Row comparisons arrive in this form.
func (b keyRangeBuilder) buildDisjunction(prefix, conditions []*expr.Expr) []plan.KeyRange {
	disjunctions, others := partition(conditions, func(condition *expr.Expr) bool { return condition.Kind == expr.KindOr })
	for _, disjunction := range disjunctions {
		if !b.narrowsKeyColumn(disjunction, b.keyColumns[len(prefix)]) {
			continue
		}
		var ranges []plan.KeyRange
		for _, operand := range disjunction.Arguments {
			operandRanges, _ := b.buildRanges(prefix, append(operand.Conjuncts(), others...))
			ranges = append(ranges, operandRanges...)
		}
		return ranges
	}
	return nil
}

// narrowsKeyColumn reports whether buildRanges finds a bound on column in condition.
func (b keyRangeBuilder) narrowsKeyColumn(condition, column *expr.Expr) bool {
	switch condition.Kind {
	case expr.KindAnd:
		return slices.ContainsFunc(condition.Arguments, func(operand *expr.Expr) bool { return b.narrowsKeyColumn(operand, column) })
	case expr.KindOr:
		return !slices.ContainsFunc(condition.Arguments, func(operand *expr.Expr) bool { return !b.narrowsKeyColumn(operand, column) })
	default:
		c, matches := logical.MatchConstraint(condition, b.columns)
		return matches && c.Column.Index == column.Index && c.Comparison != expr.NotEqual && (c.Kind == expr.KindCompare || getValueList(c) != nil)
	}
}

// getValueList returns the value or the array of values that constraint allows, or nil for a range.
func getValueList(constraint logical.Constraint) *expr.Expr {
	switch {
	case constraint.Comparison != expr.Equal:
		return nil
	case constraint.Kind == expr.KindIn:
		array, _ := new(expr.Resolver).Array(types.Unknown, constraint.Values...) // nil for a list of arrays.
		return array
	default:
		return constraint.Values[0]
	}
}

// addImpliedBounds returns conditions followed by plain constraints that they imply.
func (b keyRangeBuilder) addImpliedBounds(conditions []*expr.Expr) []*expr.Expr {
	extended := slices.Clone(conditions)
	for _, condition := range conditions {
		extended = append(extended, boundPaddedColumn(condition, b.columns)...)
		if condition.Kind == expr.KindCompare {
			extended = append(extended, b.unwrapCast(logical.OrientComparison(condition, b.columns))...)
		} else if condition.Kind == expr.KindCall && condition.Function.Name == "~~" && condition.Arguments[0].Type.Kind != types.KindPaddedChar {
			extended = append(extended, boundPatternPrefix(condition.Arguments[0], condition.Arguments[1])...)
		}
	}
	return extended
}

// unwrapCast bounds a column that a comparison converts to a wider type.
func (b keyRangeBuilder) unwrapCast(comparison *expr.Expr) []*expr.Expr {
	cast, value := comparison.Arguments[0], comparison.Arguments[1]
	if cast.Kind != expr.KindCast || cast.Type.Modifier != 0 || comparison.Comparison == expr.NotEqual || !logical.IsConstantOver(value, b.columns) {
		return nil
	}
	column := cast.Arguments[0]
	low, high := convertBound(value, column.Type.WithoutModifier(), cast.Type)
	switch {
	case low == nil:
		return nil
	case comparison.Comparison == expr.Equal && low == high:
		return []*expr.Expr{expr.NewCompare(expr.Equal, column, low)}
	}
	var bounds []*expr.Expr
	if comparison.Comparison&expr.Less == 0 {
		bounds = append(bounds, expr.NewCompare(expr.GreaterOrEqual, column, low))
	}
	if comparison.Comparison&expr.Greater == 0 {
		bounds = append(bounds, expr.NewCompare(expr.LessOrEqual, column, high))
	}
	return bounds
}

// convertBound converts value from wideType to columnType. A column value whose
// conversion is at least value is at least low, and one whose conversion is at most
// value is at most high. The results are nil for other pairs of types.
func convertBound(value *expr.Expr, columnType, wideType types.Type) (low, high *expr.Expr) {
	var resolver expr.Resolver
	call := func(name string, arguments ...*expr.Expr) *expr.Expr {
		result, err := resolver.Call(name, arguments...)
		if err != nil {
			panic(err)
		}
		return result
	}
	cast := func(operand *expr.Expr, target types.Type) *expr.Expr {
		return &expr.Expr{Kind: expr.KindCast, Type: target, Arguments: []*expr.Expr{operand}}
	}
	switch {
	case columnType.IsInteger() && wideType == types.NumericType:
		rounded := foldConstants(cast(call("least", call("greatest", value, expr.NewBigint(math.MinInt64)), expr.NewBigint(math.MaxInt64)), types.Int8))
		return rounded, rounded
	case (columnType == types.Date || columnType == types.Timestamp) && wideType == types.TimestampTZ,
		columnType == types.Date && wideType == types.Timestamp:
		// Local time is not monotonic, but no change of a zone's offset exceeds one day.
		local, margin := cast(value, types.Timestamp), expr.NewConstant(types.NewInterval(types.Interval{Days: 1}), types.IntervalType)
		return cast(call("-", local, margin), columnType), cast(call("+", local, margin), columnType)
	default:
		return nil, nil
	}
}

// boundPatternPrefix bounds column by the literal prefix of a constant LIKE pattern.
func boundPatternPrefix(column, pattern *expr.Expr) []*expr.Expr {
	prefix := pattern.Value.Text()
	if end := strings.IndexAny(prefix, `%_\`); end >= 0 {
		prefix = prefix[:end]
	}
	if prefix == "" || (column.Type.Kind != types.KindText && column.Type.Kind != types.KindVarchar) {
		return nil
	}
	// UTF-8 text never contains the byte 0xff.
	return []*expr.Expr{
		expr.NewCompare(expr.GreaterOrEqual, column, expr.NewConstant(types.NewString(prefix), types.Text)),
		expr.NewCompare(expr.Less, column, expr.NewConstant(types.NewString(prefix+"\xff"), types.Text)),
	}
}
