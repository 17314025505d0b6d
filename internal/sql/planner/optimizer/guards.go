package optimizer

import (
	"slices"

	"tessel/internal/expr"
	"tessel/internal/sql/planner/logical"
	"tessel/internal/types"
)

// attachGuards rewrites the conditions of the subtree node so that a conjunct that can fail stays
// behind the conjuncts before it, although later passes move each conjunct on its own.
func attachGuards(node *logical.Node) *logical.Node {
	node = node.MapInputs(attachGuards)
	switch node.Operator.(type) {
	case logical.Filter, logical.Join:
		return logical.New(node.Operator.MapExpressions(func(condition *expr.Expr) *expr.Expr {
			if condition.Kind != expr.KindAnd || !canFail(condition) {
				return condition
			}
			return expr.NewAnd(guardConjuncts(node, guardOperands(node, condition.Conjuncts()))...)
		}), node.Defined, node.Inputs...)
	default:
		return node
	}
}

// guardOperands protects the row-independent operands of comparisons, which may become key bounds or join keys:
// $1 <> 0 AND k = 1 / $1 becomes $1 <> 0 AND k = CASE WHEN $1 <> 0 THEN 1 / $1 END.
func guardOperands(node *logical.Node, conjuncts []*expr.Expr) []*expr.Expr {
	rowColumns := node.Used.Subtract(node.Outer)
	var guard *expr.Expr
	for i, conjunct := range conjuncts {
		if logical.IsConstantOver(conjunct, rowColumns) {
			if guard = expr.NewAnd(guard, conjunct); logical.CountNodes(guard) > maxSubstitutedSize {
				break
			}
		} else if guard != nil && slices.Contains([]expr.Kind{expr.KindCompare, expr.KindIn, expr.KindAny, expr.KindOr}, conjunct.Kind) {
			conjuncts[i] = conjunct.Rewrite(func(operand *expr.Expr) *expr.Expr {
				if logical.IsConstantOver(operand, rowColumns) && canFail(operand) && guard.IsSerializable() {
					return expr.NewGuarded(guard, operand)
				}
				return nil
			})
		}
	}
	return conjuncts
}

// guardConjuncts combines each conjunct that needs a guard from another table or from the gateway with its
// guards, and leaves a copy that cannot fail to filter early: g AND c becomes g AND TRY(c) AND coalesce(g AND c, NULL).
// Join equalities take no part, so that they remain keys.
func guardConjuncts(node *logical.Node, conjuncts []*expr.Expr) (independent []*expr.Expr) {
	var ordered []*expr.Expr
	var used logical.ColumnSet
	combinedCount, isSerializable := 0, true
	for _, conjunct := range conjuncts {
		if !conjunct.IsVolatile() && !isJoinEquality(node, conjunct) {
			ordered, used = append(ordered, conjunct), used.Union(logical.CollectColumns(conjunct))
			isSerializable = isSerializable && conjunct.IsSerializable()
			if len(ordered) > 1 && logical.NeedsGuard(conjunct, node.Used.Subtract(node.Outer)) && (!isSerializable || !isFromOneScan(node, used)) {
				combinedCount, conjunct = len(ordered), expr.NewTry(conjunct)
			}
		}
		independent = append(independent, conjunct)
	}
	if combinedCount == 0 {
		return independent
	}
	arguments := []*expr.Expr{expr.NewAnd(ordered[:combinedCount]...), expr.NewConstant(types.Null, types.Bool)}
	return append(independent, &expr.Expr{Kind: expr.KindCoalesce, Type: types.Bool, Arguments: arguments})
}

// guardLeftKeys keeps keys from failing for a row that the other conditions of their join exclude by itself.
// An outer, anti or mark join cannot remove such a row beforehand.
func guardLeftKeys(keys, conditions []*expr.Expr, rightColumns logical.ColumnSet) []*expr.Expr {
	guards, _ := splitByColumns(conditions, rightColumns)
	if len(guards) == 0 {
		return keys
	}
	return newGuardRewriter(expr.NewTry(expr.NewAnd(guards...))).ApplyAll(keys)
}

func isJoinEquality(node *logical.Node, condition *expr.Expr) bool {
	return condition.Kind == expr.KindCompare && condition.Comparison == expr.Equal &&
		!slices.ContainsFunc(condition.Arguments, (*expr.Expr).IsRowIndependent) && !isFromOneScan(node, logical.CollectColumns(condition))
}

// isFromOneScan reports whether one Scan in the subtree node defines all of columns.
func isFromOneScan(node *logical.Node, columns logical.ColumnSet) bool {
	_, isScan := node.Operator.(logical.Scan)
	return columns.Subtract(node.Outputs).IsEmpty() && isScan ||
		slices.ContainsFunc(node.Inputs, func(input *logical.Node) bool {
			return input.Outputs.Intersects(columns) && isFromOneScan(input, columns)
		})
}
