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
}

// decorrelate rewrites joins so that their right input does not refer to their left input.
func (d decorrelator) decorrelate(node *logical.Node) *logical.Node {
	node = node.MapInputs(d.decorrelate)
	join, isJoin := node.Operator.(logical.Join)
	if !isJoin {
		return node
	}
	left, right := node.Inputs[0], node.Inputs[1]
	if join.Kind == plan.SingleJoin && right.HasAtMostOneRow {
		join.Kind = plan.LeftJoin
		node = logical.New(join, nil, left, right)
	}
	if !node.IsCorrelatedJoin() || right.IsVolatile {
		return node
	}

	var rewritten *logical.Node
	if join.Kind == plan.InnerJoin || (join.Kind == plan.LeftJoin && join.Condition == nil) {
		if rewritten = d.joinSingleRow(left, right); rewritten != nil {
			rewritten = logical.NewFilter(rewritten, join.Condition)
		}
	}
	if rewritten == nil {
		rewritten = pullIntoJoin(node, join)
	}
	if rewritten != nil && (!containsAggregate(right) || rewritten.EstimateReadCount() <= estimateApplyCost(left, right)) {
		return rewritten
	}
	// The right input runs once per row, so the join condition can bound its scans.
	conditions, volatile := splitByColumns(join.Condition.Conjuncts(), nil)
	join.Condition = expr.NewAnd(volatile...)
	return logical.New(join, node.Defined, left, logical.NewFilter(right, conditions...))
}

func estimateApplyCost(left, right *logical.Node) float64 {
	return left.EstimateReadCount() + left.RowCount*(roundTripCost+right.EstimateReadCount())
}

// containsAggregate reports whether node aggregates, which rules out a lookup join into it.
func containsAggregate(node *logical.Node) bool {
	_, isAggregate := node.Operator.(logical.Aggregate)
	return isAggregate || slices.ContainsFunc(node.Inputs, containsAggregate)
}

// pullIntoJoin moves the correlated conditions of the right input into the join, or returns nil.
func pullIntoJoin(node *logical.Node, join logical.Join) *logical.Node {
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
	join.Condition = expr.NewAnd(append(conditions, join.Condition)...)
	return logical.New(join, node.Defined, left, right)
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

// joinSingleRow returns left extended by the columns of right, if right always has
// exactly one row: projections of one row of values, or of an aggregate without
// GROUP BY. Otherwise it returns nil.
func (d decorrelator) joinSingleRow(left, right *logical.Node) *logical.Node {
	switch operator := right.Operator.(type) {
	case logical.Project:
		if joined := d.joinSingleRow(left, right.Inputs[0]); joined != nil {
			return right.WithInputs(joined)
		}
	case logical.Values:
		if len(operator.Rows) == 1 {
			return logical.NewProject(left, right.Defined, operator.Rows[0])
		}
	case logical.Aggregate:
		if len(operator.GroupBy) == 0 {
			return d.joinScalarAggregate(left, right, operator)
		}
	}
	return nil
}

// joinScalarAggregate aggregates once for all rows of left. A row without a group
// gets the aggregates of no rows: 0 for count, and NULL for the others.
func (d decorrelator) joinScalarAggregate(left, right *logical.Node, aggregate logical.Aggregate) *logical.Node {
	input, conditions := pullConditions(right.Inputs[0], left.Outputs)
	if input == nil {
		return nil
	}
	results := d.columns.NewColumns(right.Defined)
	grouped := groupByCorrelation(right, results, input, conditions, left.Outputs)
	if grouped == nil {
		return nil
	}
	values := slices.Clone(results)
	for i, call := range aggregate.Calls {
		if call.Function == plan.Count {
			values[i] = &expr.Expr{Kind: expr.KindCoalesce, Type: call.Type, Arguments: []*expr.Expr{results[i], newBigint(0)}}
		}
	}
	return logical.NewProject(logical.NewJoin(plan.LeftJoin, left, grouped, conditions...), right.Defined, values)
}

func newBigint(value int64) *expr.Expr { return expr.NewConstant(types.NewInt(value), types.Int8) }

func limitToOneRow(node *logical.Node) *logical.Node {
	if node.HasAtMostOneRow {
		return node
	}
	return logical.New(logical.Limit{Count: newBigint(1)}, nil, node)
}
