package planner

import (
	"slices"

	"tessel/internal/expr"
	"tessel/internal/sql/planner/logical"
	"tessel/internal/types"
)

// Guard is the condition "column Comparison Limit" on the column of an Increment. Comparison is an inequality.
type Guard struct {
	Comparison expr.Comparison
	// Limit is an expression over parameters, of the column's storage class.
	Limit  *expr.Expr
	Source GuardSource
}

// GuardSource tells which version of the row a Guard applies to.
type GuardSource uint8

const (
	// GuardFromFilter applies to the old row.
	GuardFromFilter GuardSource = iota
	// GuardFromCheck applies to the new row.
	GuardFromCheck
	// GuardFromInvariant applies to the new row, and is known to hold for the old one.
	GuardFromInvariant
)

// matchGuards sets the Guards of increments. It fails unless the Filter, and what each CHECK requires of
// the assigned columns, are conjunctions of bounds on those columns.
func matchGuards(write *Write, increments []Increment) (matches bool) {
	addGuard := func(condition *expr.Expr, source GuardSource) bool {
		for i := range increments {
			ordinal := increments[i].Column
			if guard, matches := matchGuard(condition, ordinal, write.Table.Columns[ordinal].Type); matches {
				if guard.Source = source; source == GuardFromInvariant && guard.Limit.Kind != expr.KindConstant {
					guard.Source = GuardFromCheck
				}
				increments[i].Guards = append(increments[i].Guards, guard)
				return true
			}
		}
		return false
	}
	if filter := write.Point.Filter; filter != nil {
		for _, condition := range filter.Conjuncts() {
			if !addGuard(condition, GuardFromFilter) {
				return false
			}
		}
	}
	for _, check := range write.Checks {
		source := GuardFromInvariant
		if check.IsValidating {
			source = GuardFromCheck
		}
		for _, condition := range check.Condition.Conjuncts() {
			isAffected := slices.ContainsFunc(write.AssignedColumns, logical.CollectColumns(condition).Contains)
			if isAffected && !addGuard(condition, source) {
				return false
			}
		}
	}
	return true
}

// matchGuard matches condition as an inequality between the column at ordinal and a limit of the same storage class.
func matchGuard(condition *expr.Expr, ordinal int, columnType types.Type) (guard Guard, matches bool) {
	if condition.Kind != expr.KindCompare || condition.Comparison == expr.Equal || condition.Comparison == expr.NotEqual {
		return Guard{}, false
	}
	column, limit, comparison := condition.Arguments[0], condition.Arguments[1], condition.Comparison
	if limit.Kind == expr.KindColumn {
		column, limit, comparison = limit, column, comparison.Commute()
	}
	matches = column.Kind == expr.KindColumn && column.Index == ordinal && limit.IsRowIndependent() && !limit.IsVolatile() &&
		limit.Type.Class() == columnType.Class()
	return Guard{Comparison: comparison, Limit: limit}, matches
}
