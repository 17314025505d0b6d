package optimizer

import (
	"slices"

	"tessel/internal/expr"
	"tessel/internal/plan"
	"tessel/internal/sql/planner/logical"
	"tessel/internal/types"
)

// Without statistics, a way to read a table is scored by the shape of its key ranges.
const (
	// boundScore is for a range on the column after the prefix, where the index has every needed column.
	boundScore = 1
	// prefixScore is for each leading key column with a value or a list of values.
	prefixScore = 2
	// uniqueScore is for having values for a whole unique key.
	uniqueScore = 1000
)

// indexedExpressionSelectivity is assumed for a value of an index's expression, which has no statistics.
const indexedExpressionSelectivity = 1e-4

// indexScan is a way to read a table through a secondary index.
type indexScan struct {
	// entries is a Scan node of the index. It shares its column IDs with the scan of the table.
	entries *logical.Node
	// entryConditions can be evaluated on entries, and rowConditions needs the rows.
	entryConditions, rowConditions []*expr.Expr
	// predicate holds the conjuncts of a partial index, over the columns of the table.
	predicate []*expr.Expr
	// expressionColumns has the column of entries for each of expressions, which are over the columns of the table.
	expressions, expressionColumns []*expr.Expr
	isCovering                     bool
	score                          int
}

// scoreKeyRanges scores the ranges that conditions select in scan. A unique key has uniqueLength columns.
func scoreKeyRanges(scan *logical.Node, conditions []*expr.Expr, uniqueLength int) int {
	ranges, _ := deriveKeyRanges(scan, conditions)
	var scores []int
	for _, keyRange := range ranges {
		score := 0
		for _, value := range keyRange.Prefix {
			// Half of the rows have each boolean value.
			if value.Type != types.Bool {
				score += prefixScore
			}
		}
		if len(keyRange.Prefix) >= uniqueLength {
			score = uniqueScore
		} else if len(keyRange.Low)+len(keyRange.High) > 0 {
			score += boundScore
		}
		scores = append(scores, score)
	}
	if len(scores) == 0 {
		return 0
	}
	return slices.Min(scores)
}

// listIndexScans returns a way to read the Scan node through each of its complete indexes.
func (l *lowering) listIndexScans(node *logical.Node, conditions []*expr.Expr, needed logical.ColumnSet) (scans []*indexScan) {
	operator := node.Operator.(logical.Scan)
	for i := range operator.Table.Indexes {
		expressions := node.MapIndexExpressions(i)
		isUnproven := func(conjunct *expr.Expr) bool { return !isImplied(conjunct, conditions) }
		if index := &operator.Table.Indexes[i]; !index.IsBuilding && !index.IsDamaged && !index.IsReferencedKey() && !slices.ContainsFunc(expressions.Predicate.Conjuncts(), isUnproven) {
			scans = append(scans, l.newIndexScan(node, i, expressions, conditions, needed))
		}
	}
	return scans
}

// listKeyScans is listIndexScans after the Scan node itself, as the index of its primary key.
func (l *lowering) listKeyScans(node *logical.Node, conditions []*expr.Expr) []*indexScan {
	return append([]*indexScan{{entries: node, entryConditions: conditions}}, l.listIndexScans(node, conditions, nil)...)
}

// isImplied reports whether conjunct is among conditions, or is IS NOT NULL of a column for which one of them rejects NULL.
func isImplied(conjunct *expr.Expr, conditions []*expr.Expr) bool {
	isNull := func(column int) bool {
		return conjunct.Kind == expr.KindNot && conjunct.Arguments[0].Kind == expr.KindIsNull &&
			conjunct.Arguments[0].Arguments[0].Kind == expr.KindColumn && conjunct.Arguments[0].Arguments[0].Index == column
	}
	return slices.ContainsFunc(conditions, func(condition *expr.Expr) bool {
		return condition.Equal(conjunct) || logical.CollectColumns(conjunct).IsUsedBy(condition) && condition.PropagatesNull(isNull)
	})
}

// chooseIndex returns the index that narrows the Scan node more than its primary
// key does, or that alone has the order of a top-N query. Otherwise it returns nil.
func (l *lowering) chooseIndex(node *logical.Node, conditions []*expr.Expr, r request) (best *indexScan) {
	candidates := l.listIndexScans(node, conditions, r.columns)
	if len(candidates) == 0 || r.usesTable {
		return nil
	}
	bestScore := scoreKeyRanges(node, conditions, len(node.ListKeyColumns()))
	isOrdered, _ := matchKeyOrder(node, conditions, r.order)
	if node.Operator.(logical.Scan).Statistics != nil && bestScore != uniqueScore {
		return chooseIndexByCost(node, conditions, r, candidates)
	}
	for _, candidate := range candidates {
		hasOrder, _ := matchKeyOrder(candidate.entries, candidate.entryConditions, getIndexOrder(node, r.order))
		stopsEarly := hasOrder && r.limit != nil && len(candidate.rowConditions) == 0
		if candidate.score > bestScore || (candidate.score == bestScore && stopsEarly && !isOrdered) {
			best, bestScore, isOrdered = candidate, candidate.score, hasOrder
		}
	}
	return best
}

// chooseIndexByCost returns the candidate that is cheaper than the table of the Scan node, which has statistics, or nil.
func chooseIndexByCost(node *logical.Node, conditions []*expr.Expr, r request, candidates []*indexScan) (best *indexScan) {
	resultCount := max(node.RowCount*node.EstimateSelectivity(conditions...), 1)
	// estimateReadCount returns the rows or entries that a scan of source reads, which a limit can end early.
	estimateReadCount := func(source *logical.Node, conditions, predicate []*expr.Expr, order []plan.SortKey, canStop bool) (readCount, topNCost float64) {
		ranges, _ := deriveKeyRanges(source, conditions)
		readCount = node.RowCount * estimateRangeSelectivity(node, source.ListKeyColumns(), ranges) * node.EstimateSelectivity(predicate...)
		if hasOrder, _ := matchKeyOrder(source, conditions, order); canStop && r.limit != nil && (hasOrder || len(r.order) == 0) {
			return readCount * min(logical.EstimateLimit(r.limit.Count)/resultCount, 1), 0
		} else if r.limit != nil {
			return readCount, resultCount
		}
		return readCount, 0
	}
	readCount, topNCost := estimateReadCount(node, conditions, nil, r.order, true)
	bestCost := minScanCost + readCount + topNCost
	for _, candidate := range candidates {
		if candidate.score == uniqueScore {
			return candidate
		}
		readCount, topNCost = estimateReadCount(candidate.entries, candidate.entryConditions, candidate.predicate, getIndexOrder(node, r.order), len(candidate.rowConditions) == 0)
		cost := readCount*lookupCost + topNCost
		if candidate.isCovering {
			cost = minScanCost + readCount + topNCost
		}
		// On a table of a few rows, any index would be cheaper than minScanCost.
		if isUseful := readCount < node.RowCount || (len(r.order) > 0 && r.limit != nil && topNCost == 0); isUseful && cost < bestCost {
			best, bestCost = candidate, cost
		}
	}
	return best
}

// estimateRangeSelectivity returns the fraction of the rows of the Scan node whose keyColumns are in ranges.
func estimateRangeSelectivity(node *logical.Node, keyColumns []*expr.Expr, ranges []plan.KeyRange) float64 {
	if len(ranges) == 0 {
		return 1
	}
	sum := 0.0
	for _, keyRange := range ranges {
		var conditions []*expr.Expr
		factor := 1.0
		for i, value := range keyRange.Prefix {
			if !node.Outputs.Contains(keyColumns[i].Index) && keyColumns[i].Type != types.Bool {
				factor *= indexedExpressionSelectivity
				continue
			}
			conditions = append(conditions, newMembershipTest(keyColumns[i], value))
		}
		if len(keyRange.Low) > 0 {
			conditions = append(conditions, expr.NewCompare(expr.GreaterOrEqual, keyColumns[len(keyRange.Prefix)], keyRange.Low[0]))
		}
		if len(keyRange.High) > 0 {
			conditions = append(conditions, expr.NewCompare(expr.LessOrEqual, keyColumns[len(keyRange.Prefix)], keyRange.High[0]))
		}
		sum += factor * node.EstimateSelectivity(conditions...)
	}
	return min(sum, 1)
}

// newMembershipTest returns the condition that value, an element of plan.KeyRange.Prefix, stands for.
func newMembershipTest(column, value *expr.Expr) *expr.Expr {
	test := expr.NewCompare(expr.Equal, column, value)
	if value.Type.IsArray && !column.Type.IsArray {
		test.Kind = expr.KindAny
	}
	return test
}

// getIndexOrder returns order, or nil if it puts the NULLs of a column of the Scan
// node elsewhere than an index does, in which NULL is the last key.
func getIndexOrder(node *logical.Node, order []plan.SortKey) []plan.SortKey {
	if slices.ContainsFunc(order, func(key plan.SortKey) bool { return key.NullsFirst != key.IsDescending && !node.IsNeverNull(key.Expr) }) {
		return nil
	}
	return order
}

func (l *lowering) newIndexScan(
	node *logical.Node, position int, expressions expr.IndexExpressions, conditions []*expr.Expr, needed logical.ColumnSet,
) *indexScan {
	operator := node.Operator.(logical.Scan)
	index := &operator.Table.Indexes[position]
	entryTable := operator.Table.NewEntryTable(index)
	var columns, expressionColumns []*expr.Expr
	for _, ordinal := range entryTable.SourceOrdinals {
		if ordinal >= 0 {
			columns = append(columns, node.Defined[ordinal])
			continue
		}
		column := l.columns.NewColumn(expressions.Keys[len(expressionColumns)].Type)
		columns, expressionColumns = append(columns, column), append(expressionColumns, column)
	}
	uniqueLength := len(entryTable.PrimaryKey)
	if index.IsUnique {
		columns, uniqueLength = append(columns, l.columns.NewColumn(types.Bytea)), len(index.Columns)
	}
	entries := logical.Scan{Table: entryTable.Table, RowCount: operator.RowCount}
	if operator.Partitions != nil {
		entries.Partitions, entries.PartitionRanges = operator.Partitions.GetEntries(position), derivePartitionRanges(node, conditions)
	}
	scan := &indexScan{entries: logical.New(entries, columns), expressions: expressions.Keys, expressionColumns: expressionColumns}
	rowColumns := node.Outputs.Subtract(scan.entries.Outputs)
	scan.predicate = expressions.Predicate.Conjuncts()
	for _, condition := range conditions {
		switch overEntries := replaceExpressions(condition, expressions.Keys, expressionColumns); {
		case slices.ContainsFunc(scan.predicate, condition.Equal):
		case rowColumns.IsUsedBy(overEntries) || len(scan.rowConditions) > 0 && logical.NeedsGuard(overEntries, node.Outputs.Union(scan.entries.Outputs)):
			scan.rowConditions = append(scan.rowConditions, condition)
		default:
			scan.entryConditions = append(scan.entryConditions, overEntries)
		}
	}
	scan.isCovering = len(scan.rowConditions) == 0 && !needed.Intersects(rowColumns)
	scan.score = scoreKeyRanges(scan.entries, scan.entryConditions, uniqueLength)
	switch {
	case scan.score == uniqueScore && index.IsUnique:
		// No indexed value is NULL, so the empty tiebreaker completes the key of a point read.
		tiebreaker := expr.NewCompare(expr.Equal, columns[len(columns)-1], expr.NewConstant(types.NewString(""), types.Bytea))
		scan.entryConditions = append(scan.entryConditions, tiebreaker)
	case scan.score == boundScore && !scan.isCovering:
		// A range may hold most rows, and reading each by key costs as much as scanning lookupCost.
		scan.score = 0
	}
	if scan.predicate != nil && scan.score != uniqueScore {
		scan.score += boundScore
	}
	return scan
}

// replaceExpressions returns e with each occurrence of expressions[i] replaced by columns[i].
func replaceExpressions(e *expr.Expr, expressions, columns []*expr.Expr) *expr.Expr {
	if i := slices.IndexFunc(expressions, e.Equal); i >= 0 {
		return columns[i]
	}
	if len(expressions) == 0 || len(e.Arguments) == 0 {
		return e
	}
	replaced := *e
	replaced.Arguments = make([]*expr.Expr, len(e.Arguments))
	for i, argument := range e.Arguments {
		replaced.Arguments[i] = replaceExpressions(argument, expressions, columns)
	}
	return &replaced
}

// lowerIndexScan reads the entries of scan, and then their rows in the Scan node unless the entries suffice.
func (l *lowering) lowerIndexScan(node *logical.Node, scan *indexScan, r request) stream {
	r.order = getIndexOrder(node, r.order)
	if scan.isCovering {
		return l.lowerScan(scan.entries, scan.entryConditions, r)
	}
	entryRequest := request{columns: logical.CollectColumns(node.ListKeyColumns()...), order: r.order}
	if len(scan.rowConditions) == 0 {
		entryRequest.limit = r.limit
	}
	entries := l.lowerScan(scan.entries, scan.entryConditions, entryRequest).gatherFor(entryRequest)
	return l.fetchRows(entries, node, plan.InnerJoin, scan.rowConditions, r.columns)
}

// fetchRows joins entries, which has the primary key of the Scan node, with the
// needed columns of the rows that satisfy conditions.
func (l *lowering) fetchRows(entries stream, node *logical.Node, kind plan.JoinKind, conditions []*expr.Expr, needed logical.ColumnSet) stream {
	keyColumns := node.ListKeyColumns()
	rowScan, rowLayout := l.newScan(node, nil, needed.Union(logical.CollectColumns(slices.Concat(keyColumns, conditions)...)))
	join, layout := l.compileJoin(joinInputs{join: plan.Join{
		Kind: kind, LeftKeys: keyColumns, RightKeys: keyColumns, Condition: expr.NewAnd(conditions...), FetchesRows: kind == plan.InnerJoin,
	}}, entries, stream{layout: rowLayout})
	entries.node, entries.layout = plan.NewLookupJoin(entries.node, plan.NewGet(rowScan), join, len(keyColumns)), layout
	return entries
}

// planIndexLookup returns a lookup of the right input of j through one of its indexes, or nil.
func (l *lowering) planIndexLookup(j joinInputs, needed logical.ColumnSet) *lookup {
	node, conditions := j.right.SplitScan()
	if node == nil {
		return nil
	}
	for _, index := range l.listIndexScans(node, conditions, needed) {
		// Matches are decided on the entries. Only an inner join can reject one afterwards.
		rowColumns := node.Outputs.Subtract(index.entries.Outputs)
		if rowColumns.Intersects(logical.CollectColumns(append([]*expr.Expr{j.join.Condition, j.join.MarkCondition}, j.join.RightKeys...)...)) ||
			(len(index.rowConditions) > 0 && j.join.Kind != plan.InnerJoin) {
			continue
		}
		result := matchLookup(logical.NewFilter(index.entries, index.entryConditions...), j.join.LeftKeys, j.join.RightKeys)
		if result == nil {
			continue
		}
		if !index.isCovering && j.join.Kind.HasRightColumns() {
			result.rows, result.rowConditions = node, index.rowConditions
		}
		if result.isCheaperThanScan(j.join.Kind, j.left, j.right) {
			return result
		}
	}
	return nil
}
