package planner

import (
	"tessel/internal/expr"
	"tessel/internal/keys"
	"tessel/internal/plan"
	"tessel/internal/schema"
	"tessel/internal/sql/privilege"
	"tessel/internal/types"
)

// Statement is a planned SELECT, INSERT, UPDATE or DELETE. It is immutable and
// valid for any parameter values, so connections may share it.
type Statement struct {
	ParameterTypes []types.Type
	// Columns describes the rows that the client receives: the select list or the
	// RETURNING list. It is nil for a write without RETURNING.
	Columns []Column
	// Dependencies lists the relations that the statement uses, those inside views
	// included. The plan is valid while each name resolves to the same definition.
	Dependencies []*Relation
	// Accesses lists the privileges that the statement needs, apart from those for Locks.
	// It omits the relations inside views, which are read with the privileges of their owner.
	Accesses []Access
	// Restricted is set if the statement uses a view that may discard rows. It is the plan for
	// a role that cannot read all Dependencies: none of its errors depends on such a row.
	Restricted *Statement
	// ChangesSettings is set if the statement may call set_config, also through a view or a default.
	ChangesSettings bool
	// ReadsSource is set if Query was planned in the source of PlanWithSource. Each of Steps has its own.
	ReadsSource bool
	// UsesAllColumns is set if the statement has a star, a whole row, a natural join or aliases for the columns of a table.
	UsesAllColumns bool
	// HasStatefulCalls is set if it uses a sequence or a setting.
	HasStatefulCalls bool
	// CheckedLiterals holds the casts of literals that are invalid in some date order. They are evaluated first.
	CheckedLiterals []*expr.Expr
	// Query yields the result of a SELECT, followed by the key columns of Locks, or
	// the rows that Write describes. It is nil if Write.Rows or Write.Point is set.
	Query *plan.Node
	// Locks is set for SELECT ... FOR UPDATE.
	Locks []Lock
	// Limit is set if such a SELECT has LIMIT or OFFSET, which count only the rows that were locked and have passed
	// their recheck. Query then takes one more parameter: the number of its rows to return, as a bigint.
	Limit *RowLimit
	// LockingSubqueries must run before Query, which reads the result of each as a virtual table of SubquerySchema.
	LockingSubqueries []*Statement
	// Steps is set by PlanWithSteps. Inputs has the indexes of those that Query reads.
	Steps  []Step
	Inputs []int
	// Write is nil for a SELECT.
	Write *Write

	recheck *recheckPlanner
}

// Access is a use of a relation.
type Access struct {
	Relation   *Relation
	Privileges privilege.Set
	// View is the innermost view whose query has the use, or nil.
	View *Relation
}

// WriteKind is the command of a Write.
type WriteKind uint8

// The write commands.
const (
	Insert WriteKind = iota
	Update
	Delete
)

// Write describes the modification of one table. A table row below has every
// column of Table, in order, already converted to the column's type and modifier.
// A row of Statement.Query is
//
//	Insert: the new table row
//	Update: the old table row, then the new table row
//	Delete: the old table row
//
// The query of an Update or Delete yields each old row at most once. The executor
// of the write enforces NOT NULL, Checks and uniqueness.
type Write struct {
	Kind  WriteKind
	Table *schema.Table
	// Rows holds the new table rows of an INSERT ... VALUES without subqueries, as
	// expressions over parameters only.
	Rows [][]*expr.Expr
	// EvaluationOrder is nil, or has all ordinals in the order in which each of Rows is evaluated.
	EvaluationOrder []int
	// Point is set for an Update or Delete by full primary key without subqueries.
	Point *PointWrite
	// AssignedColumns holds the ordinals of the columns that an Update assigns.
	AssignedColumns []int
	// Checks are evaluated over each new table row. Only false is a violation.
	Checks     []Check
	OnConflict *OnConflict
	// Returning is evaluated over the new table row (the old one for a Delete).
	Returning []*expr.Expr
}

// Check is a bound CHECK constraint.
type Check struct {
	Name      string
	Condition *expr.Expr
	// IsValidating is set if older rows may violate the check.
	IsValidating bool
	// Domain is nil for a constraint of the table.
	Domain *schema.UserType
	// Environment is nil in a plan. In the result of BindChecks, the caller may set it to replace the writer's.
	Environment *expr.Environment
}

// PointWrite is an Update or Delete of at most one row.
type PointWrite struct {
	// Key has an expression over parameters for each primary key column, in key
	// order. Its value has the column's representation (an integer may exceed the
	// column's range). If any value is NULL, no row matches.
	Key []*expr.Expr
	// Filter is the rest of the WHERE clause, over the old table row, or nil.
	Filter *expr.Expr
	// Values holds the new value of each of Write.AssignedColumns, over the old table row.
	Values []*expr.Expr
	// Increments is set if the Update need not read the row: every assignment is
	// c = c + value or c = c - value on an integer or numeric column that is in no
	// key or index, there is no RETURNING, and the Guards stand for the Filter and the CHECKs.
	Increments []Increment
}

// Increment adds Delta, an expression over parameters, to the column at an ordinal.
type Increment struct {
	Column int
	// Delta is a bigint for an integer column and a numeric for a numeric column.
	Delta *expr.Expr
	// IsSubtraction is set for c = c - Delta.
	IsSubtraction bool
	Guards        []Guard
}

// OnConflict is the ON CONFLICT clause of an Insert.
type OnConflict struct {
	// ArbiterIDs holds the key prefixes of the primary key and the unique indexes whose conflicts the clause handles. It is nil for all.
	ArbiterIDs []keys.TableID
	// AssignedColumns is empty for DO NOTHING.
	AssignedColumns []int
	// Values and Filter (nil: true) are evaluated over the existing table row
	// followed by the proposed one.
	Values []*expr.Expr
	Filter *expr.Expr
}

// ListFinalExpressions returns the expressions that run as each row is written. Some may be nil, and so may w.
func (w *Write) ListFinalExpressions() []*expr.Expr {
	switch {
	case w == nil:
		return nil
	case w.OnConflict == nil:
		return w.Returning
	default:
		return append(append([]*expr.Expr{w.OnConflict.Filter}, w.OnConflict.Values...), w.Returning...)
	}
}
