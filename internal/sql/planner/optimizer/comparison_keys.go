package optimizer

import (
	"slices"

	"tessel/internal/expr"
	"tessel/internal/plan"
	"tessel/internal/sql/planner/logical"
)

// addComparisonKeys makes the operators that sort or group compare expr.NewComparisonKey
// of their keys. Scalar comparisons already do.
func addComparisonKeys(columns *logical.ColumnAllocator, node *logical.Node) *logical.Node {
	node = node.MapInputs(func(input *logical.Node) *logical.Node { return addComparisonKeys(columns, input) })
	toKey := logical.Rewriter(expr.NewComparisonKey)
	switch operator := node.Operator.(type) {
	case logical.Sort, logical.Distinct:
		return logical.New(operator.MapExpressions(toKey), nil, node.Inputs...)
	case logical.Window:
		operator.PartitionBy, operator.OrderBy = toKey.ApplyAll(operator.PartitionBy), toKey.ApplyToKeys(operator.OrderBy)
		return logical.New(operator, node.Defined, node.Inputs...)
	case logical.Aggregate:
		return groupByComparisonKeys(columns, node, operator)
	default:
		return node
	}
}

// groupByComparisonKeys groups by keys, and defines each replaced grouping column
// again as any one of the equal values of its group.
func groupByComparisonKeys(columns *logical.ColumnAllocator, node *logical.Node, aggregate logical.Aggregate) *logical.Node {
	toKey := logical.Rewriter(expr.NewComparisonKey)
	input, defined := node.Inputs[0], slices.Clone(node.Defined)
	aggregate.GroupBy, aggregate.Calls = slices.Clone(aggregate.GroupBy), slices.Clone(aggregate.Calls)
	for i, call := range aggregate.Calls {
		if aggregate.Calls[i].OrderBy = toKey.ApplyToKeys(call.OrderBy); call.IsDistinct && call.Function == plan.Count {
			aggregate.Calls[i].Arguments = toKey.ApplyAll(call.Arguments)
		}
	}
	for i, column := range aggregate.GroupBy {
		if key := toKey(column); key != column {
			aggregate.GroupBy[i] = columns.NewColumn(key.Type)
			input = logical.NewProject(input, aggregate.GroupBy[i:i+1], []*expr.Expr{key})
			aggregate.Calls = append(aggregate.Calls, newGroupValue(column))
			defined = append(defined, column)
		}
	}
	return logical.New(aggregate, defined, input)
}
