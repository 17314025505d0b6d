package logical

import (
	"cmp"
	"math"
	"slices"

	"tessel/internal/expr"
	"tessel/internal/plan"
	"tessel/internal/schema"
	"tessel/internal/sql/statistics"
	"tessel/internal/types"
)

// These constants apply where there are no statistics.
const (
	maxRowCount = 1e18
	// defaultRowCount applies to set-returning functions.
	defaultRowCount = 100
	// defaultListLength applies to arrays and to LIMIT with a parameter.
	defaultListLength = 50
	// defaultDistinctCount applies to a column that is not an identifier.
	defaultDistinctCount = 50
	// identifierExponent gives an identifier column (a key prefix, bigint or uuid)
	// of a table with n rows n^identifierExponent distinct values.
	identifierExponent = 0.8
	// A column with more distinct values than minGrowingFraction of the rows gains values as the table grows.
	minGrowingFraction = 0.1
	// A sample finds most values of a column that has up to maxExactDistinctCount.
	maxExactDistinctCount = 10_000
	// minUnusedKeyRatio is how many keys a table has for each referenced one if most are considered unused.
	minUnusedKeyRatio = 4
)

// domain estimates the values of a column where it is defined, before later filters.
type domain struct {
	distinctCount float64
	isUnique      bool
	// values is nil without statistics. Otherwise rowCount is that of the column's table.
	values   *statistics.Column
	rowCount float64
	// source is the node that defines the column, or nil.
	source *Node
}

// listKeys returns the primary key and the indexes without expressions or a predicate of the Scan node n.
func (n *Node) listKeys() []schema.Index {
	table := n.Operator.(Scan).Table
	return append([]schema.Index{{Columns: table.PrimaryKey, IsUnique: true}}, slices.DeleteFunc(slices.Clone(table.Indexes), schema.Index.IsComputed)...)
}

func (n *Node) estimateDomain(e *expr.Expr) domain {
	if scan := n.FindIndexingScan(e); scan != nil {
		return domain{distinctCount: scan.RowCount, isUnique: true, source: scan}
	}
	if e.Kind == expr.KindColumn {
		if aggregate, isAggregate := n.Operator.(Aggregate); isAggregate && len(aggregate.GroupBy) == 1 && aggregate.GroupBy[0].Index == e.Index {
			return domain{distinctCount: n.Inputs[0].estimateDomain(e).distinctCount, isUnique: true, source: n}
		}
		for _, input := range n.Inputs {
			if input.Outputs.Contains(e.Index) {
				return input.estimateDomain(e)
			}
		}
	}
	if index := FindColumn(n.Defined, e.Index); e.Kind == expr.KindColumn && index >= 0 {
		if copied, isCopied := n.estimateCopiedDomain(index); isCopied {
			return copied
		}
	}
	if window, isWindow := n.Operator.(Window); isWindow && len(window.PartitionBy) == 0 {
		return domain{distinctCount: n.RowCount}
	}
	if scan, isScan := n.Operator.(Scan); isScan && e.Kind == expr.KindColumn && n.Outputs.Contains(e.Index) {
		return n.estimateStoredDomain(scan, FindColumn(n.Defined, e.Index))
	}
	return n.guessDomain(e.Type == types.Int8 || e.Type == types.UUID)
}

// estimateCopiedDomain returns the domain of n.Defined[index], if its values are those of other columns or constants.
func (n *Node) estimateCopiedDomain(index int) (result domain, isCopied bool) {
	estimateValue := func(input *Node, value *expr.Expr) (domain, bool) {
		if value.Kind == expr.KindConstant {
			return domain{distinctCount: 1}, true
		}
		return input.estimateDomain(value), value.Kind == expr.KindColumn
	}
	switch operator := n.Operator.(type) {
	case Project:
		return estimateValue(n.Inputs[0], operator.Values[index])
	case WorkTable:
		if operator.Source != nil {
			result, isCopied = estimateValue(operator.Source, operator.SourceValues[index])
			result.source, result.isUnique = n, false
		}
	case SetOperation:
		constantCount := 0.0
		for i := 0; i < len(n.Inputs) && operator.Kind != RecursiveUnion; i++ {
			if value := operator.InputColumns[i][index]; value.Kind == expr.KindConstant {
				constantCount, isCopied = constantCount+1, true
			} else if part, isPartCopied := estimateValue(n.Inputs[i], value); isPartCopied && part.distinctCount > result.distinctCount {
				result, isCopied = part, true
			}
		}
		result.distinctCount, result.source, result.isUnique = result.distinctCount+constantCount, n, false
	}
	return result, isCopied
}

// FindDistinctCount estimates the values of a column where it is defined, or returns 0 without statistics.
func (n *Node) FindDistinctCount(column *expr.Expr) float64 {
	if known := n.estimateDomain(column); known.values != nil {
		return known.distinctCount
	}
	return 0
}

func (n *Node) guessDomain(isIdentifier bool) domain {
	if isIdentifier {
		return domain{distinctCount: math.Pow(n.RowCount, identifierExponent)}
	}
	return domain{distinctCount: min(n.RowCount, defaultDistinctCount)}
}

// estimateStoredDomain returns the domain of a column of the Scan node n.
func (n *Node) estimateStoredDomain(scan Scan, ordinal int) domain {
	column := &scan.Table.Columns[ordinal]
	isIdentifier, isUnique := column.Type == types.Int8 || column.Type == types.UUID, false
	for _, key := range n.listKeys() {
		if len(key.Columns) > 0 && key.Columns[0] == ordinal && column.Type != types.Bool {
			isIdentifier, isUnique = true, isUnique || (key.IsUnique && len(key.Columns) == 1)
		}
	}
	result := n.guessDomain(isIdentifier)
	if scan.Statistics != nil && scan.Statistics.Columns[column.ID] != nil {
		values := scan.Statistics.Columns[column.ID]
		result = domain{distinctCount: values.DistinctCount, values: values, rowCount: n.RowCount}
		if fraction := values.DistinctCount / scan.Statistics.RowCount; fraction > minGrowingFraction {
			result.distinctCount = max(fraction*n.RowCount, 1)
		}
	}
	if isUnique {
		result.distinctCount, result.isUnique = n.RowCount, true
	}
	result.source = n
	return result
}

func (n *Node) estimateRowCount() float64 {
	switch operator := n.Operator.(type) {
	case Scan:
		return operator.RowCount
	case Values:
		return float64(len(operator.Rows))
	case WorkTable:
		return operator.RowCount
	case LeadingRows:
		return operator.RowCount
	case TableFunction:
		return defaultRowCount
	case Materialize:
		return n.Inputs[0].RowCount
	case Filter:
		return n.Inputs[0].RowCount * n.Inputs[0].EstimateSelectivity(operator.Condition)
	case Join:
		return estimateJoin(operator, n.Inputs[0], n.Inputs[1])
	case Aggregate:
		return n.Inputs[0].estimateGroupCount(operator.GroupBy)
	case Limit:
		return min(EstimateLimit(operator.Count), n.Inputs[0].RowCount)
	}
	total := 0.0
	for _, input := range n.Inputs {
		total += input.RowCount
	}
	return total
}

// EstimateLimit returns the value of count, the argument of LIMIT, which may be nil.
func EstimateLimit(count *expr.Expr) float64 {
	switch {
	case count != nil && count.Kind != expr.KindConstant:
		return defaultListLength
	case count == nil || count.Value.IsNull():
		return maxRowCount
	default:
		return float64(count.Value.Int())
	}
}

// estimateKeyCount estimates the combinations of values that the keys of a join can have. Keys are taken as independent,
// except that those from one table have at most a combination for each of its rows.
func estimateKeyCount(left, right *Node, leftKeys, rightKeys []*expr.Expr) float64 {
	counts, sources := make([]float64, len(leftKeys)), [2][]*Node{}
	for i := range leftKeys {
		leftDomain, rightDomain := left.estimateDomain(leftKeys[i]), right.estimateDomain(rightKeys[i])
		switch {
		case leftDomain.isUnique == rightDomain.isUnique:
			counts[i] = max(leftDomain.distinctCount, rightDomain.distinctCount)
		case leftDomain.isUnique:
			counts[i] = estimateReferencedCount(leftDomain, left.RowCount, rightDomain)
		default:
			counts[i] = estimateReferencedCount(rightDomain, right.RowCount, leftDomain)
		}
		sources[0], sources[1] = append(sources[0], cmp.Or(leftDomain.source, left)), append(sources[1], cmp.Or(rightDomain.source, right))
	}
	if len(counts) == 0 {
		return 1
	}
	result := maxRowCount
	for _, nodes := range sources {
		product := 1.0
		for i, source := range nodes {
			if slices.Index(nodes, source) < i {
				continue
			}
			combinationCount := 1.0
			for j, other := range nodes {
				if other == source {
					combinationCount *= counts[j]
				}
			}
			product *= min(combinationCount, source.RowCount)
		}
		result = min(result, product)
	}
	return max(result, slices.Max(counts), 1)
}

// estimateReferencedCount is estimateKeyCount for a unique key, of which rowCount rows remain, and a column that refers to it.
// A column may use a small part of the keys, as facts do of a calendar. Queries then select rows within that part.
func estimateReferencedCount(key domain, rowCount float64, reference domain) float64 {
	if reference.values == nil || reference.distinctCount > maxExactDistinctCount || reference.distinctCount*minUnusedKeyRatio > key.distinctCount {
		return key.distinctCount
	}
	return min(max(reference.distinctCount, rowCount), key.distinctCount)
}

func estimateJoin(join Join, left, right *Node) float64 {
	leftKeys, rightKeys, remaining := SplitEqualities(join.Condition.Conjuncts(), left.Outputs, right.Outputs)
	distinctCount := estimateKeyCount(left, right, leftKeys, rightKeys)
	matchCount := left.RowCount * right.RowCount / distinctCount * math.Pow(defaultSelectivity, float64(len(remaining)))
	if alternatives := FindAlternatives(remaining, left.Outputs, right.Outputs); alternatives != nil {
		matchCount *= EstimateAlternativeSelectivity(left, right, alternatives) / defaultSelectivity
	}
	switch join.Kind {
	case plan.InnerJoin:
		return matchCount
	case plan.LeftJoin:
		return max(matchCount, left.RowCount)
	case plan.FullJoin:
		return max(matchCount, left.RowCount, right.RowCount)
	case plan.SemiJoin:
		return min(matchCount, left.RowCount)
	default:
		return left.RowCount
	}
}

// estimateKeySelectivity returns the fraction of the rows of the Scan node n that is in
// the ranges that conditions select in a key with the columns at ordinals.
func (n *Node) estimateKeySelectivity(ordinals []int, conditions []*expr.Expr) float64 {
	var keyConditions []*expr.Expr
	for _, ordinal := range ordinals {
		find := func(accepts func(expr.Comparison) bool) (isFound bool) {
			_, index := FindConstraint(conditions, n.Defined[ordinal], n.Outputs, func(c Constraint) bool { return accepts(c.Comparison) })
			if index >= 0 {
				keyConditions = append(keyConditions, conditions[index])
			}
			return index >= 0
		}
		if !find(func(c expr.Comparison) bool { return c == expr.Equal }) {
			find(func(c expr.Comparison) bool { return c&^expr.Equal == expr.Less })
			find(func(c expr.Comparison) bool { return c&^expr.Equal == expr.Greater })
			break
		}
	}
	return n.EstimateSelectivity(keyConditions...)
}

// EstimateReadCount estimates the stored rows that one evaluation of n reads.
func (n *Node) EstimateReadCount() float64 {
	if scan, conditions := n.SplitScan(); scan != nil {
		selectivity := 1.0
		for _, key := range scan.listKeys() {
			selectivity = min(selectivity, scan.estimateKeySelectivity(key.Columns, conditions))
		}
		return scan.RowCount * selectivity
	}
	total := 0.0
	for _, input := range n.Inputs {
		total += input.EstimateReadCount()
	}
	return total
}

// EstimateBuildCount estimates the rows of n as the right input of a join on leftKeys.
// An aggregate that is joined with a unique key probably has a group for most of its
// values, which is better evidence than the default number of distinct values.
func (n *Node) EstimateBuildCount(left *Node, leftKeys []*expr.Expr) float64 {
	source := n
	for len(source.Inputs) == 1 && source.Inputs[0].RowCount == source.RowCount {
		source = source.Inputs[0]
	}
	if aggregate, isAggregate := source.Operator.(Aggregate); isAggregate && len(aggregate.GroupBy) > 0 && len(leftKeys) == 1 {
		if key := left.estimateDomain(leftKeys[0]); key.isUnique {
			return max(n.RowCount, min(key.distinctCount, source.Inputs[0].RowCount))
		}
	}
	return n.RowCount
}
