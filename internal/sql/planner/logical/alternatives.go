package logical

import (
	"slices"

	"tessel/internal/expr"
)

// maxAlternativeCount bounds the hash tables or lookups of one join.
const maxAlternativeCount = 16

// Alternative is an operand of a disjunction, divided by SplitEqualities.
type Alternative struct{ LeftKeys, RightKeys, Remaining []*expr.Expr }

// FindAlternatives returns the operands of the first of conditions that is a disjunction with an equality
// of left and right in each, as in a = x OR a = f(x). It returns nil if there is none.
func FindAlternatives(conditions []*expr.Expr, left, right ColumnSet) (alternatives []Alternative) {
	for _, condition := range conditions {
		if condition.Kind == expr.KindTry {
			condition = condition.Arguments[0] // A later condition repeats it.
		}
		if !left.IsUsedBy(condition) || !right.IsUsedBy(condition) {
			continue
		}
		operands := listDisjuncts(condition)
		for j := 0; j < len(operands) && len(operands) <= maxAlternativeCount; j++ {
			leftKeys, rightKeys, remaining := SplitEqualities(operands[j].Conjuncts(), left, right)
			if len(leftKeys) == 0 {
				break
			}
			alternatives = append(alternatives, Alternative{leftKeys, rightKeys, remaining})
		}
		if len(alternatives) == len(operands) {
			return alternatives
		}
		alternatives = nil
	}
	return nil
}

// listDisjuncts returns conditions of which one is true if condition is.
func listDisjuncts(condition *expr.Expr) (operands []*expr.Expr) {
	var values []*expr.Expr
	switch condition.Kind {
	case expr.KindOr:
		for _, operand := range condition.Arguments {
			operands = append(operands, listDisjuncts(operand)...)
		}
		return operands
	case expr.KindIn:
		values = condition.Arguments[1:]
	case expr.KindAny:
		if condition.Function == nil && condition.Comparison == expr.Equal && condition.Arguments[1].Kind == expr.KindCall {
			values = listElements(condition.Arguments[1])
		}
	}
	if len(values) == 0 || condition.Kind == expr.KindAny && slices.ContainsFunc(values, func(value *expr.Expr) bool { return value.Type.IsArray }) {
		return []*expr.Expr{condition}
	}
	for _, value := range values {
		operands = append(operands, expr.NewCompare(expr.Equal, condition.Arguments[0], value))
	}
	return operands
}

// EstimateAlternativeSelectivity returns the fraction of the pairs of rows that have equal keys in one of alternatives, or 1 without any.
func EstimateAlternativeSelectivity(left, right *Node, alternatives []Alternative) float64 {
	if len(alternatives) == 0 {
		return 1
	}
	sum := 0.0
	for _, alternative := range alternatives {
		sum += 1 / estimateKeyCount(left, right, alternative.LeftKeys, alternative.RightKeys)
	}
	return min(sum, 1)
}
