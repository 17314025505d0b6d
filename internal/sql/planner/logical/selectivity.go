package logical

import (
	"slices"
	"strings"
	"time"

	"tessel/internal/expr"
	"tessel/internal/sql/statistics"
	"tessel/internal/types"
	"tessel/internal/vector"
)

const (
	defaultSelectivity = 1.0 / 3
	// minRangeSelectivity allows for rows that the sample has missed, or that are newer than it.
	minRangeSelectivity = 1e-4
)

// EstimateSelectivity returns the fraction of the rows of n that satisfy all conditions. It takes
// the conditions as independent, except for a lower and an upper bound of one column.
func (n *Node) EstimateSelectivity(conditions ...*expr.Expr) float64 {
	// A valueRange selects the rows between two positions in the column's order.
	type valueRange struct{ low, high float64 }
	var boundedColumns []*expr.Expr
	var ranges []valueRange
	selectivity := 1.0
	for _, condition := range conditions {
		column, low, high := n.estimateBound(condition)
		if column == nil {
			selectivity *= n.estimateCondition(condition)
		} else if i := FindColumn(boundedColumns, column.Index); i >= 0 {
			ranges[i] = valueRange{max(ranges[i].low, low), min(ranges[i].high, high)}
		} else {
			boundedColumns, ranges = append(boundedColumns, column), append(ranges, valueRange{low, high})
		}
	}
	for _, bounds := range ranges {
		selectivity *= max(bounds.high-bounds.low, minRangeSelectivity)
	}
	return selectivity
}

// estimateBound returns the part of a column's histogram that condition selects. column is
// nil unless condition bounds a column that has statistics by a known value.
func (n *Node) estimateBound(condition *expr.Expr) (column *expr.Expr, low, high float64) {
	constraint, matches := MatchConstraint(condition, n.Outputs)
	if !matches || constraint.Comparison == expr.Equal || constraint.Comparison == expr.NotEqual {
		return nil, 0, 0
	}
	values := n.estimateDomain(constraint.Column).values
	if values == nil {
		return nil, 0, 0
	}
	limit, isKnown := predictValue(constraint.Values[0])
	if !isKnown {
		return nil, 0, 0
	}
	position := values.EstimateLess(constraint.Column.Type.Class(), limit)
	if constraint.Comparison == expr.LessOrEqual || constraint.Comparison == expr.Greater {
		position += values.EstimateEqual(limit)
	}
	if constraint.Comparison&expr.Less != 0 {
		return constraint.Column, 0, position
	}
	return constraint.Column, position, 1 - values.NullFraction
}

// predictValue returns the abbreviated value of a constant, or of a time such as now() - interval '1 day'.
func predictValue(e *expr.Expr) (value types.Datum, isKnown bool) {
	if e.Kind != expr.KindConstant && (e.Type.Category() != types.CategoryDateTime || !e.IsSerializable() ||
		e.Contains(func(node *expr.Expr) bool { return node.Kind == expr.KindColumn || node.Kind == expr.KindParameter })) {
		return types.Null, false
	}
	value, err := e.Evaluate(newPlanningEnvironment(), nil)
	return statistics.Abbreviate(e.Type, value), err == nil && !value.IsNull()
}

func (n *Node) estimateCondition(condition *expr.Expr) float64 {
	switch condition.Kind {
	case expr.KindAnd:
		return n.EstimateSelectivity(condition.Arguments...)
	case expr.KindOr:
		sum := 0.0
		for _, operand := range condition.Arguments {
			sum += n.EstimateSelectivity(operand)
		}
		return min(sum, 1)
	}
	if selectivity, isKnown := n.estimateFromStatistics(condition); isKnown {
		return selectivity
	}
	if constraint, matches := MatchConstraint(condition, n.Outputs); matches && constraint.Comparison == expr.Equal {
		return n.estimateEquality(constraint)
	}
	if selectivity, isKnown := n.estimateFromSample(condition); isKnown {
		return selectivity
	}
	return defaultSelectivity
}

// sampledFunctions may run during planning, because their time and their results are bounded by their arguments.
var sampledFunctions = strings.Fields("~~ !~~ ~~* !~~* + - % lower upper length left right substr substring starts_with extract date_part date_trunc")

// estimateFromSample evaluates a condition on one column for the common values and the histogram bounds of that column.
func (n *Node) estimateFromSample(condition *expr.Expr) (selectivity float64, isKnown bool) {
	var column *expr.Expr
	if condition.Contains(func(e *expr.Expr) bool {
		if e.Kind == expr.KindColumn && column == nil {
			column = e
		}
		return e.Kind == expr.KindParameter || e.Kind == expr.KindColumn && e.Index != column.Index ||
			e.Kind == expr.KindCall && len(e.Arguments) > 0 && !slices.Contains(sampledFunctions, e.Function.Name)
	}) || column == nil || condition.IsVolatile() || !condition.IsSerializable() {
		return 0, false
	}
	values := n.estimateDomain(column).values
	if values == nil {
		return 0, false
	}
	sample, fractions := values.ListSample()
	batch := vector.NewBatch([]types.Type{column.Type})
	for _, value := range sample {
		batch.AppendRow([]types.Datum{value})
	}
	rows, err := expr.Compile(condition.MapColumns(func(int) int { return 0 }), newPlanningEnvironment()).Select(batch, nil)
	for _, row := range rows {
		selectivity += fractions[row]
	}
	// Half of the last value's share stands for the rows that the sample has missed.
	return max(selectivity, fractions[len(fractions)-1]/2, minRangeSelectivity), err == nil
}

func newPlanningEnvironment() *expr.Environment {
	now := types.TimestampFromTime(time.Now())
	environment := expr.NewFoldingEnvironment()
	environment.TransactionTime, environment.StatementTime = now, now
	return environment
}

// estimateFromStatistics covers the conditions that get defaultSelectivity on a column without statistics.
func (n *Node) estimateFromStatistics(condition *expr.Expr) (selectivity float64, isKnown bool) {
	if condition.Kind == expr.KindNot {
		selectivity, isKnown = n.estimateFromStatistics(condition.Arguments[0])
		return 1 - selectivity, isKnown
	}
	if condition.Kind == expr.KindColumn {
		condition = expr.NewCompare(expr.Equal, condition, expr.NewBool(true))
	}
	constraint, matches := MatchConstraint(condition, n.Outputs)
	if condition.Kind == expr.KindIsNull {
		constraint.Column = condition.Arguments[0]
	} else if !matches || (constraint.Comparison != expr.Equal && constraint.Comparison != expr.NotEqual) {
		return 0, false
	}
	values := n.estimateDomain(constraint.Column).values
	switch {
	case values == nil:
		return 0, false
	case condition.Kind == expr.KindIsNull:
		return values.NullFraction, true
	case constraint.Comparison == expr.Equal:
		return n.estimateEquality(constraint), true
	default:
		return max(1-values.NullFraction-n.estimateEquality(constraint), 0), true
	}
}

// estimateEquality returns the fraction of the rows that have one of the values of constraint.
func (n *Node) estimateEquality(constraint Constraint) float64 {
	column := n.estimateDomain(constraint.Column)
	operands := constraint.Values
	if constraint.Kind == expr.KindAny {
		if operands = listElements(operands[0]); operands == nil {
			return min(defaultListLength/column.distinctCount, 1)
		}
	}
	sum := 0.0
	for _, operand := range operands {
		if column.values == nil {
			sum += 1 / column.distinctCount
		} else if value, isKnown := predictValue(operand); isKnown {
			sum += max(column.values.EstimateEqual(value), 1/column.rowCount)
		} else {
			sum += (1 - column.values.NullFraction) / column.distinctCount
		}
	}
	return min(sum, 1)
}

// listElements returns the elements of an array constant or constructor, or nil.
func listElements(array *expr.Expr) (elements []*expr.Expr) {
	if array.Kind == expr.KindCall && array.Function.Name == "array" {
		return array.Arguments
	}
	if array.Kind == expr.KindConstant && !array.Value.IsNull() {
		for _, element := range array.Value.Elements() {
			elements = append(elements, expr.NewConstant(element, array.Type.Element()))
		}
	}
	return elements
}
