package optimizer

import (
	"slices"

	"tessel/internal/expr"
	"tessel/internal/plan"
	"tessel/internal/sql/planner/logical"
)

// lowerScan reads the rows of a Scan node that satisfy conditions.
func (l *lowering) lowerScan(node *logical.Node, conditions []*expr.Expr, r request) stream {
	if r.candidateKeys == nil {
		if index := l.chooseIndex(node, conditions, r); index != nil {
			return l.lowerIndexScan(node, index, r)
		} else if node.IsSpeculative && !r.usesTable {
			r.candidateKeys = l.lowerCandidateKeys(node, conditions)
		}
	}
	if r.candidateKeys != nil {
		return l.fetchRows(*r.candidateKeys, node, plan.InnerJoin, conditions, r.columns)
	}
	ranges, filter := deriveKeyRanges(node, conditions)
	if slices.ContainsFunc(ranges, plan.KeyRange.HasSeveralLists) {
		filter = conditions
	}
	filter, gatewayFilter := partition(filter, (*expr.Expr).IsSerializable)
	needed := r.columns.Union(logical.CollectColumns(gatewayFilter...))
	scan, layout := l.newScan(node, filter, needed)
	scan.Partitions = l.newPartitions(node, conditions)
	scan.RowCount = logical.NewFilter(node, conditions...).RowCount
	for _, column := range layout {
		scan.DistinctCounts = append(scan.DistinctCounts, node.FindDistinctCount(column))
	}
	scan.IsOrdered, scan.IsReverse = matchKeyOrder(node, conditions, r.order)

	scan.Ranges = l.compileRanges(ranges)
	isPointRead := len(ranges) > 0 && !slices.ContainsFunc(ranges, func(keyRange plan.KeyRange) bool {
		// A Get with several lists may have to run as an ordered scan.
		return len(keyRange.Prefix) < len(scan.Table.PrimaryKey) || scan.Partitions != nil && keyRange.HasSeveralLists()
	})
	if scan.Partitions != nil && scan.IsOrdered && !isPointRead {
		if r.limit != nil && canRunOnStores(logical.Limit(*r.limit)) && len(gatewayFilter) == 0 {
			return l.lowerFirstRows(node, conditions, r, scan.IsReverse)
		}
		scan.IsOrdered, scan.IsReverse = false, false
	}

	result := newScanStream(scan, layout, isPointRead)
	if len(gatewayFilter) > 0 {
		result = result.gather(needed)
		result.node = plan.NewFilter(result.node, l.newCompiler(result.layout)(expr.NewAnd(gatewayFilter...)))
	}
	return result
}

func (l *lowering) compileRanges(ranges []plan.KeyRange) (compiled []plan.KeyRange) {
	compile := l.newCompiler(nil)
	for _, keyRange := range ranges {
		keyRange.Prefix, keyRange.Low, keyRange.High = compile.ApplyAll(keyRange.Prefix), compile.ApplyAll(keyRange.Low), compile.ApplyAll(keyRange.High)
		compiled = append(compiled, keyRange)
	}
	return compiled
}

// newScan returns a scan of the whole table of node, and its layout.
func (l *lowering) newScan(node *logical.Node, filter []*expr.Expr, needed logical.ColumnSet) (plan.Scan, []*expr.Expr) {
	ordinals, layout := selectColumns(node.Defined, needed)
	return plan.Scan{
		Table: node.Operator.(logical.Scan).Table, Columns: ordinals, Partitions: l.newPartitions(node, filter),
		Filter: l.newCompiler(node.Defined).Apply(expr.NewAnd(filter...)),
	}, layout
}

func newScanStream(scan plan.Scan, layout []*expr.Expr, isPointRead bool) stream {
	if isPointRead {
		return stream{node: plan.NewGet(scan), layout: layout, isOrdered: scan.IsOrdered}
	}
	return stream{node: plan.NewScan(scan), layout: layout, isFragment: true, isOrdered: scan.IsOrdered}
}

// matchKeyOrder reports whether reading the Scan node in key order or in reverse
// yields order. Columns that conditions equate with a constant do not matter.
func matchKeyOrder(node *logical.Node, conditions []*expr.Expr, order []plan.SortKey) (matches, isReverse bool) {
	keyColumns, varying := listVaryingKeyColumns(node, conditions), listVaryingKeys(node, conditions, order)
	// Rows have distinct keys, so sort keys after the whole primary key never decide.
	for i := range min(len(varying), len(keyColumns)) {
		if varying[i].Expr.Index != keyColumns[i].Index || varying[i].IsDescending != varying[0].IsDescending {
			return false, false
		}
	}
	return len(order) > 0, len(varying) > 0 && varying[0].IsDescending
}

// isFixed reports whether conditions equate column, of the Scan node, with a constant.
func isFixed(node *logical.Node, conditions []*expr.Expr, column *expr.Expr) bool {
	_, index := logical.FindConstraint(conditions, column, node.Outputs, logical.Constraint.IsEquality)
	return index >= 0
}

func listVaryingKeyColumns(node *logical.Node, conditions []*expr.Expr) []*expr.Expr {
	return slices.DeleteFunc(node.ListKeyColumns(), func(column *expr.Expr) bool { return isFixed(node, conditions, column) })
}

func listVaryingKeys(node *logical.Node, conditions []*expr.Expr, order []plan.SortKey) []plan.SortKey {
	return slices.DeleteFunc(slices.Clone(order), func(key plan.SortKey) bool { return isFixed(node, conditions, key.Expr) })
}
