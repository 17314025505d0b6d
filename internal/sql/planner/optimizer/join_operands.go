package optimizer

import (
	"slices"

	"tessel/internal/expr"
	"tessel/internal/sql/planner/logical"
	"tessel/internal/types"
)

// precomputeOperands moves arithmetic out of the numeric comparisons in the condition of j, so that it runs
// once for each right row instead of once for each pair:
//
//	ON t.account = a.account AND t.amount > 5 * a.average
//
// It returns the columns that it has defined, and their values.
func (l *lowering) precomputeOperands(j *joinInputs) (columns, values []*expr.Expr) {
	conditions := slices.Clone(j.join.Condition.Conjuncts())
	for i, condition := range conditions {
		for side := 0; side < 2 && condition.Kind == expr.KindCompare; side++ {
			operand := condition.Arguments[side]
			scale, isFixedPoint := findScale(condition.Arguments[1-side])
			if _, _, hasScale := operand.Type.PrecisionAndScale(); !isFixedPoint || hasScale || !isRightArithmetic(operand, j.right.Outputs) {
				continue
			}
			columns, values = append(columns, l.columns.NewColumn(types.NumericType)), append(values, expr.NewScaledOperand(operand, scale))
			rewritten := *condition
			rewritten.Arguments = slices.Clone(condition.Arguments)
			rewritten.Arguments[side], conditions[i] = columns[len(columns)-1], &rewritten
			break
		}
	}
	j.join.Condition = expr.NewAnd(conditions...)
	return columns, values
}

// findScale returns the number of fractional digits of a numeric column with a declared scale, or of an integer as a numeric.
func findScale(e *expr.Expr) (scale int, isKnown bool) {
	if e.IsIntegerAsNumeric() {
		return 0, true
	}
	_, scale, isKnown = e.Type.PrecisionAndScale()
	return scale, isKnown && e.Kind == expr.KindColumn && scale < types.MaxFixedScale
}

// isRightArithmetic reports whether e adds and multiplies numeric columns of right. It will also be computed for
// rows without a match, so it must not raise an error short of the limit of 131,072 digits.
func isRightArithmetic(e *expr.Expr, right logical.ColumnSet) bool {
	return e.Type.Kind == types.KindNumeric && right.IsUsedBy(e) && !e.Contains(func(node *expr.Expr) bool {
		switch node.Kind {
		case expr.KindConstant, expr.KindParameter:
			return false
		case expr.KindColumn:
			return !right.Contains(node.Index)
		case expr.KindCall:
			return node.Type != types.NumericType || !slices.Contains([]string{"+", "-", "*"}, node.Function.Name)
		}
		return !node.IsIntegerAsNumeric()
	})
}
