package optimizer

import (
	"slices"

	"tessel/internal/expr"
	"tessel/internal/plan"
	"tessel/internal/sql/planner/logical"
)

// derivePartitionRanges returns plan.Partitions.Ranges for conditions on the Scan node, as logical expressions.
func derivePartitionRanges(node *logical.Node, conditions []*expr.Expr) []plan.KeyRange {
	operator := node.Operator.(logical.Scan)
	if operator.Partitions == nil || operator.PartitionRanges != nil || operator.Partitions.KeyOrdinal < 0 {
		return operator.PartitionRanges
	}
	builder := keyRangeBuilder{[]*expr.Expr{node.Defined[operator.Partitions.KeyOrdinal]}, node.Outputs}
	ranges, _ := builder.buildRanges(nil, builder.addImpliedBounds(conditions))
	return ranges
}

// newPartitions returns nil unless the Scan node is of a partitioned table.
func (l *lowering) newPartitions(node *logical.Node, conditions []*expr.Expr) *plan.Partitions {
	set := node.Operator.(logical.Scan).Partitions
	if set == nil {
		return nil
	}
	return &plan.Partitions{Set: set, Layouts: set.Layouts, Ranges: l.compileRanges(derivePartitionRanges(node, conditions))}
}

// listStoredKeyColumns is ListKeyColumns without the object ID of the partition.
func listStoredKeyColumns(node *logical.Node) []*expr.Expr {
	columns := node.ListKeyColumns()
	if set := node.Operator.(logical.Scan).Partitions; set != nil && set.HasOIDInKey() {
		return columns[:len(columns)-1]
	}
	return columns
}

// isPartitioned reports whether node is a Scan of a partitioned table, or a Filter on one.
func isPartitioned(node *logical.Node) bool {
	scan, _ := node.SplitScan()
	return scan != nil && scan.Operator.(logical.Scan).Partitions != nil
}

// estimateProbeCount returns the number of partitions in which a lookup by prefixLength key columns of the Scan node searches.
func estimateProbeCount(node *logical.Node, prefixLength int) float64 {
	if set := node.Operator.(logical.Scan).Partitions; set != nil && !set.IsRoutedBy(prefixLength) {
		return max(float64(len(set.Members)), 1)
	}
	return 1
}

// lowerFirstRows returns the first rows of a partitioned scan in r.order, which matchKeyOrder has accepted. Only each
// partition by itself is in key order, so a TopN merges their first rows.
func (l *lowering) lowerFirstRows(node *logical.Node, conditions []*expr.Expr, r request, isReverse bool) stream {
	keyColumns := listVaryingKeyColumns(node, conditions)
	keyColumns = keyColumns[:min(len(keyColumns), len(listVaryingKeys(node, conditions, r.order)))]
	result := l.lowerScan(node, conditions, request{columns: r.columns.Union(logical.CollectColumns(keyColumns...)), usesTable: true})
	if result.isOrdered = true; len(keyColumns) == 0 {
		return result
	}
	var sortKeys []plan.SortKey
	for _, column := range keyColumns {
		sortKeys = append(sortKeys, plan.SortKey{Expr: l.newCompiler(result.layout)(expr.DropPadding(column)), IsDescending: isReverse, NullsFirst: isReverse})
	}
	partitions := result.node.Scan.Partitions
	partitions.FirstRows = &plan.FirstRows{IsReverse: isReverse, IsByBound: slices.Index(node.Defined, keyColumns[0]) == partitions.Set.KeyOrdinal}
	result.node = plan.NewTopN(plan.NewGather(plan.NewTopN(result.node, sortKeys, *r.limit)), sortKeys, *r.limit)
	result.isFragment = false
	return result
}
