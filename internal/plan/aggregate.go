package plan

import (
	"slices"

	"tessel/internal/expr"
	"tessel/internal/types"
)

// AggregateCall is one aggregate of a query. Create it with ResolveAggregate.
type AggregateCall struct {
	Function AggregateFunction `cbor:"1,keyasint"`
	// Type is the result type.
	Type      types.Type   `cbor:"2,keyasint"`
	Arguments []*expr.Expr `cbor:"3,keyasint,omitempty"`
	// Filter is nil or the predicate of a FILTER clause.
	Filter     *expr.Expr `cbor:"4,keyasint,omitempty"`
	IsDistinct bool       `cbor:"5,keyasint,omitempty"`
	// OrderBy is the call's ORDER BY or WITHIN GROUP clause.
	OrderBy []SortKey `cbor:"6,keyasint,omitempty"`
}

// Aggregate groups rows. The output is the GroupBy values followed by the results
// of Calls, in no particular order. Without GroupBy, there is exactly one row.
type Aggregate struct {
	GroupBy []*expr.Expr    `cbor:"1,keyasint,omitempty"`
	Calls   []AggregateCall `cbor:"2,keyasint,omitempty"`
	// IsPartial allows several output rows per group, which a later aggregate merges.
	IsPartial bool `cbor:"3,keyasint,omitempty"`
	// HasFewGroups is the estimate that the groups are too few to spread the work of DISTINCT calls.
	HasFewGroups bool `cbor:"-"`
}

// ListTypes returns the output types.
func (a *Aggregate) ListTypes() []types.Type {
	outputTypes := ListTypes(a.GroupBy)
	for _, call := range a.Calls {
		outputTypes = append(outputTypes, call.Type)
	}
	return outputTypes
}

// NewAggregate aggregates all rows of input in one step.
func NewAggregate(input *Node, aggregate Aggregate) *Node {
	return &Node{Kind: KindAggregate, Types: aggregate.ListTypes(), Inputs: []*Node{input}, Aggregate: &aggregate}
}

// NewDistributedAggregate equals NewAggregate(NewGather(fragment), aggregate), but
// aggregates partially on the stores if it can.
func NewDistributedAggregate(fragment *Node, aggregate Aggregate) *Node {
	return splitAggregate(fragment, aggregate, NewGather)
}

// splitAggregate aggregates the output of fragment. collect is NewGather or NewStage.
func splitAggregate(fragment *Node, aggregate Aggregate, collect func(*Node) *Node) *Node {
	partial, final, canSplit := aggregate.Split()
	if !canSplit || !NewAggregate(fragment, partial).IsSerializable() {
		return NewAggregate(collect(fragment), aggregate)
	}
	partialResults := collect(NewAggregate(fragment, partial))
	if len(aggregate.GroupBy) > 0 && !aggregate.HasFewGroups || !final.hasOneDistinctArgument(len(partial.GroupBy)) {
		return NewAggregate(partialResults, final)
	}
	// A group is serial work and must fit in memory, so the duplicates are removed by a grouping of their own.
	_, deduplicate, _ := partial.Split()
	deduplicate.IsPartial = false
	for i := range final.Calls {
		final.Calls[i].IsDistinct = false
	}
	return NewAggregate(NewAggregate(partialResults, deduplicate), final)
}

// hasOneDistinctArgument reports whether the partial aggregate has one key more than the final
// aggregate a, and the DISTINCT calls of a take only that key, in any order.
func (a *Aggregate) hasOneDistinctArgument(partialKeyCount int) bool {
	return partialKeyCount == len(a.GroupBy)+1 && !slices.ContainsFunc(a.Calls, func(call AggregateCall) bool {
		return call.IsDistinct && (len(call.Arguments) != 1 || call.Arguments[0].Index != len(a.GroupBy) || call.Function == ArrayAgg)
	})
}

// ListInputs returns the arguments of c followed by its sort keys.
func (c *AggregateCall) ListInputs() []*expr.Expr {
	return slices.Concat(c.Arguments, ListSortExpressions(c.OrderBy))
}

// ListExpressions returns every expression of a.
func (a *Aggregate) ListExpressions() []*expr.Expr {
	expressions := slices.Clone(a.GroupBy)
	for _, call := range a.Calls {
		if expressions = append(expressions, call.ListInputs()...); call.Filter != nil {
			expressions = append(expressions, call.Filter)
		}
	}
	return expressions
}

// Split copies and merges the expressions of calls, which must therefore not be volatile.
// It returns a partial aggregate for any part of the input, and the aggregate
// that computes the result of a from the partial results. The arguments of
// DISTINCT calls become grouping keys of partial:
//
//	a:        GROUP BY k: avg(x), count(DISTINCT y)
//	partial:  GROUP BY k, y: sum(x), count(x)
//	final:    GROUP BY k: merge_avg(sum, count), count(DISTINCT y)
func (a *Aggregate) Split() (partial, final Aggregate, canSplit bool) {
	partial = Aggregate{GroupBy: slices.Clone(a.GroupBy), IsPartial: true}
	final = Aggregate{Calls: make([]AggregateCall, len(a.Calls)), IsPartial: a.IsPartial}
	for i, key := range a.GroupBy {
		final.GroupBy = append(final.GroupBy, expr.NewColumn(i, key.Type))
	}
	for i, call := range a.Calls {
		if len(call.OrderBy) > 0 {
			return Aggregate{}, Aggregate{}, false
		}
		if call.IsDistinct {
			final.Calls[i] = partial.addDistinctKeys(call)
		}
	}
	for i, call := range a.Calls {
		if call.IsDistinct {
			continue
		}
		states, merge := call.listStates()
		if states == nil {
			return Aggregate{}, Aggregate{}, false
		}
		final.Calls[i] = AggregateCall{Function: merge, Type: call.Type}
		for _, state := range states {
			final.Calls[i].Arguments = append(final.Calls[i].Arguments, partial.addCall(state))
		}
	}
	return partial, final, true
}

// addDistinctKeys groups a by the inputs of call, and returns call over those keys.
func (a *Aggregate) addDistinctKeys(call AggregateCall) AggregateCall {
	call.Arguments = slices.Clone(call.Arguments)
	for i, argument := range call.Arguments {
		// The argument must not be evaluated for rows that the filter rejects.
		call.Arguments[i] = a.addKey(expr.NewGuarded(call.Filter, argument))
	}
	if call.Filter != nil {
		call.Filter = a.addKey(call.Filter)
	}
	return call
}

// addKey adds a grouping key unless a has it, and returns its output column.
func (a *Aggregate) addKey(key *expr.Expr) *expr.Expr {
	index := slices.IndexFunc(a.GroupBy, key.Equal)
	if index < 0 {
		index, a.GroupBy = len(a.GroupBy), append(a.GroupBy, key)
	}
	return expr.NewColumn(index, key.Type)
}

// addCall adds a call unless a has it, and returns its output column.
func (a *Aggregate) addCall(call AggregateCall) *expr.Expr {
	index := slices.IndexFunc(a.Calls, func(other AggregateCall) bool {
		return other.Function == call.Function && other.Type == call.Type && other.Filter.Equal(call.Filter) &&
			slices.EqualFunc(other.Arguments, call.Arguments, (*expr.Expr).Equal)
	})
	if index < 0 {
		index, a.Calls = len(a.Calls), append(a.Calls, call)
	}
	return expr.NewColumn(len(a.GroupBy)+index, call.Type)
}

// listStates returns the partial calls of c, and the function that merges their
// results. It returns no calls if c cannot be computed in parts.
func (c AggregateCall) listStates() (states []AggregateCall, merge AggregateFunction) {
	sum, count, spread := c, c, c
	sum.Function, spread.Function = Sum, Spread
	count.Function, count.Type = Count, types.Int8
	switch c.Function {
	case Count, MergeCount:
		return []AggregateCall{c}, MergeCount
	case Sum, Min, Max, BoolAnd, BoolOr, BitAnd, BitOr, AnyValue, GroupValue, PairMoments:
		return []AggregateCall{c}, c.Function
	case MergeAvg:
		sum.Arguments, sum.Type = c.Arguments[:1], c.Arguments[0].Type
		count.Function, count.Arguments = MergeCount, c.Arguments[1:]
		return []AggregateCall{sum, count}, MergeAvg
	case Avg:
		return []AggregateCall{sum, count}, MergeAvg
	case VarPop, VarSamp, StddevPop, StddevSamp, Spread:
		if isMerge := len(c.Arguments) == 3; isMerge {
			sum.Arguments = c.Arguments[1:2]
			count.Function, count.Arguments = MergeCount, c.Arguments[2:]
		}
		return []AggregateCall{spread, sum, count}, c.Function
	default:
		return nil, ""
	}
}
