package optimizer

import (
	"cmp"
	"slices"

	"tessel/internal/expr"
	"tessel/internal/plan"
	"tessel/internal/sql/planner/logical"
)

// findGuard returns a condition over the available columns that is true if one of users reads results, or nil.
func findGuard(users []*logical.Node, results, available logical.ColumnSet) *expr.Expr {
	var guards []*expr.Expr
	for _, user := range users {
		if user.Used.Intersects(results) {
			guards = append(guards, listUseConditions(listGuardedExpressions(user), results, user.Used.Subtract(available))...)
		}
		if user.IsCorrelatedJoin() && user.Inputs[1].Outer.Intersects(results) {
			right := user.Inputs[1]
			if _, isFunction := right.Operator.(logical.TableFunction); !isFunction {
				return nil
			}
			guards = append(guards, listUseConditions(right.ListExpressions(), results, right.Used.Subtract(available))...)
		}
	}
	if guard := combineUseConditions(guards); guard != nil && logical.CountNodes(guard) <= maxSubstitutedSize {
		return expr.NewTry(guard)
	}
	return nil
}

// listGuardedExpressions returns the expressions of node, each within a CASE if node evaluates it only for some rows.
func listGuardedExpressions(node *logical.Node) []*expr.Expr {
	switch operator := node.Operator.(type) {
	case logical.Filter:
		return operator.Condition.Conjuncts() // pushFilters moves the others below the subquery of one.
	case logical.Join:
		if operator.Test != nil {
			return []*expr.Expr{operator.Condition, operator.Guard, expr.NewGuarded(operator.Guard, operator.Test)}
		}
	case logical.Aggregate:
		expressions := slices.Clone(operator.GroupBy)
		for _, call := range operator.Calls {
			expressions = append(expressions, call.Filter)
			for _, argument := range slices.Concat(call.Arguments, plan.ListSortExpressions(call.OrderBy)) {
				expressions = append(expressions, expr.NewGuarded(call.Filter, argument))
			}
		}
		return expressions
	}
	return node.ListExpressions()
}

// listUseConditions returns the getUseCondition of each of expressions that uses results.
func listUseConditions(expressions []*expr.Expr, results, unavailable logical.ColumnSet) (conditions []*expr.Expr) {
	for _, e := range expressions {
		if results.IsUsedBy(e) {
			conditions = append(conditions, getUseCondition(e, results, unavailable))
		}
	}
	return conditions
}

func combineUseConditions(conditions []*expr.Expr) *expr.Expr {
	if len(conditions) == 0 || slices.Contains(conditions, nil) {
		return nil
	}
	return expr.NewOr(conditions...)
}

// getUseCondition returns a condition without unavailable that is true if evaluating e reads results. nil stands for true.
func getUseCondition(e *expr.Expr, results, unavailable logical.ColumnSet) *expr.Expr {
	getCondition := func(operands []*expr.Expr) *expr.Expr {
		conditions := listUseConditions(operands, results, unavailable)
		return cmp.Or(combineUseConditions(conditions), expr.NewBool(len(conditions) > 0))
	}
	var branches []*expr.Expr
	rest := e.Arguments
	for ; e.IsConditional() && len(rest) > 1 && logical.IsConstantOver(rest[0], unavailable); rest = rest[1:] {
		switch e.Kind {
		case expr.KindCase:
			branches, rest = append(branches, rest[0], getCondition(rest[1:2])), rest[1:]
		case expr.KindCoalesce:
			branches = append(branches, expr.NewNot(expr.NewIsNull(rest[0])), expr.NewBool(false))
		case expr.KindAnd:
			branches = append(branches, expr.NewNot(rest[0]), expr.NewBool(false))
		default:
			branches = append(branches, rest[0], expr.NewBool(false))
		}
	}
	if len(branches) == 0 {
		return combineUseConditions(listUseConditions(rest, results, unavailable))
	}
	return newCase(append(branches, getCondition(rest))...)
}

// newCase takes pairs of a condition and a result, and then the result of ELSE.
func newCase(arguments ...*expr.Expr) *expr.Expr {
	return &expr.Expr{Kind: expr.KindCase, Type: arguments[1].Type, Arguments: arguments}
}
