package optimizer

import (
	"reflect"
	"slices"

	"tessel/internal/plan"
	"tessel/internal/sql/planner/logical"
	"tessel/internal/types"
)

// shareGroupingSets finds the branches of a union that aggregate one input, as those of ROLLUP do unless a filter
// has made them differ. It groups that input once by all their keys, and computes each branch from the stored groups.
func (l *lowering) shareGroupingSets(node *logical.Node) *logical.Node {
	node = node.MapInputs(l.shareGroupingSets)
	if operator, isSetOperation := node.Operator.(logical.SetOperation); !isSetOperation || operator.Kind != logical.Union {
		return node
	}
	for first := range node.Inputs {
		end := first
		for end < len(node.Inputs) && isSameAggregation(node.Inputs[first], node.Inputs[end]) {
			end++
		}
		if end-first < 2 {
			continue
		}
		if branches, stored, groups := l.splitGroupingSets(node.Inputs[first:end]); groups != nil {
			return logical.New(stored, nil, node.WithInputs(slices.Concat(node.Inputs[:first], branches, node.Inputs[end:])...), groups)
		}
	}
	return node
}

// isSameAggregation reports whether a and b are Aggregates that differ at most in their keys.
func isSameAggregation(a, b *logical.Node) bool {
	first, isFirstAggregate := a.Operator.(logical.Aggregate)
	second, isSecondAggregate := b.Operator.(logical.Aggregate)
	return isFirstAggregate && isSecondAggregate && reflect.DeepEqual(first.Calls, second.Calls) && reflect.DeepEqual(a.Inputs[0], b.Inputs[0])
}

// splitGroupingSets returns replacements of branches, which read the rows of groups as stored describes. groups is nil if that does not pay.
func (l *lowering) splitGroupingSets(branches []*logical.Node) (replaced []*logical.Node, stored logical.Materialize, groups *logical.Node) {
	input, all := branches[0].Inputs[0], plan.Aggregate{Calls: branches[0].Operator.(logical.Aggregate).Calls}
	for _, branch := range branches {
		for _, key := range branch.Operator.(logical.Aggregate).GroupBy {
			if logical.FindColumn(all.GroupBy, key.Index) < 0 {
				all.GroupBy = append(all.GroupBy, key)
			}
		}
	}
	partial, final, canSplit := all.Split()
	if !canSplit || len(all.GroupBy) == 0 || slices.ContainsFunc(all.Calls, func(call plan.AggregateCall) bool { return call.IsDistinct }) {
		return nil, stored, nil
	}
	states := l.newStateColumns(partial)
	input = l.reorderJoins(input)
	groups = logical.New(logical.Aggregate{GroupBy: all.GroupBy, Calls: partial.Calls}, states, input)
	if groups.RowCount*transferCost > estimateCost(input) {
		return nil, stored, nil
	}
	stored = logical.Materialize{ID: l.columns.NewColumn(types.Void), Values: slices.Concat(all.GroupBy, states)}
	table := logical.New(logical.WorkTable{ID: stored.ID, RowCount: groups.RowCount}, stored.Values)
	calls := bindMergeCalls(final, stored.Values)
	for _, branch := range branches {
		replaced = append(replaced, logical.New(logical.Aggregate{GroupBy: branch.Operator.(logical.Aggregate).GroupBy, Calls: calls}, branch.Defined, table))
	}
	return replaced, stored, groups
}
