package optimizer

import (
	"slices"

	"tessel/internal/expr"
	"tessel/internal/plan"
	"tessel/internal/sql/planner/logical"
	"tessel/internal/types"
)

// Costs are in units of one row that a store scans and aggregates, about 5 ns.
const (
	// transferCost is the cost of sending one row to the gateway.
	transferCost = 30
	// sortCost is the cost of sorting one row at the gateway.
	sortCost = 60
	// lookupCost is the cost of reading one key or key prefix in a batch.
	lookupCost = 500
	// minScanCost is what a scan of a small table costs more than a lookup.
	minScanCost = 5_000
	// A join spends buildCost on each row of its smaller input, exchangeCost on each row that it partitions,
	// and outputCost on each row of its result.
	buildCost    = 10
	exchangeCost = 6
	outputCost   = 1
	// An indexed expression costs textExpressionCost for each row if it has text or jsonb, and otherwise numberExpressionCost.
	textExpressionCost, numberExpressionCost = 50, 2
	// roundTripCost is the cost of running a subquery once more.
	roundTripCost = 50_000
)

func listEqualities(leftKeys, rightKeys []*expr.Expr) []*expr.Expr {
	equalities := make([]*expr.Expr, len(leftKeys))
	for i := range equalities {
		equalities[i] = expr.NewCompare(expr.Equal, leftKeys[i], rightKeys[i])
	}
	return equalities
}

// estimateMatchCount estimates the pairs of rows whose keys are equal.
func estimateMatchCount(left, right *logical.Node, leftKeys, rightKeys []*expr.Expr) float64 {
	return logical.NewJoin(plan.InnerJoin, left, right, listEqualities(leftKeys, rightKeys)...).RowCount
}

// estimateExpressionCost returns the cost, for one row, of the indexed expressions of scan that used refers to.
func estimateExpressionCost(scan *indexScan, used ...*expr.Expr) (cost float64) {
	columns := logical.CollectColumns(used...)
	for i, column := range scan.expressionColumns {
		if !columns.Contains(column.Index) {
			continue
		} else if scan.expressions[i].Contains(func(e *expr.Expr) bool { return e.Type.Class() == types.ClassString }) {
			return textExpressionCost
		}
		cost = numberExpressionCost
	}
	return cost
}

// estimatePairCount is estimateMatchCount for the pairs on which a join evaluates the remaining conditions.
func estimatePairCount(left, right *logical.Node, leftKeys, rightKeys, remaining []*expr.Expr) float64 {
	alternatives := logical.FindAlternatives(remaining, left.Outputs, right.Outputs)
	return estimateMatchCount(left, right, leftKeys, rightKeys) * logical.EstimateAlternativeSelectivity(left, right, alternatives)
}

// estimateCost is a rough cost of one evaluation of node, to compare the forms of a subquery.
func estimateCost(node *logical.Node) float64 {
	if scan, _ := node.SplitScan(); scan != nil {
		return node.EstimateReadCount()
	}
	cost := 0.0
	switch operator := node.Operator.(type) {
	case logical.Join:
		return estimateCost(node.Inputs[0]) + estimateRightInputCost(node, operator)
	case logical.Window:
		cost = node.RowCount * sortCost
	}
	for _, input := range node.Inputs {
		cost += estimateCost(input)
	}
	return cost
}

func estimateRightInputCost(node *logical.Node, join logical.Join) float64 {
	left, right := node.Inputs[0], node.Inputs[1]
	cost := estimateCost(right)
	if node.IsCorrelatedJoin() {
		return left.RowCount * (roundTripCost + cost)
	}
	leftKeys, rightKeys, remaining := logical.SplitEqualities(join.Condition.Conjuncts(), left.Outputs, right.Outputs)
	matchCount := estimatePairCount(left, right, leftKeys, rightKeys, remaining)
	if len(leftKeys) > 0 && narrowsKey(right, join.Condition) {
		return min(cost, left.RowCount*lookupCost) + matchCount*transferCost
	}
	return cost + min(left.RowCount, right.RowCount)*transferCost + matchCount
}

// narrowsKey reports whether node is a table of which condition narrows a key, so that a join can be a lookup.
func narrowsKey(node *logical.Node, condition *expr.Expr) bool {
	scan, conditions := node.SplitScan()
	return scan != nil && logical.NewFilter(scan, append(conditions, condition)...).EstimateReadCount() < node.EstimateReadCount()
}

// estimateJoinCost returns the cost of the uncorrelated Join node with its inputs, to compare join orders.
func estimateJoinCost(node *logical.Node, leftCost, rightCost float64) float64 {
	join, left, right := node.Operator.(logical.Join), node.Inputs[0], node.Inputs[1]
	leftKeys, rightKeys, remaining := logical.SplitEqualities(join.Condition.Conjuncts(), left.Outputs, right.Outputs)
	matchCount := node.RowCount
	if join.Kind != plan.InnerJoin || len(remaining) > 0 {
		matchCount = estimatePairCount(left, right, leftKeys, rightKeys, remaining)
	}
	resultCost := max(node.RowCount, matchCount) * outputCost
	if !join.Kind.HasRightColumns() && len(remaining) == 0 {
		resultCost = node.RowCount * outputCost
	}
	if join.Kind.NeedsRightRows() && left.RowCount > right.RowCount {
		left, right, leftCost, rightCost = right, left, rightCost, leftCost
	}
	smallCount, largeCount := min(left.RowCount, right.RowCount), max(left.RowCount, right.RowCount)
	cost := leftCost + rightCost + smallCount*buildCost + resultCost
	if smallCount > maxBroadcastRowCount || smallCount*minBroadcastRatio > largeCount {
		cost += largeCount * exchangeCost
	} else if join.Kind != plan.InnerJoin && right.RowCount > left.RowCount {
		cost += min(matchCount, largeCount) * exchangeCost // The left keys filter the right input.
	}
	if costByLookup := leftCost + left.RowCount*lookupCost + matchCount*transferCost; costByLookup < cost && len(leftKeys) > 0 && narrowsKey(right, join.Condition) {
		return costByLookup
	}
	return cost
}

// chooseCheapest returns the cheapest of the candidates that are not nil, or nil.
func chooseCheapest(candidates ...*logical.Node) *logical.Node {
	if candidates = slices.DeleteFunc(candidates, func(node *logical.Node) bool { return node == nil }); len(candidates) == 0 {
		return nil
	}
	// A plain join passes constraints to its right input, which changes its cost.
	costs := make([]float64, len(candidates))
	for i, candidate := range candidates {
		costs[i] = estimateCost(pushFilters(candidate, nil))
	}
	return candidates[slices.Index(costs, slices.Min(costs))]
}
