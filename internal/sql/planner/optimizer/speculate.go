package optimizer

import (
	"slices"

	"tessel/internal/expr"
	"tessel/internal/plan"
	"tessel/internal/sql/planner/logical"
)

// Some plans beat a scan by orders of magnitude if few rows match, and lose by as much otherwise, which no statistic tells:
// lookups by an indexed expression or by each operand of an OR, and a top-N that joins only the leading rows of one table.
// So a query is planned with and without them, and a plan.NewSpeculation gives the first plan the estimated time of the second.

// A speculative plan may read from minLookupBudget to maxLookupBudget keys and rows. The latter take about 2 s, which unlike a scan no number of stores shortens.
const minLookupBudget, maxLookupBudget = 2000, 500_000

// speculation is the state of the lowering of a speculative plan.
type speculation struct {
	// isUsed is set once the plan has an operator that requires a speculation.
	isUsed bool
	// expressionCost is what the other plan spends on indexed expressions, which estimateCost omits.
	expressionCost float64
}

// addSpeculativeNode is rewriteJoins, and adds the other versions of its result to l.fallbackNodes and, if isSpeculated, to l.speculativeNodes.
// That leaves out the operators at the top that must run only once, such as the defaults of an INSERT.
func (l *lowering) addSpeculativeNode(node *logical.Node, isSpeculated bool) *logical.Node {
	if !node.IsVolatile {
		needsFallback := false
		result := l.rewriteJoinsWith(decorrelator{columns: l.columns, needsFallback: &needsFallback}, node)
		if isSpeculated {
			l.speculativeNodes[result] = l.rewriteJoins(l.limitJoinInputs(markSpeculative(node)))
		}
		if needsFallback {
			l.fallbackNodes[result] = l.rewriteJoinsWith(decorrelator{columns: l.columns, isFallback: true}, node)
		}
		return result
	}
	switch node.Operator.(type) {
	case logical.Project, logical.Sort, logical.Distinct, logical.Limit, logical.Window:
		return node.MapInputs(func(input *logical.Node) *logical.Node { return l.addSpeculativeNode(input, isSpeculated) })
	default:
		return l.rewriteJoins(node)
	}
}

// mayGainFromSpeculation spares simple queries the second plan.
func mayGainFromSpeculation(node *logical.Node, isJoined bool) bool {
	if scan, conditions := node.SplitScan(); scan != nil {
		operator := scan.Operator.(logical.Scan)
		return hasAlternatives(conditions, node.Outer, node.Outputs) ||
			len(operator.Table.Indexes) > 0 && (isJoined || operator.Indexes != nil && len(conditions) > 0 || slices.ContainsFunc(conditions, isDisjunction))
	}
	switch operator := node.Operator.(type) {
	case logical.Join:
		if hasAlternatives(operator.Condition.Conjuncts(), node.Inputs[0].Outputs, node.Inputs[1].Outputs) || slices.ContainsFunc(node.Inputs, isProjectedScan) {
			return true
		}
		isJoined = true
	case logical.Limit:
		if findSortedTable(node) != nil {
			return true
		}
	}
	return slices.ContainsFunc(node.Inputs, func(input *logical.Node) bool { return mayGainFromSpeculation(input, isJoined) })
}

func hasAlternatives(conditions []*expr.Expr, left, right logical.ColumnSet) bool {
	_, _, remaining := logical.SplitEqualities(conditions, left, right)
	return logical.FindAlternatives(remaining, left, right) != nil
}

// isProjectedScan reports whether node computes columns of a table, as a view may. Only a speculative plan looks its rows up.
func isProjectedScan(node *logical.Node) bool {
	source, _ := skipProjections(node)
	scan, _ := source.SplitScan()
	return source != node && scan != nil
}

func isDisjunction(condition *expr.Expr) bool { return condition.Kind == expr.KindOr }

func countJoins(node *logical.Node) (count int) {
	if _, isJoin := node.Operator.(logical.Join); isJoin {
		count++
	}
	for _, input := range node.Inputs {
		count += countJoins(input)
	}
	return count
}

// markSpeculative sets IsSpeculative in each Scan of the subtree node.
func markSpeculative(node *logical.Node) *logical.Node {
	if scan, isScan := node.Operator.(logical.Scan); isScan {
		scan.IsSpeculative = true
		return logical.New(scan, node.Defined)
	}
	return node.MapInputs(markSpeculative)
}

// mayStopEarly reports whether a Limit at the top of node can end its scan, which estimateCost counts whole.
func mayStopEarly(node *plan.Node) bool {
	for node.Kind == plan.KindProject {
		node = node.Inputs[0]
	}
	if node.Kind != plan.KindLimit {
		return false
	}
	for len(node.Inputs) > 0 && node.Kind != plan.KindSort && node.Kind != plan.KindAggregate && node.Kind != plan.KindStage && node.Kind != plan.KindWindow {
		node = node.Inputs[0]
	}
	return node.Kind == plan.KindScan
}

// lowerSpeculation lowers node, whose speculative version is speculativeNode.
func (l *lowering) lowerSpeculation(node, speculativeNode *logical.Node, r request) stream {
	delete(l.speculativeNodes, node)
	result := l.lower(node, r)
	parameterCount, barrierOperands := l.parameterCount, l.barrierOperands
	l.speculation = speculation{}
	speculative := l.lower(speculativeNode, r)
	if l.barrierOperands = barrierOperands; !l.speculation.isUsed {
		l.parameterCount = parameterCount
		return result
	}
	layout := l.columns.ListColumns(r.columns.Intersect(node.Outputs))
	budget := max((estimateCost(node)+l.speculation.expressionCost)/lookupCost, minLookupBudget)
	fallback := l.gatherInLayout(result, layout, r)
	if mayStopEarly(fallback) {
		budget = minLookupBudget
	}
	return stream{
		node:   plan.NewSpeculation(l.gatherInLayout(speculative, layout, r), fallback, int64(min(budget, maxLookupBudget))),
		layout: layout, isOrdered: result.isOrdered && speculative.isOrdered,
	}
}

// gatherInLayout returns the gateway plan of s, the result of r, whose columns are exactly layout.
func (l *lowering) gatherInLayout(s stream, layout []*expr.Expr, r request) *plan.Node {
	s = s.gatherFor(r)
	return newProject(s.node, l.newCompiler(s.layout).ApplyAll(layout))
}
