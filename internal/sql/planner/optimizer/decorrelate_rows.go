package optimizer

import (
	"slices"

	"tessel/internal/expr"
	"tessel/internal/plan"
	"tessel/internal/sql/planner/logical"
	"tessel/internal/types"
)

// maxRepeatedRowCount is the number of left rows up to which a subquery is not
// aggregated or limited after a join. That sends every match to the gateway, and a
// few rows may have far more matches than estimated.
const maxRepeatedRowCount = 100

// prefersRepetition applies maxRepeatedRowCount to the join of left and input on conditions. The budget of a speculation takes its place for an indexed expression.
func prefersRepetition(left, input *logical.Node, conditions []*expr.Expr) bool {
	_, keys, _ := logical.SplitEqualities(conditions, left.Outputs, input.Outputs)
	return left.RowCount <= maxRepeatedRowCount && !slices.ContainsFunc(keys, func(key *expr.Expr) bool { return input.FindIndexingScan(key) != nil })
}

// extendRows returns the inner or left join of left and right without a condition,
// if right is projections of one row of values, of an aggregate without GROUP BY,
// or of a LIMIT. Otherwise it returns nil.
func (d decorrelator) extendRows(kind plan.JoinKind, left, right *logical.Node) *logical.Node {
	switch operator := right.Operator.(type) {
	case logical.Project:
		// Above a left join, a value must be NULL for a row without a match.
		input := right.Inputs[0]
		if kind == plan.LeftJoin && !hasOneRow(input) &&
			slices.ContainsFunc(operator.Values, func(value *expr.Expr) bool { return !value.PropagatesNull(input.Outputs.Contains) }) {
			return nil
		}
		if joined := d.extendRows(kind, left, input); joined != nil {
			return logical.NewProject(joined, right.Defined, newGuardRewriter(d.guard).ApplyAll(operator.Values))
		}
	case logical.Values:
		if hasOneRow(right) {
			return logical.NewProject(left, right.Defined, newGuardRewriter(d.guard).ApplyAll(operator.Rows[0]))
		}
	case logical.Aggregate:
		if input, conditions := pullConditions(right.Inputs[0], left.Outputs); input != nil && hasOneRow(right) {
			if d.joinsFirst {
				return d.aggregateAfterJoin(left, right, input, conditions)
			}
			return chooseCheapest(d.aggregateBeforeJoin(left, right, input, conditions), d.aggregateAfterJoin(left, right, input, conditions))
		}
	case logical.Limit:
		if count := operator.Count; operator.Offset == nil && count != nil && count.Kind == expr.KindConstant && count.Value.Int() > 0 {
			return d.limitAfterJoin(kind, left, right.Inputs[0], count)
		}
	}
	return nil
}

// hasOneRow reports whether node always returns exactly one row.
func hasOneRow(node *logical.Node) bool {
	switch operator := node.Operator.(type) {
	case logical.Project:
		return hasOneRow(node.Inputs[0])
	case logical.Values:
		return len(operator.Rows) == 1
	case logical.Aggregate:
		return len(operator.GroupBy) == 0
	default:
		return false
	}
}

// aggregateBeforeJoin groups all rows of input, the input of the Aggregate node right,
// and then joins. A row without a group gets 0 for count, and NULL for other aggregates.
func (d decorrelator) aggregateBeforeJoin(left, right, input *logical.Node, conditions []*expr.Expr) *logical.Node {
	results := d.columns.NewColumns(right.Defined)
	input, conditions = d.projectPaddingCasts(input, conditions)
	grouped := groupByCorrelation(right, results, input, conditions, left.Outputs)
	if grouped == nil {
		return nil
	}
	values := slices.Clone(results)
	for i, call := range right.Operator.(logical.Aggregate).Calls {
		if call.Function == plan.Count {
			values[i] = &expr.Expr{Kind: expr.KindCoalesce, Type: call.Type, Arguments: []*expr.Expr{results[i], expr.NewBigint(0)}}
		}
	}
	return logical.NewProject(logical.NewJoin(plan.LeftJoin, left, grouped, d.guardKeys(left, conditions)...), right.Defined, values)
}

// aggregateAfterJoin numbers the rows of left, joins them with input on any
// conditions, and aggregates the matches of each number.
func (d decorrelator) aggregateAfterJoin(left, right, input *logical.Node, conditions []*expr.Expr) *logical.Node {
	// The aggregates may depend on the order of input.
	if prefersRepetition(left, input, conditions) || hasOrder(input) {
		return nil
	}
	// marker is NULL only for a row without a match. A join key keeps input a plain scan for a lookup.
	_, keys, _ := logical.SplitEqualities(conditions, left.Outputs, input.Outputs)
	marker := d.columns.NewColumn(types.Bool)
	if len(keys) > 0 && keys[0].Kind == expr.KindColumn {
		marker = keys[0]
	} else {
		input = logical.NewProject(input, []*expr.Expr{marker}, []*expr.Expr{expr.NewBool(true)})
	}
	numbered := d.numberRows(left, logical.Window{})
	aggregate, defined := logical.Aggregate{GroupBy: numbered.Defined}, slices.Clone(right.Defined)
	for _, call := range right.Operator.(logical.Aggregate).Calls {
		call.Filter = expr.NewAnd(expr.NewNot(expr.NewIsNull(marker)), call.Filter)
		aggregate.Calls = append(aggregate.Calls, call)
	}
	for _, column := range d.columns.ListColumns(left.Outputs) {
		defined, aggregate.Calls = append(defined, column), append(aggregate.Calls, newGroupValue(column))
	}
	result := logical.New(aggregate, defined, logical.NewJoin(plan.LeftJoin, numbered, input, d.guardMatches(left, conditions)))
	if hasOrder(left) {
		return logical.New(logical.Sort{Keys: []plan.SortKey{{Expr: numbered.Defined[0]}}}, nil, result)
	}
	return result
}

// limitAfterJoin numbers the rows of left, joins them with input, and keeps the first count matches of each number.
func (d decorrelator) limitAfterJoin(kind plan.JoinKind, left, input *logical.Node, count *expr.Expr) *logical.Node {
	var window logical.Window
	if sort, isSort := input.Operator.(logical.Sort); isSort {
		window.OrderBy, input = newGuardRewriter(d.guard).ApplyToKeys(sort.Keys), input.Inputs[0]
	}
	input, conditions := pullConditions(input, left.Outputs)
	if input == nil || prefersRepetition(left, input, conditions) || (len(window.OrderBy) == 0 && hasOrder(input)) {
		return nil
	}
	numbered := d.numberRows(left, logical.Window{})
	window.PartitionBy = numbered.Defined
	ranked := d.numberRows(logical.NewJoin(kind, numbered, input, d.guardMatches(left, conditions)), window)
	return logical.NewFilter(ranked, expr.NewCompare(expr.LessOrEqual, ranked.Defined[0], count))
}

// numberRows returns a node that defines row_number() over window.
func (d decorrelator) numberRows(input *logical.Node, window logical.Window) *logical.Node {
	window.Calls = []plan.WindowCall{{WindowFunction: plan.RowNumber, AggregateCall: plan.AggregateCall{Type: types.Int8}}}
	return logical.New(window, []*expr.Expr{d.columns.NewColumn(types.Int8)}, input)
}

// newGroupValue returns the aggregate of a column that has one value in each group.
func newGroupValue(column *expr.Expr) plan.AggregateCall {
	return plan.AggregateCall{Function: plan.GroupValue, Type: column.Type, Arguments: []*expr.Expr{column}}
}
