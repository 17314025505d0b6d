package optimizer

import (
	"slices"

	"tessel/internal/expr"
	"tessel/internal/plan"
	"tessel/internal/sql/planner/logical"
	"tessel/internal/types"
)

const (
	// The first attempt of a top-N expects leadingRowMargin times its rows, and surplusRowCount more.
	leadingRowMargin = 1.25
	surplusRowCount  = 8
	// The leading rows are estimated to be at most 1/minLeadingRowRatio of their input, and to cost 1/minLeadingRowGain of joining all.
	minLeadingRowRatio = 4
	minLeadingRowGain  = 2
)

// limitJoinInputs makes each top-N of a join in the speculative subtree node, if it is sorted by a key of one table
// first, join only the leading rows of that table. Every row of the join has exactly one row of the table, so the
// result is complete if those rows yield enough. Otherwise a logical.Retry takes more.
func (l *lowering) limitJoinInputs(node *logical.Node) *logical.Node {
	if node.IsCorrelatedJoin() {
		return node.WithInputs(l.limitJoinInputs(node.Inputs[0]), node.Inputs[1]) // A subquery with a Retry could not become a join.
	}
	node = node.MapInputs(l.limitJoinInputs)
	path := findSortedTable(node)
	if path == nil {
		return node
	}
	limit, sort, joined := node.Operator.(logical.Limit), node.Inputs[0].Operator.(logical.Sort), path[0]
	driver, neededCount := path[len(path)-1], logical.EstimateLimit(limit.Count)
	if limit.Offset != nil {
		neededCount += logical.EstimateLimit(limit.Offset)
	}
	var best *leadingRows
	for _, candidate := range l.listLeadingRows(driver, sort.Keys) {
		candidate.estimate(joined, neededCount)
		if candidate.rowCount*minLeadingRowRatio <= candidate.input.RowCount && (best == nil || candidate.cost < best.cost) {
			best = candidate
		}
	}
	if best == nil {
		return node
	}
	retry := logical.Retry{Limit: limit, ID: l.columns.NewColumn(types.Int8), RowFactor: best.rowFactor, SurplusRowCount: best.surplusRowCount}
	operator := logical.LeadingRows{ID: retry.ID, RowCount: best.rowCount}
	if len(best.keys) < len(sort.Keys) {
		operator.PeerKeys = best.keys
	}
	limited := logical.New(logical.Limit{Count: retry.ID}, nil, logical.New(logical.Sort{Keys: best.keys}, nil, best.input))
	replaced := logical.NewFilter(logical.New(operator, nil, limited), best.laterConditions...)
	for i := len(path) - 2; i >= 0; i-- {
		inputs := slices.Clone(path[i].Inputs)
		inputs[slices.Index(inputs, path[i+1])] = replaced
		replaced = path[i].WithInputs(inputs...)
	}
	// Each attempt also reads again the inputs that are not looked up, which no budget counts.
	attemptCost := estimateCost(l.reorderJoins(replaced)) - best.input.EstimateReadCount()
	if max(best.cost, attemptCost*plan.MaxAttemptCount)*minLeadingRowGain > estimateCost(l.reorderJoins(joined)) {
		return node
	}
	return logical.New(retry, nil, node.WithInputs(node.Inputs[0].WithInputs(replaced)))
}

// findSortedTable returns nil unless node is a top-N of a join. It then returns findDrivingPath of that join for the first sort key.
func findSortedTable(node *logical.Node) []*logical.Node {
	if limit, _ := node.Operator.(logical.Limit); limit.Count == nil {
		return nil
	}
	sort, isSort := node.Inputs[0].Operator.(logical.Sort)
	if !isSort || countJoins(node) == 0 {
		return nil
	}
	joined := node.Inputs[0].Inputs[0]
	return findDrivingPath(joined, logical.CollectColumns(sort.Keys[0].Expr).Intersect(joined.Outputs))
}

// findDrivingPath returns the nodes from node down to the table that has columns, which is a Scan or a Filter on one.
// It returns nil unless each row of node is computed from one row of that table, whatever its other rows are.
func findDrivingPath(node *logical.Node, columns logical.ColumnSet) []*logical.Node {
	if columns.IsEmpty() || !columns.Subtract(node.Outputs).IsEmpty() {
		return nil
	}
	if scan, _ := node.SplitScan(); scan != nil {
		return []*logical.Node{node}
	}
	var inputs []*logical.Node
	switch operator := node.Operator.(type) {
	case logical.Project, logical.Filter, logical.Barrier:
		inputs = node.Inputs
	case logical.Join:
		if operator.Kind == plan.InnerJoin && !node.IsCorrelatedJoin() {
			inputs = node.Inputs
		} else if operator.Kind.CanBroadcast() {
			inputs = node.Inputs[:1]
		}
	}
	for _, input := range inputs {
		if path := findDrivingPath(input, columns); path != nil {
			return append([]*logical.Node{node}, path...)
		}
	}
	return nil
}

// leadingRows is a way to read the first rows of a table through a key or an index in the order of keys, which start the keys of a top-N.
type leadingRows struct {
	// input is the table with the conditions that precede the limit, and laterConditions are its others.
	input           *logical.Node
	laterConditions []*expr.Expr
	keys            []plan.SortKey
	// peerCount estimates the last rows that are left out.
	peerCount float64
	// estimate sets the remaining fields.
	rowFactor, surplusRowCount, rowCount, cost float64
}

// listLeadingRows returns the ways to read driver, a Scan or a Filter on one, for a top-N by sortKeys.
func (l *lowering) listLeadingRows(driver *logical.Node, sortKeys []plan.SortKey) (ways []*leadingRows) {
	scan, conditions := driver.SplitScan()
	order := logical.Rewriter(expr.SkipPaddingCast).ApplyToKeys(sortKeys)
	if end := slices.IndexFunc(order, func(key plan.SortKey) bool {
		return key.Expr.Kind != expr.KindColumn || !scan.Outputs.Contains(key.Expr.Index)
	}); end == 0 {
		return nil
	} else if end > 0 {
		order = order[:end]
	}
	add := func(keyCount int, laterConditions []*expr.Expr) {
		earlier := slices.DeleteFunc(slices.Clone(conditions), func(condition *expr.Expr) bool { return slices.Contains(laterConditions, condition) })
		way := &leadingRows{input: logical.NewFilter(scan, earlier...), laterConditions: laterConditions, keys: sortKeys[:keyCount]}
		if keyCount < len(sortKeys) {
			groups := logical.New(logical.Aggregate{GroupBy: plan.ListSortExpressions(order[:keyCount])}, nil, way.input)
			way.peerCount = way.input.RowCount / groups.RowCount
		}
		ways = append(ways, way)
	}
	for _, index := range l.listKeyScans(scan, conditions) {
		for keyCount := len(order); keyCount > 0; keyCount-- {
			keys := order[:keyCount]
			if index.entries != scan {
				keys = getIndexOrder(scan, keys)
			}
			if isOrdered, _ := matchKeyOrder(index.entries, index.entryConditions, keys); isOrdered {
				add(keyCount, index.rowConditions)
				break
			}
		}
	}
	return ways
}

// estimate completes w for a top-N that needs neededCount rows of joined.
func (w *leadingRows) estimate(joined *logical.Node, neededCount float64) {
	fanout := joined.RowCount / w.input.RowCount
	selectivity := min(fanout, 1)
	w.rowFactor, w.surplusRowCount = leadingRowMargin/selectivity, surplusRowCount/selectivity+w.peerCount
	w.rowCount = neededCount*w.rowFactor + w.surplusRowCount
	w.cost = w.rowCount * (float64(countJoins(joined)) + fanout) * lookupCost
}

func (l *lowering) lowerRetry(node *logical.Node, operator logical.Retry, r request) stream {
	l.speculation.isUsed = true
	l.addParameter(operator.ID.Index)
	result, limit := l.lower(node.Inputs[0], r).gather(r.columns), plan.Limit(compileOperator(l, operator.Limit, nil))
	result.node = plan.NewRetry(result.node, limit, l.parameters[operator.ID.Index], operator.RowFactor, operator.SurplusRowCount)
	return result
}

func (l *lowering) lowerLeadingRows(node *logical.Node, operator logical.LeadingRows, r request) stream {
	r = r.withColumns(node.Used)
	result := l.lower(node.Inputs[0], r).gather(r.columns)
	result.node = plan.NewLeadingRows(result.node, l.parameters[operator.ID.Index], l.newCompiler(result.layout).ApplyToKeys(operator.PeerKeys))
	return result
}
