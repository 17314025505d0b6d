package optimizer

import (
	"slices"

	"tessel/internal/expr"
	"tessel/internal/plan"
	"tessel/internal/sql/planner/logical"
	"tessel/internal/types"
)

// The plans in this file find the primary keys of a superset of the needed rows of a table, in one key or several. They
// then read those rows, and evaluate all conditions on them as a scan would. All are speculative.

// probe finds the candidates for one alternative of a join.
type probe struct {
	// lookup has only the keys of its prefix.
	*lookup
	cost float64
	// expressionCost is estimateExpressionCost of those keys.
	expressionCost float64
}

// candidateLookup finds the rows of scan, the table in the right input of a join, that may match a batch of left rows.
type candidateLookup struct {
	scan   *logical.Node
	probes []probe
	// expressionCost is that of speculation.
	expressionCost float64
}

// planCandidateLookup returns nil if j has none, or if a scan is cheaper.
func (l *lowering) planCandidateLookup(j joinInputs) *candidateLookup {
	if !j.right.IsSpeculative || !j.join.Kind.CanBroadcast() || j.join.IsNullAware {
		return nil
	}
	remaining := j.join.Condition.Conjuncts()
	result := l.planProbes(j, []logical.Alternative{{LeftKeys: j.join.LeftKeys, RightKeys: j.join.RightKeys}})
	if alternatives := logical.FindAlternatives(remaining, j.left.Outputs, j.right.Outputs); result == nil && alternatives != nil {
		result = l.planProbes(j, completeAlternatives(j, alternatives))
	}
	return result
}

func (l *lowering) planProbes(j joinInputs, alternatives []logical.Alternative) *candidateLookup {
	source, toSource := skipProjections(j.right)
	scan, conditions := source.SplitScan()
	if scan == nil {
		return nil
	}
	result, cost := &candidateLookup{scan: scan}, 0.0
	for _, alternative := range alternatives {
		own, _ := splitByColumns(alternative.Remaining, j.left.Outputs)
		rightKeys, own := toSource.ApplyAll(alternative.RightKeys), toSource.ApplyAll(own)
		if slices.Contains(rightKeys, nil) || slices.Contains(own, nil) {
			return nil
		}
		best := l.chooseProbe(j.left, scan, slices.Concat(conditions, own), alternative.LeftKeys, rightKeys)
		if best.lookup == nil {
			return nil
		}
		result.probes, cost = append(result.probes, best), cost+best.cost
		result.expressionCost = max(result.expressionCost, source.EstimateReadCount()*best.expressionCost)
	}
	if cost > estimateScanJoinCost(j.left, j.right)+result.expressionCost {
		return nil
	}
	return result
}

// skipProjections returns the input of the Project nodes at the top of node, and the conversion of expressions over node to that. It yields nil for a large result.
func skipProjections(node *logical.Node) (*logical.Node, logical.Rewriter) {
	project, isProject := node.Operator.(logical.Project)
	if !isProject {
		return node, func(e *expr.Expr) *expr.Expr { return e }
	}
	source, toSource := skipProjections(node.Inputs[0])
	return source, func(e *expr.Expr) *expr.Expr { return toSource.Apply(substitute(e, node.Defined, project.Values)) }
}

// chooseProbe returns the cheapest lookup of the rows of scan that satisfy conditions and have the keys of a row of left. It may have none.
func (l *lowering) chooseProbe(left, scan *logical.Node, conditions, leftKeys, rightKeys []*expr.Expr) (best probe) {
	for _, index := range l.listKeyScans(scan, conditions) {
		overEntries := logical.Rewriter(func(key *expr.Expr) *expr.Expr {
			return replaceExpressions(key, index.expressions, index.expressionColumns)
		})
		found := matchLookup(logical.NewFilter(index.entries, index.entryConditions...), leftKeys, overEntries.ApplyAll(rightKeys))
		if found == nil {
			continue
		}
		found.leftKeys, found.rightKeys = found.leftKeys[:found.keyCount], found.rightKeys[:found.keyCount]
		overRows := logical.Rewriter(func(key *expr.Expr) *expr.Expr {
			return logical.Substitute(key, index.expressionColumns, index.expressions)
		})
		matchCount := estimateMatchCount(left, logical.NewFilter(scan, index.predicate...), found.leftKeys, overRows.ApplyAll(found.rightKeys))
		cost := (left.RowCount*estimateProbeCount(index.entries, found.keyCount)+matchCount)*lookupCost + matchCount*transferCost
		if best.lookup == nil || cost < best.cost {
			best = probe{found, cost, estimateExpressionCost(index, found.rightKeys...)}
		}
	}
	return best
}

// invertSemiJoin returns the semi join node as an inner join that looks up the rows of its left input, each of which it keeps once. It returns nil if that has no candidateLookup.
func (l *lowering) invertSemiJoin(node *logical.Node, join logical.Join) *logical.Node {
	if !node.IsSpeculative {
		return nil
	}
	inner := logical.NewJoin(plan.InnerJoin, node.Inputs[1], node.Inputs[0], join.Condition)
	candidates := l.planCandidateLookup(splitJoin(inner, inner.Operator.(logical.Join)))
	if candidates == nil || join.Test != nil || join.Guard != nil {
		return nil
	}
	return logical.New(logical.Distinct{Keys: candidates.scan.ListKeyColumns()}, nil, inner)
}

// lowerCandidateJoin joins each batch of left rows with its candidates.
func (l *lowering) lowerCandidateJoin(j joinInputs, candidates *candidateLookup, r request) stream {
	left := l.lower(j.left, r).gatherFor(r)
	batchID := l.columns.NewColumn(types.Void)
	l.addParameter(batchID.Index)
	batch := logical.New(logical.WorkTable{ID: batchID, RowCount: j.left.RowCount}, left.layout)
	keyRequest := request{columns: logical.CollectColumns(candidates.scan.ListKeyColumns()...)}
	var sources []stream
	for _, p := range candidates.probes {
		inputs := joinInputs{left: logical.New(logical.Distinct{Keys: p.leftKeys}, nil, batch), join: plan.Join{Kind: plan.InnerJoin}}
		sources = append(sources, l.lowerLookupJoin(inputs, p.lookup, keyRequest))
	}
	rightRequest := request{columns: r.columns, candidateKeys: new(l.uniteKeys(candidates.scan, sources, -1))}
	right := l.lower(j.right, rightRequest).prune(r.columns)
	right.node = runIf(l.newCompiler(nil).Apply(j.guard), right.node)
	j.join.Alternatives = listAlternativeKeys(j)
	join, layout := l.compileJoin(j, left, right)
	l.speculation.expressionCost += candidates.expressionCost
	left.node, left.layout = plan.NewBatchedJoin(left.node, right.node, join, l.parameters[batchID.Index]), layout
	return left
}

// uniteKeys returns the distinct primary keys of the Scan node in sources. parameterIndex is that of plan.NewCandidateKeys.
func (l *lowering) uniteKeys(node *logical.Node, sources []stream, parameterIndex int) stream {
	l.speculation.isUsed = true
	keyColumns := node.ListKeyColumns()
	inputs := make([]*plan.Node, len(sources))
	for i, source := range sources {
		source = source.gather(logical.CollectColumns(keyColumns...))
		inputs[i] = newProject(source.node, l.newCompiler(source.layout).ApplyAll(keyColumns))
	}
	united := inputs[0]
	if len(inputs) > 1 {
		united = plan.NewUnionAll(inputs...)
	}
	return stream{node: plan.NewCandidateKeys(united, parameterIndex), layout: keyColumns}
}

// lowerCandidateKeys returns the candidates of the speculative Scan node if conditions have an OR whose operands narrow
// different keys, or a range of an indexed expression. It returns nil otherwise, or if a scan is cheaper.
func (l *lowering) lowerCandidateKeys(node *logical.Node, conditions []*expr.Expr) *stream {
	readCount := logical.NewFilter(node, conditions...).EstimateReadCount()
	if ranges, _ := deriveKeyRanges(node, conditions); len(ranges) > 0 {
		readCount = min(readCount, node.RowCount*estimateRangeSelectivity(node, node.ListKeyColumns(), ranges))
	}
	disjunctions, _ := partition(conditions, isDisjunction)
	for _, disjunction := range append([]*expr.Expr{nil}, disjunctions...) {
		operands := []*expr.Expr{nil}
		if disjunction != nil {
			operands = disjunction.Arguments
		}
		others := slices.DeleteFunc(slices.Clone(conditions), func(condition *expr.Expr) bool { return condition == disjunction })
		var scans []*indexScan
		cost, scanExpressionCost := 0.0, 0.0
		for i := 0; i < len(operands) && len(operands) <= maxUnitedScanCount; i++ {
			scan, entryCount := l.chooseNarrowestScan(node, slices.Concat(others, operands[i].Conjuncts()))
			scans, cost = append(scans, scan), cost+minScanCost+entryCount*lookupCost
			scanExpressionCost = max(scanExpressionCost, readCount*estimateExpressionCost(scan, scan.entryConditions...))
		}
		if len(scans) == 0 || cost > readCount+scanExpressionCost || disjunction == nil && scanExpressionCost == 0 {
			continue
		}
		// A scan has each key once, so one that reaches this limit abandons the plan.
		limitID, keyColumns := l.columns.NewColumn(types.Int8), logical.CollectColumns(node.ListKeyColumns()...)
		l.addParameter(limitID.Index)
		limit := plan.Limit{Count: l.newCompiler(nil).Apply(limitID)}
		var sources []stream
		for _, scan := range scans {
			// An ordered scan can stop within a segment.
			entryRequest := request{columns: keyColumns, usesTable: true}
			for _, column := range scan.entries.ListKeyColumns() {
				entryRequest.order = append(entryRequest.order, plan.SortKey{Expr: column})
			}
			sources = append(sources, l.lowerScan(scan.entries, scan.entryConditions, entryRequest).limit(limit, keyColumns))
		}
		l.speculation.expressionCost += scanExpressionCost
		return new(l.uniteKeys(node, sources, l.parameters[limitID.Index]))
	}
	return nil
}

// maxUnitedScanCount bounds the sequential reads of lowerCandidateKeys.
const maxUnitedScanCount = 8

// chooseNarrowestScan returns the index, or the Scan node itself, in which conditions select the fewest entries, and their estimated number.
func (l *lowering) chooseNarrowestScan(node *logical.Node, conditions []*expr.Expr) (best *indexScan, entryCount float64) {
	for _, scan := range l.listKeyScans(node, conditions) {
		ranges, _ := deriveKeyRanges(scan.entries, scan.entryConditions)
		keyColumns := scan.entries.ListKeyColumns()
		selectivity := estimateRangeSelectivity(node, keyColumns, ranges) * node.EstimateSelectivity(scan.predicate...)
		if len(ranges) > 0 && !slices.ContainsFunc(ranges, func(keyRange plan.KeyRange) bool {
			isBounded := len(keyRange.Low) > 0 && len(keyRange.High) > 0
			return !isBounded || node.Outputs.Contains(keyColumns[len(keyRange.Prefix)].Index)
		}) {
			selectivity *= indexedExpressionSelectivity // Each range has two bounds of an expression, as LIKE 'prefix%' has.
		}
		if count := node.RowCount * selectivity; best == nil || count < entryCount {
			best, entryCount = scan, count
		}
	}
	return best, entryCount
}
