package logical

import (
	"slices"

	"tessel/internal/expr"
	"tessel/internal/types"
)

// Constraint is a condition that compares a column with values that are the same
// for every row of a node: Column Comparison Values[0], Column IN (Values), or
// Column = ANY (Values[0]).
type Constraint struct {
	Column *expr.Expr
	// Kind is KindCompare, KindIn or KindAny.
	Kind       expr.Kind
	Comparison expr.Comparison
	Values     []*expr.Expr
}

// IsConstantOver reports whether e has one value for all rows with the given columns.
func IsConstantOver(e *expr.Expr, columns ColumnSet) bool {
	return !columns.IsUsedBy(e) && !e.IsVolatile()
}

// MatchConstraint matches condition as a constraint on one of columns.
func MatchConstraint(condition *expr.Expr, columns ColumnSet) (constraint Constraint, matches bool) {
	comparison := expr.Equal
	switch {
	case condition.Kind == expr.KindCompare:
		condition = OrientComparison(condition, columns)
		comparison = condition.Comparison
	case condition.Kind == expr.KindIn:
	case condition.Kind == expr.KindAny && condition.Function == nil && condition.Comparison == expr.Equal:
	default:
		return Constraint{}, false
	}
	column, values := condition.Arguments[0], condition.Arguments[1:]
	if column.Type.Kind == types.KindChar {
		column = expr.SkipPaddingCast(column) // Keys have no padding either.
	}
	matches = column.Kind == expr.KindColumn && columns.Contains(column.Index) &&
		!slices.ContainsFunc(values, func(value *expr.Expr) bool { return !IsConstantOver(value, columns) })
	return Constraint{column, condition.Kind, comparison, values}, matches
}

// OrientComparison commutes comparison unless its left operand refers to columns.
func OrientComparison(comparison *expr.Expr, columns ColumnSet) *expr.Expr {
	if columns.IsUsedBy(comparison.Arguments[0]) {
		return comparison
	}
	return expr.NewCompare(comparison.Comparison.Commute(), comparison.Arguments[1], comparison.Arguments[0])
}

// IsEquality reports whether the constraint allows a single value.
func (c Constraint) IsEquality() bool {
	return c.Kind == expr.KindCompare && c.Comparison == expr.Equal
}

// FindConstraint returns the first of conditions that constrains column, one of
// columns, and that accepts selects. Its index is -1 if there is none.
func FindConstraint(conditions []*expr.Expr, column *expr.Expr, columns ColumnSet, accepts func(Constraint) bool) (Constraint, int) {
	for i, condition := range conditions {
		if constraint, matches := MatchConstraint(condition, columns); matches && constraint.Column.Index == column.Index && accepts(constraint) {
			return constraint, i
		}
	}
	return Constraint{}, -1
}

// MatchKeyPrefix returns the values that conditions equate the leading primary key
// columns of the Scan node with, and the other conditions.
func MatchKeyPrefix(scan *Node, conditions []*expr.Expr) (prefix, remaining []*expr.Expr) {
	remaining = slices.Clone(conditions)
	for _, column := range scan.ListKeyColumns() {
		constraint, index := FindConstraint(remaining, column, scan.Outputs, Constraint.IsEquality)
		if index < 0 {
			break
		}
		prefix, remaining = append(prefix, constraint.Values[0]), slices.Delete(remaining, index, index+1)
	}
	return prefix, remaining
}

// SplitEqualities separates the conditions that equate an expression over left
// with an expression over right from the others.
func SplitEqualities(conditions []*expr.Expr, left, right ColumnSet) (leftKeys, rightKeys, remaining []*expr.Expr) {
	for _, condition := range conditions {
		if condition.Kind == expr.KindCompare && condition.Comparison == expr.Equal {
			operands := OrientComparison(condition, left).Arguments
			if left.IsUsedBy(operands[0]) && IsConstantOver(operands[0], right) && right.IsUsedBy(operands[1]) && IsConstantOver(operands[1], left) {
				leftKeys, rightKeys = append(leftKeys, operands[0]), append(rightKeys, operands[1])
				continue
			}
		}
		remaining = append(remaining, condition)
	}
	return leftKeys, rightKeys, remaining
}

// Substitute replaces each of columns in e by the corresponding one of values.
func Substitute(e *expr.Expr, columns, values []*expr.Expr) *expr.Expr {
	return e.Rewrite(func(node *expr.Expr) *expr.Expr {
		if node.Kind == expr.KindColumn {
			if index := FindColumn(columns, node.Index); index >= 0 {
				return values[index]
			}
		}
		return nil
	})
}

// FindColumn returns the index of the reference to id in columns, or -1.
func FindColumn(columns []*expr.Expr, id ColumnID) int {
	return slices.IndexFunc(columns, func(column *expr.Expr) bool { return column.Kind == expr.KindColumn && column.Index == id })
}

// CountNodes returns the number of nodes of e, counting a shared node at each use.
func CountNodes(e *expr.Expr) int {
	count := 0
	e.Walk(func(*expr.Expr) bool {
		count++
		return true
	})
	return count
}
