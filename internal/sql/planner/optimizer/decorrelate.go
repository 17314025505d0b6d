package optimizer

import (
	"slices"

	"tessel/internal/expr"
	"tessel/internal/plan"
	"tessel/internal/sql/planner/logical"
	"tessel/internal/types"
)

type decorrelator struct {
	columns *logical.ColumnAllocator
	// guard is the Guard of the join that is being rewritten.
	guard *expr.Expr
	// joinsFirst is set if the aggregate of that join's subquery may take only rows that have a match.
	joinsFirst bool
	// isFallback rules out the rewrites that may fail for unneeded rows. Otherwise they set needsFallback, unless it is nil.
	isFallback    bool
	needsFallback *bool
}

// decorrelate rewrites joins so that their right input does not refer to their left input.
func (d decorrelator) decorrelate(node *logical.Node) *logical.Node {
	return d.decorrelateJoin(node.MapInputs(d.decorrelate))
}

// decorrelateJoin is decorrelate for node alone.
func (d decorrelator) decorrelateJoin(node *logical.Node) *logical.Node {
	join, isJoin := node.Operator.(logical.Join)
	if !isJoin {
		return node
	}
	left, right := node.Inputs[0], node.Inputs[1]
	if join.Kind == plan.SingleJoin && right.HasAtMostOneRow {
		join.Kind = plan.LeftJoin
		node = logical.New(join, nil, left, right)
	}
	isFallible := (d.isFallback || d.needsFallback != nil) && mayFailForUnneededRows(node, join)
	if !node.IsCorrelatedJoin() {
		if isFallible && d.isFallback {
			return d.runIfAnyRowIsGuarded(guardPlainJoin(node, join), join.Guard)
		} else if isFallible {
			*d.needsFallback = true
		}
		return guardPlainJoin(node, join)
	}
	if right.IsVolatile {
		return node
	}

	if join.Guard != nil {
		// As a condition, the guard would run for each pair of rows, and could move the scan of right to the gateway.
		column := d.columns.NewColumn(types.Bool)
		left, join.Guard = logical.NewProject(left, []*expr.Expr{column}, []*expr.Expr{join.Guard}), column
		node = node.WithInputs(left, right)
	}
	perRow := pushIntoSubquery(node, join)
	d.guard, d.joinsFirst = join.Guard, isFallible && d.isFallback
	if d.joinsFirst && !mayFailOnlyInAggregate(right) {
		return perRow
	}
	var extended *logical.Node
	if join.Kind == plan.InnerJoin || (join.Kind == plan.LeftJoin && join.Condition == nil) {
		if extended = d.extendRows(join.Kind, left, right); extended != nil {
			extended = logical.NewFilter(extended, join.Condition)
		}
	}
	pulled := d.pullIntoJoin(node, join)
	if extended == nil && pulled == nil {
		extended = d.unnestJoins(perRow)
	}
	result := chooseCheapest(extended, pulled, perRow)
	if isFallible && !d.isFallback && result != perRow {
		*d.needsFallback = true
	}
	return result
}

// pushIntoSubquery keeps the right input correlated. It runs once per row, so the
// join condition can bound its scans.
func pushIntoSubquery(node *logical.Node, join logical.Join) *logical.Node {
	conditions, volatile := splitByColumns(join.Condition.Conjuncts(), nil)
	join.Condition = expr.NewAnd(volatile...)
	return logical.New(join, node.Defined, node.Inputs[0], pushFilters(node.Inputs[1], conditions))
}

// pullIntoJoin moves the correlated conditions of the right input into the join, or returns nil.
func (d decorrelator) pullIntoJoin(node *logical.Node, join logical.Join) *logical.Node {
	left, right := node.Inputs[0], node.Inputs[1]
	// The projections of a subquery whose columns do not leave the join can be inlined.
	for !join.Kind.HasRightColumns() {
		project, isProject := right.Operator.(logical.Project)
		if !isProject {
			break
		}
		inlined := join.MapExpressions(func(e *expr.Expr) *expr.Expr { return logical.Substitute(e, right.Defined, project.Values) }).(logical.Join)
		if logical.CountNodes(inlined.Condition)+logical.CountNodes(inlined.Test) > maxSubstitutedSize {
			break
		}
		join, right = inlined, right.Inputs[0]
	}
	right, conditions := pullConditions(right, left.Outputs)
	if right == nil {
		return nil
	}
	conditions = d.guardKeys(left, append(conditions, join.Condition.Conjuncts()...))
	// A mark join without other conditions does not list the matches of a key, so it gets none.
	if _, _, others := logical.SplitEqualities(conditions, left.Outputs, right.Outputs); len(others) > 0 || join.Kind == plan.SingleJoin {
		conditions = slices.Insert(conditions, 0, d.guard)
	}
	// Without conditions, the operands of the Test may become keys, so the right one cannot read the guard.
	isGuarded := func(part *expr.Expr) bool { return len(conditions) > 0 || left.Outputs.IsUsedBy(part) }
	join.Condition, join.Test, join.Guard = expr.NewAnd(conditions...), guardParts(d.guard, join.Test, isGuarded), nil
	return logical.New(join, node.Defined, left, right)
}

// guardMatches returns the conjunction of conditions, as a join condition that only the guarded rows of left evaluate.
func (d decorrelator) guardMatches(left *logical.Node, conditions []*expr.Expr) *expr.Expr {
	return expr.NewAnd(d.guard, expr.NewAnd(d.guardKeys(left, conditions)...))
}

// guardKeys guards the operands of equalities that use left, because a join computes its keys for all rows.
func (d decorrelator) guardKeys(left *logical.Node, conditions []*expr.Expr) []*expr.Expr {
	return logical.Rewriter(func(condition *expr.Expr) *expr.Expr {
		if condition.Kind != expr.KindCompare || condition.Comparison != expr.Equal {
			return condition
		}
		return guardParts(d.guard, condition, left.Outputs.IsUsedBy)
	}).ApplyAll(conditions)
}

// pullConditions returns a node that does not refer to outer, and the conditions
// that filter it to the rows of node. The result is nil if there is none.
func pullConditions(node *logical.Node, outer logical.ColumnSet) (*logical.Node, []*expr.Expr) {
	if !node.Outer.Intersects(outer) {
		return node, nil
	}
	if len(node.Inputs) == 0 {
		return nil, nil
	}
	input, conditions := pullConditions(node.Inputs[0], outer)
	if input == nil {
		return nil, nil
	}
	switch operator := node.Operator.(type) {
	case logical.Filter:
		local, correlated := splitByColumns(operator.Condition.Conjuncts(), outer)
		return logical.NewFilter(input, local...), append(conditions, correlated...)
	case logical.Join:
		if operator.Kind == plan.InnerJoin {
			right, rightConditions := pullConditions(node.Inputs[1], outer)
			if right == nil {
				return nil, nil
			}
			local, correlated := splitByColumns(operator.Condition.Conjuncts(), outer)
			return logical.NewJoin(plan.InnerJoin, input, right, local...), slices.Concat(conditions, rightConditions, correlated)
		}
		// A single join could fail on rows that the conditions would have removed.
		if operator.Kind != plan.FullJoin && operator.Kind != plan.SingleJoin && !node.Used.Union(node.Inputs[1].Outer).Intersects(outer) {
			return node.WithInputs(input, node.Inputs[1]), conditions
		}
	case logical.Project, logical.Sort:
		if !node.Used.Intersects(outer) {
			return node.WithInputs(input), conditions
		}
	case logical.Aggregate:
		if len(operator.GroupBy) > 0 {
			return groupByCorrelation(node, node.Defined, input, conditions, outer), conditions
		}
	}
	return nil, nil
}

// groupByCorrelation returns the Aggregate node over input, also grouped by the
// columns that conditions equate with outer values. It returns nil if there are other conditions.
func groupByCorrelation(node *logical.Node, defined []*expr.Expr, input *logical.Node, conditions []*expr.Expr, outer logical.ColumnSet) *logical.Node {
	keys, _, remaining := logical.SplitEqualities(conditions, input.Outputs, outer)
	isComputed := func(key *expr.Expr) bool { return key.Kind != expr.KindColumn }
	if len(remaining) > 0 || node.Used.Intersects(outer) || slices.ContainsFunc(keys, isComputed) {
		return nil
	}
	aggregate := node.Operator.(logical.Aggregate)
	aggregate.GroupBy = slices.Concat(aggregate.GroupBy, keys)
	return logical.New(aggregate, defined, input)
}

func limitToOneRow(node *logical.Node) *logical.Node {
	if node.HasAtMostOneRow {
		return node
	}
	return logical.New(logical.Limit{Count: expr.NewBigint(1)}, nil, node)
}
