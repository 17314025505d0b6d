package optimizer

import (
	"slices"

	"tessel/internal/expr"
	"tessel/internal/plan"
	"tessel/internal/schema"
	"tessel/internal/sql/planner/logical"
	"tessel/internal/types"
)

// Without statistics on values, a way to read a table is scored by the shape of its key ranges.
const (
	// boundScore is for a range on the column after the prefix, where the index has every needed column.
	boundScore = 1
	// prefixScore is for each leading key column with a value or a list of values.
	prefixScore = 2
	// uniqueScore is for having values for a whole unique key.
	uniqueScore = 1000
)

// indexScan is a way to read a table through a secondary index.
type indexScan struct {
	// entries is a Scan node of the index. It shares its column IDs with the scan of the table.
	entries *logical.Node
	// entryConditions can be evaluated on entries, and rowConditions needs the rows.
	entryConditions, rowConditions []*expr.Expr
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

// chooseIndex returns the index that narrows the Scan node more than its primary key does, or nil.
func (l *lowering) chooseIndex(node *logical.Node, conditions []*expr.Expr, needed logical.ColumnSet) (best *indexScan) {
	table := node.Operator.(logical.Scan).Table
	if len(table.Indexes) == 0 {
		return nil
	}
	bestScore := scoreKeyRanges(node, conditions, len(table.PrimaryKey))
	for i := range table.Indexes {
		if table.Indexes[i].IsBuilding {
			continue
		}
		if candidate := l.newIndexScan(node, &table.Indexes[i], conditions, needed); candidate.score > bestScore {
			best, bestScore = candidate, candidate.score
		}
	}
	return best
}

func (l *lowering) newIndexScan(node *logical.Node, index *schema.Index, conditions []*expr.Expr, needed logical.ColumnSet) *indexScan {
	operator := node.Operator.(logical.Scan)
	entryTable := operator.Table.NewEntryTable(index)
	var columns []*expr.Expr
	for _, ordinal := range entryTable.SourceOrdinals {
		columns = append(columns, node.Defined[ordinal])
	}
	uniqueLength := len(entryTable.PrimaryKey)
	if index.IsUnique {
		columns, uniqueLength = append(columns, l.columns.NewColumn(types.Bytea)), len(index.Columns)
	}
	scan := &indexScan{entries: logical.New(logical.Scan{Table: entryTable.Table, RowCount: operator.RowCount}, columns)}
	rowColumns := node.Outputs.Subtract(scan.entries.Outputs)
	scan.rowConditions, scan.entryConditions = partition(conditions, rowColumns.IsUsedBy)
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
	return scan
}

// lowerIndexScan reads the entries of scan, and then their rows in the Scan node unless the entries suffice.
func (l *lowering) lowerIndexScan(node *logical.Node, scan *indexScan, r request) stream {
	// NULL is the last key of an index.
	if slices.ContainsFunc(r.order, func(key plan.SortKey) bool { return key.NullsFirst != key.IsDescending }) {
		r.order = nil
	}
	if scan.isCovering {
		return l.lowerScan(scan.entries, scan.entryConditions, r)
	}
	keyColumns := node.ListKeyColumns()
	keySet := logical.CollectColumns(keyColumns...)
	result := l.lowerScan(scan.entries, scan.entryConditions, request{keySet, r.order}).gather(keySet)
	needed := r.withColumns(keySet).withColumns(logical.CollectColumns(scan.rowConditions...)).columns
	rowScan, layout := l.newScan(node, nil, needed)
	join, layout := l.compileJoin(joinInputs{join: plan.Join{
		Kind: plan.InnerJoin, LeftKeys: keyColumns, RightKeys: keyColumns, Condition: expr.NewAnd(scan.rowConditions...),
	}}, result, stream{layout: layout})
	result.node, result.layout = plan.NewLookupJoin(result.node, plan.NewGet(rowScan), join, len(keyColumns)), layout
	return result
}
