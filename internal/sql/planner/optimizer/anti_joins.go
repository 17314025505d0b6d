package optimizer

import (
	"tessel/internal/expr"
	"tessel/internal/plan"
	"tessel/internal/sql/planner/logical"
	"tessel/internal/types"
)

// convertToAntiJoins replaces each left join of which a filter keeps only the rows without a match, as in
// "a LEFT JOIN b ON b.x = a.x WHERE b.x IS NULL". An anti join does not list the matches.
func (l *lowering) convertToAntiJoins(node *logical.Node) *logical.Node {
	node = node.MapInputs(l.convertToAntiJoins)
	filter, isFilter := node.Operator.(logical.Filter)
	if !isFilter || node.IsVolatile {
		return node
	}
	input := node.Inputs[0]
	join, isJoin := input.Operator.(logical.Join)
	if !isJoin || join.Kind != plan.LeftJoin || input.IsCorrelatedJoin() {
		return node
	}
	left, right := input.Inputs[0], input.Inputs[1]
	if left.RowCount*minBroadcastRatio <= right.RowCount {
		return node // Unlike an anti join, an outer join can build its hash table from the left input.
	}
	rejectMatches, others := partition(filter.Condition.Conjuncts(), func(condition *expr.Expr) bool {
		if condition.Kind != expr.KindIsNull {
			return false
		}
		column := condition.Arguments[0]
		return column.Kind == expr.KindColumn && right.Outputs.Contains(column.Index) &&
			(right.IsNeverNull(column) || rejectsNulls(join.Condition.Conjuncts(), logical.CollectColumns(column)))
	})
	if len(rejectMatches) == 0 {
		return node
	}
	columns := l.columns.ListColumns(right.Outputs)
	nulls := logical.Rewriter(func(column *expr.Expr) *expr.Expr { return expr.NewConstant(types.Null, column.Type) }).ApplyAll(columns)
	join.Kind = plan.AntiJoin
	return logical.NewFilter(logical.NewProject(logical.New(join, nil, left, right), columns, nulls), others...)
}
