package logical

import (
	"math"

	"tessel/internal/expr"
	"tessel/internal/plan"
	"tessel/internal/schema"
	"tessel/internal/types"
)

// The only statistic is the row count of each table. These constants stand in for the others.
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
	defaultSelectivity = 1.0 / 3
)

// domain estimates the values of a column where it is defined, before later filters.
type domain struct {
	distinctCount float64
	isUnique      bool
}

// listKeys returns the primary key and the indexes of the Scan node n.
func (n *Node) listKeys() []schema.Index {
	table := n.Operator.(Scan).Table
	return append([]schema.Index{{Columns: table.PrimaryKey, IsUnique: true}}, table.Indexes...)
}

func (n *Node) estimateDomain(e *expr.Expr) domain {
	if e.Kind == expr.KindColumn {
		if aggregate, isAggregate := n.Operator.(Aggregate); isAggregate && len(aggregate.GroupBy) == 1 && aggregate.GroupBy[0].Index == e.Index {
			return domain{n.Inputs[0].estimateDomain(e).distinctCount, true}
		}
		for _, input := range n.Inputs {
			if input.Outputs.Contains(e.Index) {
				return input.estimateDomain(e)
			}
		}
	}
	if window, isWindow := n.Operator.(Window); isWindow && len(window.PartitionBy) == 0 {
		return domain{distinctCount: n.RowCount}
	}
	isIdentifier := e.Type == types.Int8 || e.Type == types.UUID
	if _, isScan := n.Operator.(Scan); isScan {
		for _, key := range n.listKeys() {
			if len(key.Columns) > 0 && n.Defined[key.Columns[0]].Equal(e) && e.Type != types.Bool {
				if key.IsUnique && len(key.Columns) == 1 {
					return domain{n.RowCount, true}
				}
				isIdentifier = true
			}
		}
	}
	if isIdentifier {
		return domain{distinctCount: math.Pow(n.RowCount, identifierExponent)}
	}
	return domain{distinctCount: min(n.RowCount, defaultDistinctCount)}
}

// estimateSelectivity returns the fraction of the rows of n that satisfy condition.
func (n *Node) estimateSelectivity(condition *expr.Expr) float64 {
	if condition.Kind == expr.KindAnd || condition.Kind == expr.KindOr {
		product, sum := 1.0, 0.0
		for _, operand := range condition.Arguments {
			selectivity := n.estimateSelectivity(operand)
			product, sum = product*selectivity, sum+selectivity
		}
		if condition.Kind == expr.KindAnd {
			return product
		}
		return min(sum, 1)
	}
	constraint, matches := MatchConstraint(condition, n.Outputs)
	if !matches || constraint.Comparison != expr.Equal {
		return defaultSelectivity
	}
	valueCount := float64(len(constraint.Values))
	if constraint.Kind == expr.KindAny {
		valueCount = defaultListLength
	}
	return min(valueCount/n.estimateDomain(constraint.Column).distinctCount, 1)
}

func (n *Node) estimateRowCount() float64 {
	switch operator := n.Operator.(type) {
	case Scan:
		return operator.RowCount
	case Values:
		return float64(len(operator.Rows))
	case WorkTable:
		return operator.RowCount
	case TableFunction:
		return defaultRowCount
	case Materialize:
		return n.Inputs[0].RowCount
	case Filter:
		return n.Inputs[0].RowCount * n.Inputs[0].estimateSelectivity(operator.Condition)
	case Join:
		return estimateJoin(operator, n.Inputs[0], n.Inputs[1])
	case Aggregate:
		groupCount := 1.0
		for _, key := range operator.GroupBy {
			groupCount *= n.Inputs[0].estimateDomain(key).distinctCount
		}
		return min(groupCount, n.Inputs[0].RowCount)
	case Limit:
		if count := operator.Count; count != nil && count.Kind != expr.KindConstant {
			return min(defaultListLength, n.Inputs[0].RowCount)
		} else if count != nil && !count.Value.IsNull() {
			return min(float64(count.Value.Int()), n.Inputs[0].RowCount)
		}
	}
	total := 0.0
	for _, input := range n.Inputs {
		total += input.RowCount
	}
	return total
}

func estimateJoin(join Join, left, right *Node) float64 {
	leftKeys, rightKeys, remaining := SplitEqualities(join.Condition.Conjuncts(), left.Outputs, right.Outputs)
	// Join keys are rarely independent, so only the most selective one counts.
	distinctCount := 1.0
	for i := range leftKeys {
		leftDomain, rightDomain := left.estimateDomain(leftKeys[i]), right.estimateDomain(rightKeys[i])
		switch {
		case leftDomain.isUnique == rightDomain.isUnique:
			distinctCount = max(distinctCount, leftDomain.distinctCount, rightDomain.distinctCount)
		case leftDomain.isUnique:
			distinctCount = max(distinctCount, leftDomain.distinctCount)
		default:
			distinctCount = max(distinctCount, rightDomain.distinctCount)
		}
	}
	matchCount := left.RowCount * right.RowCount / distinctCount * math.Pow(defaultSelectivity, float64(len(remaining)))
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

// estimateKeySelectivity returns the fraction of the rows of the Scan node n that
// is in the ranges of key that conditions select.
func (n *Node) estimateKeySelectivity(key schema.Index, conditions []*expr.Expr) float64 {
	selectivity := 1.0
	for _, ordinal := range key.Columns {
		constraint, index := FindConstraint(conditions, n.Defined[ordinal], n.Outputs, func(c Constraint) bool { return c.Comparison != expr.NotEqual })
		if index >= 0 {
			selectivity *= n.estimateSelectivity(conditions[index])
		}
		if constraint.Comparison != expr.Equal {
			break
		}
	}
	return selectivity
}

// EstimateReadCount estimates the stored rows that one evaluation of n reads.
func (n *Node) EstimateReadCount() float64 {
	if scan, conditions := n.SplitScan(); scan != nil {
		selectivity := 1.0
		for _, key := range scan.listKeys() {
			selectivity = min(selectivity, scan.estimateKeySelectivity(key, conditions))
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
