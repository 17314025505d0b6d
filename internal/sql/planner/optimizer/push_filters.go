package optimizer

import (
	"slices"

	"tessel/internal/expr"
	"tessel/internal/plan"
	"tessel/internal/sql/planner/logical"
	"tessel/internal/types"
)

// maxSubstitutedSize limits the nodes of a condition after columns are replaced by
// their definitions, which could otherwise double at every projection.
const maxSubstitutedSize = 500

// partition separates the conditions that satisfy selects from the others.
func partition(conditions []*expr.Expr, selects func(*expr.Expr) bool) (selected, others []*expr.Expr) {
	for _, condition := range conditions {
		if selects(condition) {
			selected = append(selected, condition)
		} else {
			others = append(others, condition)
		}
	}
	return selected, others
}

// splitByColumns separates the conditions that do not use excluded from the others.
func splitByColumns(conditions []*expr.Expr, excluded logical.ColumnSet) (independent, others []*expr.Expr) {
	return partition(conditions, func(condition *expr.Expr) bool { return logical.IsConstantOver(condition, excluded) })
}

// pushFilters returns node filtered by conditions, with all filters moved down.
// Conditions that were lower stay first, so they still guard the later ones.
func pushFilters(node *logical.Node, conditions []*expr.Expr) *logical.Node {
	conditions = slices.DeleteFunc(slices.Clone(conditions), func(condition *expr.Expr) bool { return isConstant(condition, types.NewBool(true)) })
	if slices.ContainsFunc(conditions, func(condition *expr.Expr) bool { return condition.Kind == expr.KindConstant }) {
		return logical.NewFilter(pushFilters(node, nil), expr.NewBool(false))
	}
	var pushed, kept []*expr.Expr
	switch operator := node.Operator.(type) {
	case logical.Filter:
		existing := operator.Condition.Conjuncts()
		// Each pass derives the same TRY from a condition above a set operation.
		conditions = slices.DeleteFunc(conditions, func(condition *expr.Expr) bool {
			return condition.Kind == expr.KindTry && slices.ContainsFunc(existing, condition.Equal)
		})
		return pushFilters(node.Inputs[0], append(existing, conditions...))
	case logical.Join:
		return pushIntoJoin(node, operator, conditions)
	case logical.SetOperation:
		if operator.Kind != logical.RecursiveUnion {
			return pushIntoSetOperation(node, operator, conditions)
		}
		kept = conditions
	case logical.Project:
		for _, condition := range conditions {
			if substituted := substitute(condition, node.Defined, operator.Values); substituted != nil {
				pushed = append(pushed, substituted.Conjuncts()...)
			} else {
				kept = append(kept, condition)
			}
		}
	case logical.Barrier:
		return pushThroughBarrier(node, operator, conditions)
	case logical.Sort:
		pushed, kept = splitByColumns(conditions, nil)
	case logical.Aggregate:
		if kept = conditions; len(operator.GroupBy) > 0 {
			pushed, kept = splitByKeys(conditions, node, operator.GroupBy)
		}
	case logical.Distinct:
		pushed, kept = splitByKeys(conditions, node, operator.Keys)
	case logical.Window:
		pushed, kept = splitByKeys(conditions, node, operator.PartitionBy)
	default:
		kept = conditions
	}
	return logical.NewFilter(node.MapInputs(func(input *logical.Node) *logical.Node { return pushFilters(input, pushed) }), kept...)
}

// pushThroughBarrier moves down only the conditions whose errors cannot depend on a row.
func pushThroughBarrier(node *logical.Node, barrier logical.Barrier, conditions []*expr.Expr) *logical.Node {
	fallible := collectFallibleColumns(node)
	pushed, kept := partition(conditions, func(condition *expr.Expr) bool {
		if fallible.IsUsedBy(condition) {
			return false
		}
		if !canFail(condition) {
			return true
		}
		constraint, matches := logical.MatchConstraint(condition, node.Outputs)
		if !matches || !logical.CollectColumns(constraint.Values...).IsEmpty() {
			return false
		}
		barrier.Operands = slices.Concat(barrier.Operands, constraint.Values)
		return true
	})
	return logical.NewFilter(logical.New(barrier, nil, pushFilters(node.Inputs[0], pushed)), kept...)
}

// collectFallibleColumns returns the columns of the subtree node that pushFilters may replace by an expression that can fail.
func collectFallibleColumns(node *logical.Node) (fallible logical.ColumnSet) {
	for _, input := range node.Inputs {
		fallible = fallible.Union(collectFallibleColumns(input))
	}
	var definitions [][]*expr.Expr
	switch operator := node.Operator.(type) {
	case logical.Project:
		definitions = append(definitions, operator.Values)
	case logical.SetOperation:
		definitions = operator.InputColumns
	}
	for _, values := range definitions {
		for i, value := range values {
			if canFail(value) || fallible.IsUsedBy(value) {
				fallible = fallible.Union(logical.CollectColumns(node.Defined[i]))
			}
		}
	}
	return fallible
}

// splitByKeys separates the conditions that keep or remove whole groups of keys from the others.
func splitByKeys(conditions []*expr.Expr, node *logical.Node, keys []*expr.Expr) (onKeys, others []*expr.Expr) {
	keyColumns, _ := partition(keys, func(key *expr.Expr) bool { return key.Kind == expr.KindColumn })
	return splitByColumns(conditions, node.Outputs.Subtract(logical.CollectColumns(keyColumns...)))
}

// substitute returns condition with columns replaced by values, or nil if that
// would evaluate a volatile function again or grow too large.
func substitute(condition *expr.Expr, columns, values []*expr.Expr) *expr.Expr {
	substituted := logical.Substitute(condition, columns, values)
	if substituted.IsVolatile() || logical.CountNodes(substituted) > max(maxSubstitutedSize, logical.CountNodes(condition)) {
		return nil
	}
	return foldConstants(substituted)
}

func pushIntoSetOperation(node *logical.Node, operator logical.SetOperation, conditions []*expr.Expr) *logical.Node {
	var pushed, kept []*expr.Expr
	for _, condition := range conditions {
		switch removesRows := operator.Kind != logical.Union; {
		case removesRows && mayDistinguishEqualValues(condition),
			slices.ContainsFunc(operator.InputColumns, func(values []*expr.Expr) bool { return substitute(condition, node.Defined, values) == nil }):
			kept = append(kept, condition)
		case removesRows && condition.Kind != expr.KindTry && logical.NeedsGuard(condition, node.Outputs):
			// It must not fail for a row that the operation removes.
			pushed, kept = append(pushed, expr.NewTry(condition)), append(kept, condition)
		default:
			pushed = append(pushed, condition)
		}
	}
	inputs := make([]*logical.Node, len(node.Inputs))
	for i, input := range node.Inputs {
		substituted := logical.Rewriter(func(condition *expr.Expr) *expr.Expr {
			return substitute(condition, node.Defined, operator.InputColumns[i])
		}).ApplyAll(pushed)
		inputs[i] = pushFilters(input, expr.NewAnd(substituted...).Conjuncts())
	}
	return logical.NewFilter(node.WithInputs(inputs...), kept...)
}

// mayDistinguishEqualValues reports whether condition may differ for values of a column that are equal, such as 1.0 and 1.00.
func mayDistinguishEqualValues(condition *expr.Expr) bool {
	return condition.Contains(func(call *expr.Expr) bool {
		return (call.Function != nil || call.Kind == expr.KindCast && expr.SkipPaddingCast(call) == call) && call.Contains(func(operand *expr.Expr) bool {
			return operand.Kind == expr.KindColumn && !operand.Type.IsCanonical()
		})
	})
}

// rejectsNulls reports whether some condition is not true if all of columns are NULL.
func rejectsNulls(conditions []*expr.Expr, columns logical.ColumnSet) bool {
	return slices.ContainsFunc(conditions, func(condition *expr.Expr) bool {
		switch {
		case condition.Kind == expr.KindTry: // A later condition repeats its operand.
			return rejectsNulls(condition.Arguments, columns)
		case condition.Kind == expr.KindOr:
			return !slices.ContainsFunc(condition.Arguments, func(operand *expr.Expr) bool { return !rejectsNulls(operand.Conjuncts(), columns) })
		case condition.Kind == expr.KindNot && condition.Arguments[0].Kind == expr.KindIsNull:
			return condition.Arguments[0].Arguments[0].PropagatesNull(columns.Contains)
		default:
			return condition.PropagatesNull(columns.Contains)
		}
	})
}

func pushIntoJoin(node *logical.Node, join logical.Join, conditions []*expr.Expr) *logical.Node {
	left, right := node.Inputs[0], node.Inputs[1]
	if join.Kind == plan.FullJoin && rejectsNulls(conditions, right.Outputs) {
		join.Kind, left, right = plan.LeftJoin, right, left
	} else if join.Kind == plan.FullJoin && rejectsNulls(conditions, left.Outputs) {
		join.Kind = plan.LeftJoin
	}
	if join.Kind == plan.LeftJoin && rejectsNulls(conditions, right.Outputs) {
		join.Kind = plan.InnerJoin
	}
	if join.Kind == plan.FullJoin {
		return logical.NewFilter(node.WithInputs(pushFilters(left, nil), pushFilters(right, nil)), conditions...)
	}

	// A condition of the join itself only selects matches, whereas one above it removes rows.
	matching := join.Condition.Conjuncts()
	var toLeft, toRight []*expr.Expr
	filtersLeft := join.Kind == plan.InnerJoin || join.Kind == plan.SemiJoin
	if join.Kind == plan.InnerJoin {
		stable, volatile := splitByColumns(conditions, nil)
		matching, conditions = append(matching, stable...), volatile
	}
	if filtersLeft {
		toLeft, matching = splitByColumns(matching, right.Outputs)
	}
	toRight, matching = splitByColumns(matching, left.Outputs)
	aboveLeft, conditions := splitByColumns(conditions, node.Outputs.Subtract(left.Outputs))
	toLeft = append(toLeft, aboveLeft...)

	joined := left.Outputs.Union(right.Outputs)
	leftKeys, rightKeys, _ := logical.SplitEqualities(matching, left.Outputs, right.Outputs)
	if filtersLeft {
		toLeft = append(toLeft, transferConstraints(append(listConditions(right), toRight...), joined, rightKeys, leftKeys, append(listConditions(left), toLeft...))...)
	}
	left = pushFilters(left, toLeft)
	toRight = append(toRight, transferConstraints(listConditions(left), joined, leftKeys, rightKeys, append(listConditions(right), toRight...))...)
	join.Condition = expr.NewAnd(matching...)
	return logical.NewFilter(logical.New(join, node.Defined, left, pushFilters(right, toRight)), conditions...)
}

// listConditions returns conditions that hold for every row of node. They use
// only its outputs and outer columns.
func listConditions(node *logical.Node) []*expr.Expr {
	var conditions []*expr.Expr
	switch operator := node.Operator.(type) {
	case logical.Filter:
		conditions = append(listConditions(node.Inputs[0]), operator.Condition.Conjuncts()...)
	case logical.Join:
		if operator.Kind != plan.FullJoin {
			conditions = listConditions(node.Inputs[0])
		}
		if operator.Kind == plan.InnerJoin {
			conditions = append(conditions, listConditions(node.Inputs[1])...)
		}
	case logical.Aggregate:
		if len(operator.GroupBy) > 0 {
			conditions, _ = splitByColumns(listConditions(node.Inputs[0]), node.Inputs[0].Outputs.Subtract(node.Outputs))
		}
	case logical.Project, logical.Sort, logical.Limit, logical.Distinct, logical.Window:
		conditions = listConditions(node.Inputs[0])
	}
	return conditions
}

// transferConstraints returns, for each of conditions that constrains a column of
// sourceKeys, the same constraint on the equal column of targetKeys, unless it is in existing.
func transferConstraints(conditions []*expr.Expr, joined logical.ColumnSet, sourceKeys, targetKeys, existing []*expr.Expr) []*expr.Expr {
	knownCount := len(existing)
	for _, condition := range conditions {
		constraint, matches := logical.MatchConstraint(condition, joined)
		for i, key := range sourceKeys {
			if matches && key.Equal(constraint.Column) && targetKeys[i].Kind == expr.KindColumn {
				if transferred := logical.Substitute(condition, sourceKeys[i:i+1], targetKeys[i:i+1]); !slices.ContainsFunc(existing, transferred.Equal) {
					existing = append(existing, transferred)
				}
			}
		}
	}
	return existing[knownCount:]
}
