package plan

import (
	"slices"

	"tessel/internal/expr"
	"tessel/internal/types"
)

// variability tells how a value may differ between two runs of a fragment. Each level includes the earlier ones.
type variability uint8

const (
	// canonical is identical, and no other value of its column is equal to it without being identical, as 1.00 is to 1.0.
	canonical variability = iota
	identical
	// equivalent values compare and hash alike.
	equivalent
	arbitrary
)

// IsRepeatable reports whether a second run of the Gather or Stage n, and of those that feed it, may
// replace the first in some partitions of its output, by outputKeys, and not in others.
//
// That holds if each value that may vary affects only one row, and never the row's presence or
// partition. Operators, functions and aggregates count as varying unless they are known not to.
func (n *Node) IsRepeatable(outputKeys ...*expr.Expr) bool {
	var analysis rerunAnalysis
	analysis.require(equivalent, listVariabilities(outputKeys, analysis.visitSource(n)))
	return !analysis.isUnsafe
}

type rerunAnalysis struct{ isUnsafe bool }

func (a *rerunAnalysis) require(limit variability, values []variability) {
	a.isUnsafe = a.isUnsafe || getMaxVariability(values) > limit
}

// visitSource returns the variability of each column of the input of an Exchange.
func (a *rerunAnalysis) visitSource(source *Node) []variability {
	if source.Kind == KindGather || source.Kind == KindStage {
		return a.visitFragment(source, source.Inputs[0])
	}
	// The rows of any other operator stay at the gateway.
	columns := listStoredVariabilities(source.Types)
	if source.Kind == KindUnionAll {
		for _, input := range source.Inputs {
			for i, column := range a.visitSource(input) {
				columns[i] = max(columns[i], column)
			}
		}
	}
	return columns
}

// visitFragment returns the variability of each column of node, which is in the fragment of source.
func (a *rerunAnalysis) visitFragment(source, node *Node) []variability {
	if slices.ContainsFunc(node.ListExpressions(), (*expr.Expr).IsVolatile) || node.Scan != nil && node.Scan.Filter.IsVolatile() {
		a.isUnsafe = true
	}
	var inputs []variability
	for _, input := range node.Inputs {
		inputs = append(inputs, a.visitFragment(source, input)...)
	}
	switch node.Kind {
	case KindScan, KindBroadcast:
	case KindExchange:
		return a.visitSource(source.Inputs[node.Index+1])
	case KindProject:
		return listVariabilities(node.Expressions, inputs)
	case KindFilter:
		a.require(identical, []variability{getVariability(node.Filter, inputs)})
		return inputs
	case KindJoin:
		a.require(identical, inputs) // A join may copy a value to several rows.
	case KindSetOperation:
		a.require(equivalent, inputs)
		return a.visitGroupKeys(inputs[:len(node.Types)])
	case KindAggregate:
		columns := a.visitGroupKeys(listVariabilities(node.Aggregate.GroupBy, inputs))
		for _, call := range node.Aggregate.Calls {
			columns = append(columns, call.getVariability(inputs))
		}
		return columns
	default:
		a.isUnsafe = true
	}
	return listStoredVariabilities(node.Types)
}

// visitGroupKeys returns the variability of keys after an operator has kept any one of their equal values.
func (a *rerunAnalysis) visitGroupKeys(keys []variability) []variability {
	a.require(equivalent, keys)
	for i, key := range keys {
		if key != canonical {
			keys[i] = equivalent
		}
	}
	return keys
}

// MayDependOnRowOrder reports whether the function of c may return an unequal result for the same rows in another order.
func (c *AggregateCall) MayDependOnRowOrder() bool {
	return (&AggregateCall{Function: c.Function, Type: c.Type}).getVariability(nil) == arbitrary
}

// getVariability describes the result of c. For a partial aggregate, that is the result of merging its rows.
func (c *AggregateCall) getVariability(columns []variability) variability {
	input := getMaxVariability(listVariabilities(c.Arguments, columns))
	if c.Function == GroupValue && input != canonical {
		return max(input, equivalent) // It is any one of equal values, as a grouping key is.
	}
	if input > identical || c.Filter != nil && getVariability(c.Filter, columns) > identical {
		return arbitrary
	}
	switch c.Function {
	case Min, Max, GroupValue:
		if input == canonical {
			return canonical
		}
	case Count, MergeCount, Sum, Avg, MergeAvg, BoolAnd, BoolOr, BitAnd, BitOr, Spread, VarPop, VarSamp, StddevPop, StddevSamp:
		if c.Type.Class() != types.ClassFloat && (!c.IsDistinct || input == canonical || c.Function == Count) {
			return getStoredVariability(c.Type)
		}
	}
	return arbitrary
}

func getVariability(e *expr.Expr, columns []variability) variability {
	if e.Kind == expr.KindColumn {
		return columns[e.Index]
	}
	operands := getMaxVariability(listVariabilities(e.Arguments, columns))
	if operands <= identical || operands == equivalent && e.Kind == expr.KindCompare {
		return getStoredVariability(e.Type)
	}
	return arbitrary
}

func listVariabilities(expressions []*expr.Expr, columns []variability) (listed []variability) {
	for _, e := range expressions {
		listed = append(listed, getVariability(e, columns))
	}
	return listed
}

// getStoredVariability returns the variability of values of type t that are the same in each run.
func getStoredVariability(t types.Type) variability {
	if t.IsCanonical() {
		return canonical
	}
	return identical
}

func listStoredVariabilities(columnTypes []types.Type) (listed []variability) {
	for _, columnType := range columnTypes {
		listed = append(listed, getStoredVariability(columnType))
	}
	return listed
}

func getMaxVariability(values []variability) (maximum variability) {
	for _, value := range values {
		maximum = max(maximum, value)
	}
	return maximum
}
