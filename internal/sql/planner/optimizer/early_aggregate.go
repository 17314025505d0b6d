package optimizer

import (
	"slices"

	"tessel/internal/expr"
	"tessel/internal/plan"
	"tessel/internal/sql/planner/logical"
	"tessel/internal/types"
)

const (
	// A table is joined after the aggregation if it has minLateRowCount rows, so that its labels fit no cache and no
	// small dictionary, and if the aggregation leaves at most one row of minEarlyReduction.
	minLateRowCount   = 10_000
	minEarlyReduction = 3
)

// aggregateEarly groups by the join key, instead of by the strings of a large table that only labels the groups:
//
//	SELECT c.name, c.email, sum(s.amount) FROM sales s JOIN customers c ON c.id = s.customer GROUP BY 1, 2
//
// sums sales by customer, joins customers with those sums, and then adds the sums that have equal labels.
func (l *lowering) aggregateEarly(node *logical.Node) *logical.Node {
	node = node.MapInputs(l.aggregateEarly)
	aggregate, isAggregate := node.Operator.(logical.Aggregate)
	if !isAggregate || node.IsVolatile || len(aggregate.GroupBy) == 0 {
		return node
	}
	graph := newJoinGraph(node.Inputs[0])
	if len(graph.relations) < 2 || len(graph.attachments) > 0 {
		return node
	}
	for i := range graph.relations {
		if rewritten := l.joinAfterAggregate(node, aggregate, graph, i); rewritten != nil {
			return rewritten
		}
	}
	return node
}

// joinAfterAggregate returns the Aggregate node with the relation of graph at index joined late, or nil.
func (l *lowering) joinAfterAggregate(node *logical.Node, aggregate logical.Aggregate, graph *joinGraph, index int) *logical.Node {
	labels := graph.relations[index]
	labelKeys, earlyKeys := partition(aggregate.GroupBy, labels.Outputs.IsUsedBy)
	lateConditions, earlyConditions := partition(graph.conditions, labels.Outputs.IsUsedBy)
	all := plan.Aggregate{Calls: aggregate.Calls}
	// The early aggregate also has the rows that the late join drops, for which it must not fail.
	isUnsuitable := func(e *expr.Expr) bool { return labels.Outputs.IsUsedBy(e) || mayFailOnNumbers(e) }
	if scan, _ := labels.SplitScan(); scan == nil || labels.RowCount < max(minLateRowCount, scan.RowCount/2) ||
		!slices.ContainsFunc(labelKeys, func(key *expr.Expr) bool { return key.Type.Category() == types.CategoryString }) ||
		slices.ContainsFunc(all.ListExpressions(), isUnsuitable) || slices.ContainsFunc(aggregate.Calls, mayOverflow) {
		return nil
	}
	others := slices.Delete(slices.Clone(graph.relations), index, index+1)
	facts := others[0]
	for _, other := range others[1:] {
		facts = logical.NewJoin(plan.InnerJoin, facts, other)
	}
	factKeys, _, remaining := logical.SplitEqualities(lateConditions, facts.Outputs, labels.Outputs)
	partial, final, canSplit := all.Split()
	if len(factKeys) != 1 || factKeys[0].Kind != expr.KindColumn || len(remaining) > 0 || !canSplit || len(partial.GroupBy) > 0 {
		return nil
	}
	if logical.FindColumn(earlyKeys, factKeys[0].Index) < 0 {
		earlyKeys = append(earlyKeys, factKeys[0])
	}
	states := l.newStateColumns(partial)
	facts = l.reorderJoins(pushFilters(facts, earlyConditions))
	early := logical.New(logical.Aggregate{GroupBy: earlyKeys, Calls: partial.Calls}, states, facts)
	if early.RowCount*minEarlyReduction > facts.RowCount {
		return nil
	}
	aggregate.Calls = bindMergeCalls(final, states)
	return logical.New(aggregate, node.Defined, logical.NewJoin(plan.InnerJoin, early, labels, lateConditions...))
}

// mayFailOnNumbers is canFail, except for the exact arithmetic of numeric values.
func mayFailOnNumbers(e *expr.Expr) bool {
	return e.Contains(func(node *expr.Expr) bool {
		if node.Function == nil {
			return node.Kind == expr.KindCast && !node.IsIntegerAsNumeric()
		}
		isByConstant := node.Function.Name == "/" && isNonzeroNumeric(node.Arguments[1])
		return !node.IsIntegerAsNumeric() && (node.Type != types.NumericType || !isByConstant && !slices.Contains([]string{"+", "-", "*"}, node.Function.Name))
	})
}

func isNonzeroNumeric(e *expr.Expr) bool {
	return e.Kind == expr.KindConstant && e.Type.Kind == types.KindNumeric && !e.Value.IsNull() && e.Value.Numeric().Sign() != 0
}

// mayOverflow reports whether call is anything but a count, an extreme, or an exact sum or average.
func mayOverflow(call plan.AggregateCall) bool {
	isExact := call.Type.Kind == types.KindNumeric || call.Type.IsInteger()
	return !slices.Contains([]plan.AggregateFunction{plan.Count, plan.Min, plan.Max}, call.Function) && (!isExact || call.Function != plan.Sum && call.Function != plan.Avg)
}

// newStateColumns returns a column for each call of partial.
func (l *lowering) newStateColumns(partial plan.Aggregate) []*expr.Expr {
	states := make([]*expr.Expr, len(partial.Calls))
	for i, call := range partial.Calls {
		states[i] = l.columns.NewColumn(call.Type)
	}
	return states
}

// bindMergeCalls returns the calls of final, the second result of Split, over the columns of the partial aggregate.
func bindMergeCalls(final plan.Aggregate, columns []*expr.Expr) []plan.AggregateCall {
	getColumn := func(position *expr.Expr) *expr.Expr { return columns[position.Index] }
	return logical.Aggregate{Calls: final.Calls}.MapExpressions(getColumn).(logical.Aggregate).Calls
}
