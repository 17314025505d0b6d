package optimizer

import (
	"maps"
	"slices"

	"tessel/internal/expr"
	"tessel/internal/plan"
	"tessel/internal/sql/planner/logical"
	"tessel/internal/types"
)

const (
	// A join runs on the stores if its right input has at most maxBroadcastRowCount
	// rows and its left input at least minBroadcastRatio times as many.
	maxBroadcastRowCount = 1_000_000
	minBroadcastRatio    = 4
)

// lookup is a way to read the right input of a join by primary key prefix.
type lookup struct {
	scan   *logical.Node
	filter []*expr.Expr
	// leftKeys and rightKeys are the join keys, the first keyCount of which are the prefix.
	leftKeys, rightKeys []*expr.Expr
	keyCount            int
	// rows is set if scan is an index that lacks needed columns. It is the Scan node
	// of the table, whose rows must also satisfy rowConditions.
	rows          *logical.Node
	rowConditions []*expr.Expr
}

// planLookup returns the lookup of right for the rows of left, or nil if there is
// none or scanning right is cheaper.
func planLookup(kind plan.JoinKind, left, right *logical.Node, leftKeys, rightKeys []*expr.Expr) *lookup {
	if result := matchLookup(right, leftKeys, rightKeys); result != nil && result.isCheaperThanScan(kind, left, right) {
		return result
	}
	return nil
}

// matchLookup returns the lookup of right by the longest key prefix that the join keys and constants supply, or nil.
func matchLookup(right *logical.Node, leftKeys, rightKeys []*expr.Expr) *lookup {
	scan, filter := right.SplitScan()
	if scan == nil || right.IsVolatile || !expr.NewAnd(filter...).IsSerializable() {
		return nil
	}
	result := &lookup{scan: scan, filter: filter}
	leftKeys, rightKeys = slices.Clone(leftKeys), slices.Clone(rightKeys)
	usesJoinKey := false
	for _, column := range scan.ListKeyColumns() {
		rightKey := expr.DropPadding(column)
		if constraint, index := logical.FindConstraint(filter, column, scan.Outputs, logical.Constraint.IsEquality); index >= 0 {
			result.leftKeys = append(result.leftKeys, constraint.Values[0])
		} else if index := logical.FindColumn(logical.Rewriter(expr.SkipPaddingCast).ApplyAll(rightKeys), column.Index); index >= 0 {
			rightKey = rightKeys[index]
			result.leftKeys, usesJoinKey = append(result.leftKeys, leftKeys[index]), true
			leftKeys, rightKeys = slices.Delete(leftKeys, index, index+1), slices.Delete(rightKeys, index, index+1)
		} else {
			break
		}
		result.rightKeys = append(result.rightKeys, rightKey)
	}
	if !usesJoinKey {
		return nil
	}
	result.keyCount = len(result.leftKeys)
	result.leftKeys, result.rightKeys = append(result.leftKeys, leftKeys...), append(result.rightKeys, rightKeys...)
	return result
}

// isCheaperThanScan compares the lookup, which sends every match to the gateway,
// with a scan of right. Few left rows filter that scan by their keys, and an inner join runs within it.
func (k *lookup) isCheaperThanScan(kind plan.JoinKind, left, right *logical.Node) bool {
	matchCount := estimateMatchCount(left, right, k.leftKeys[:k.keyCount], k.rightKeys[:k.keyCount])
	scanCost := estimateScanJoinCost(left, right)
	if kind != plan.InnerJoin && canFilterByKeys(left, right) {
		scanCost += matchCount * transferCost
	}
	keyCount := left.RowCount * estimateProbeCount(k.scan, k.keyCount)
	if k.rows != nil {
		keyCount += matchCount
	}
	return keyCount*lookupCost+matchCount*transferCost <= scanCost
}

// canFilterByKeys reports whether left is small enough to be sent to the scan of right.
func canFilterByKeys(left, right *logical.Node) bool {
	return left.RowCount <= maxBroadcastRowCount && left.RowCount*minBroadcastRatio <= right.RowCount
}

// estimateScanJoinCost returns the cost of an inner join that scans right.
func estimateScanJoinCost(left, right *logical.Node) float64 {
	if canFilterByKeys(left, right) {
		return minScanCost + right.EstimateReadCount()
	}
	return minScanCost + right.EstimateReadCount() + right.RowCount*transferCost
}

// joinInputs holds the inputs of a join, and the join with logical expressions.
type joinInputs struct {
	left, right *logical.Node
	join        plan.Join
	// mark holds the column of a mark join.
	mark []*expr.Expr
	// guard is logical.Join.Guard.
	guard *expr.Expr
}

func (j *joinInputs) swap() {
	j.left, j.right, j.join.LeftKeys, j.join.RightKeys = j.right, j.left, j.join.RightKeys, j.join.LeftKeys
}

// chooseLookup returns the lookup of the right input of j by primary key or else by index, or nil.
func (l *lowering) chooseLookup(j joinInputs, needed logical.ColumnSet) *lookup {
	if !j.join.Kind.CanBroadcast() || j.join.IsNullAware {
		return nil
	}
	if result := planLookup(j.join.Kind, j.left, j.right, j.join.LeftKeys, j.join.RightKeys); result != nil {
		return result
	}
	return l.planIndexLookup(j, needed)
}

// splitJoin separates the keys of a join from its other conditions.
func splitJoin(node *logical.Node, operator logical.Join) joinInputs {
	j := joinInputs{left: node.Inputs[0], right: node.Inputs[1], join: plan.Join{Kind: operator.Kind}, mark: node.Defined, guard: operator.Guard}
	conditions := operator.Condition.Conjuncts()
	if !node.IsCorrelatedJoin() {
		if operator.Test != nil && len(conditions) == 0 {
			if leftKeys, rightKeys, _ := logical.SplitEqualities([]*expr.Expr{operator.Test}, j.left.Outputs, j.right.Outputs); len(leftKeys) == 1 {
				j.join.LeftKeys, j.join.RightKeys, j.join.IsNullAware = leftKeys, rightKeys, true
				return j
			}
		}
		j.join.LeftKeys, j.join.RightKeys, conditions = logical.SplitEqualities(conditions, j.left.Outputs, j.right.Outputs)
		j.join.LeftKeys = guardLeftKeys(j.join.LeftKeys, conditions, j.right.Outputs)
	}
	if operator.Kind == plan.MarkJoin {
		j.join.MarkCondition = operator.Test
	} else if operator.Test != nil {
		conditions = append(conditions, &expr.Expr{Kind: expr.KindCoalesce, Type: types.Bool, Arguments: []*expr.Expr{operator.Test, expr.NewBool(true)}})
	}
	j.join.Condition = expr.NewAnd(conditions...)
	return j
}

// compileJoin returns the physical join of left and right, and the layout of its output.
func (l *lowering) compileJoin(j joinInputs, left, right stream) (plan.Join, []*expr.Expr) {
	join, both := j.join, slices.Concat(left.layout, right.layout)
	join.LeftKeys, join.RightKeys = l.newCompiler(left.layout).ApplyAll(join.LeftKeys), l.newCompiler(right.layout).ApplyAll(join.RightKeys)
	join.Condition, join.MarkCondition = l.newCompiler(both).Apply(join.Condition), l.newCompiler(both).Apply(join.MarkCondition)
	join.Alternatives = nil
	for _, keys := range j.join.Alternatives {
		join.Alternatives = append(join.Alternatives, plan.KeyPairs{LeftKeys: l.newCompiler(left.layout).ApplyAll(keys.LeftKeys), RightKeys: l.newCompiler(right.layout).ApplyAll(keys.RightKeys)})
	}
	if join.Kind.HasRightColumns() {
		return join, both
	}
	return join, slices.Concat(left.layout, j.mark)
}

func (l *lowering) lowerJoin(node *logical.Node, operator logical.Join, r request) stream {
	j := splitJoin(node, operator)
	keepsLeftRows := operator.Kind == plan.MarkJoin || operator.Kind == plan.SingleJoin || (operator.Kind == plan.LeftJoin && j.right.HasAtMostOneRow)
	if keepsLeftRows && !r.columns.Intersects(node.Outputs.Subtract(j.left.Outputs)) && !j.right.HasStatefulCall() {
		return l.lower(j.left, r)
	}
	needed := r.columns
	r = r.withColumns(node.Used)
	if node.IsCorrelatedJoin() {
		return l.lowerApply(j, r)
	}
	// An inner join looks up the larger input if it can, and otherwise probes with it.
	if operator.Kind == plan.InnerJoin {
		if j.left.RowCount > j.right.RowCount {
			j.swap()
		}
		if l.chooseLookup(j, r.columns) == nil && l.planCandidateLookup(j) == nil {
			j.swap()
		}
	}
	if lookup := l.chooseLookup(j, r.columns); lookup != nil {
		return l.lowerLookupJoin(j, lookup, r)
	} else if candidates := l.planCandidateLookup(j); candidates != nil {
		return l.lowerCandidateJoin(j, candidates, r)
	}

	if operator.Kind == plan.LeftJoin && j.left.RowCount*minBroadcastRatio <= j.right.RowCount && !hasOrder(j.left) {
		j.swap() // The hash table holds the smaller input.
		j.join.Kind = plan.RightJoin
	}
	if !j.join.Kind.CanBroadcast() {
		r.order = nil
	}
	left := l.lower(j.left, r)
	right := l.lower(j.right, request{columns: r.columns}).prune(r.columns).gather(r.columns)
	right.node = runIf(l.newCompiler(nil).Apply(j.guard), right.node)
	var operandColumns, operands []*expr.Expr
	if j.join.Alternatives = listAlternativeKeys(j); j.join.Alternatives == nil && j.right.RowCount*minBroadcastRatio <= j.left.RowCount {
		operandColumns, operands = l.precomputeOperands(&j)
	}
	needed = needed.Union(logical.CollectColumns(j.join.Condition, j.join.MarkCondition))
	if len(operands) > 0 {
		right.node = newProject(right.node, slices.Concat(right.node.ListColumns(), l.newCompiler(right.layout).ApplyAll(operands)))
		right.layout = slices.Concat(right.layout, operandColumns)
		right = right.prune(needed.Union(logical.CollectColumns(j.join.RightKeys...)))
	}
	buildCount := j.right.EstimateBuildCount(j.left, j.join.LeftKeys)
	j.join.HasSmallRightInput = j.join.Kind.CanBroadcast() && canRunOnStores(operator) &&
		buildCount <= maxBroadcastRowCount && buildCount*minBroadcastRatio <= j.left.RowCount
	j.join.HasSmallLeftInput = j.join.Kind.CanBroadcast() && j.left.RowCount*minBroadcastRatio <= buildCount
	if !j.join.HasSmallRightInput {
		left = left.prune(r.columns).gatherFor(r)
	}
	join, layout := l.compileJoin(j, left, right)
	for i, column := range slices.Concat(left.layout, right.layout) {
		if !needed.Contains(column.Index) {
			join.UnusedColumns = append(join.UnusedColumns, i)
		}
	}
	left.node, left.layout = plan.NewJoin(left.node, right.node, join), layout
	return left
}

// hasOrder reports whether the rows of node may have the order of an ORDER BY. An
// outer join must keep it, because the subqueries of a select list are joined last.
func hasOrder(node *logical.Node) bool {
	switch node.Operator.(type) {
	case logical.Sort, logical.WorkTable:
		return true
	case logical.Join:
		// A computed LIMIT is the right input of a join with the row that computes it.
		return hasOrder(node.Inputs[0]) || node.Inputs[0].HasAtMostOneRow && hasOrder(node.Inputs[1])
	default:
		return len(node.Inputs) > 0 && hasOrder(node.Inputs[0])
	}
}

func (l *lowering) lowerLookupJoin(j joinInputs, lookup *lookup, r request) stream {
	j.join.LeftKeys, j.join.RightKeys = lookup.leftKeys, lookup.rightKeys
	j.join.LeftKeys[0] = expr.NewGuarded(j.guard, j.join.LeftKeys[0]) // A NULL key reads no row.
	left := l.lower(j.left, r).gatherFor(r)
	needed := r.columns.Union(logical.CollectColumns(lookup.rightKeys...))
	if lookup.rows != nil {
		needed = needed.Union(logical.CollectColumns(lookup.rows.ListKeyColumns()...))
	}
	scan, scanLayout := l.newScan(lookup.scan, lookup.filter, needed)
	right := newScanStream(scan, scanLayout, lookup.keyCount == len(scan.Table.PrimaryKey)).gather(needed)
	join, layout := l.compileJoin(j, left, right)
	left.node, left.layout = plan.NewLookupJoin(left.node, right.node, join, lookup.keyCount), layout
	if lookup.rows != nil {
		return l.fetchRows(left, lookup.rows, join.Kind, lookup.rowConditions, r.columns)
	}
	return left
}

// lowerApply runs the right input once per left row, with its outer columns as parameters.
func (l *lowering) lowerApply(j joinInputs, r request) stream {
	r = r.withColumns(j.right.Outer)
	left := l.lower(j.left, r).gatherFor(r)
	if !j.join.Kind.HasRightColumns() && j.join.Condition == nil && j.join.MarkCondition == nil {
		j.right = limitToOneRow(j.right)
	}
	enclosing, firstParameter := maps.Clone(l.parameters), l.parameterCount
	arguments := l.columns.ListColumns(j.right.Outer.Union(logical.CollectColumns(j.guard)).Intersect(j.left.Outputs))
	for _, argument := range arguments {
		l.addParameter(argument.Index)
	}
	right := l.lower(j.right, request{columns: r.columns}).gather(r.columns)
	right.node = runIf(l.newCompiler(nil).Apply(j.guard), right.node)
	l.parameters = enclosing
	j.join.IsRightInputStable = !j.right.IsVolatile
	j.join.KeepsRightOrder = j.left.HasAtMostOneRow && hasOrder(j.right)
	join, layout := l.compileJoin(j, left, right)
	left.node, left.layout = plan.NewApply(left.node, right.node, join, firstParameter, l.newCompiler(left.layout).ApplyAll(arguments)), layout
	return left
}
