package optimizer

import (
	"slices"

	"tessel/internal/expr"
	"tessel/internal/sql/planner/logical"
	"tessel/internal/types"
)

// boundPaddedColumn bounds a bpchar column that condition compares as text. A key
// drops the trailing spaces of that text, so the bound does not replace condition.
func boundPaddedColumn(condition *expr.Expr, columns logical.ColumnSet) []*expr.Expr {
	if condition.Kind == expr.KindCompare {
		condition = logical.OrientComparison(condition, columns)
	}
	operands := condition.Arguments
	if len(operands) == 0 || operands[0].Type != types.Text || expr.SkipPaddingCast(operands[0]) == operands[0] {
		return nil
	}
	bound := *condition
	bound.Arguments = slices.Concat([]*expr.Expr{expr.SkipPaddingCast(operands[0])}, operands[1:])
	switch constraint, matches := logical.MatchConstraint(&bound, columns); {
	case !matches || constraint.Comparison == expr.NotEqual:
		return nil
	case constraint.Comparison&expr.Less != 0:
		// With the suffix, the key keeps the spaces.
		high, err := new(expr.Resolver).Call("||", operands[1], expr.NewConstant(types.NewString("!"), types.Text))
		if err != nil {
			return nil
		}
		bound.Arguments[1] = high
	case constraint.Comparison == expr.Greater:
		bound.Comparison = expr.GreaterOrEqual
	}
	return []*expr.Expr{&bound}
}

// projectPaddingCasts makes input compute the casts in conditions that remove the padding of its columns, so that they can be grouped.
func (d decorrelator) projectPaddingCasts(input *logical.Node, conditions []*expr.Expr) (*logical.Node, []*expr.Expr) {
	var columns, casts []*expr.Expr
	rewritten := expr.NewAnd(conditions...).Rewrite(func(e *expr.Expr) *expr.Expr {
		if operand := expr.SkipPaddingCast(e); operand == e || operand.Kind != expr.KindColumn || !input.Outputs.Contains(operand.Index) {
			return nil
		}
		columns, casts = append(columns, d.columns.NewColumn(e.Type)), append(casts, e)
		return columns[len(columns)-1]
	})
	return logical.NewProject(input, columns, casts), rewritten.Conjuncts()
}
