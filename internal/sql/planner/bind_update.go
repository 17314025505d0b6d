package planner

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tessel/internal/expr"
	"tessel/internal/plan"
	"tessel/internal/schema"
	"tessel/internal/sql/parser"
	"tessel/internal/sql/planner/logical"
	"tessel/internal/sql/privilege"
	"tessel/internal/types"
)

// modification holds the clauses of an UPDATE, or of a DELETE if it has no assignments.
type modification struct {
	syntax                       statementWithClause
	relation                     *pg.RangeVar
	where                        *pg.Node
	from, assignments, returning []*pg.Node
}

func (b *binder) bindModification(statement modification) boundStatement {
	b.mayRecheck = true
	outer := b.bindWith(nil, statement.syntax)
	required := privilege.Delete
	if len(statement.assignments) > 0 {
		required = privilege.Update
	}
	target := b.bindWriteTarget(statement.relation, required)
	table, oldRow := target.relation.Table, target.node.Defined
	from := b.bindFrom(outer, target.source, statement.from)
	s := &scope{parent: outer, namespace: from.namespace}
	where := b.bindCondition(s.enterClause("WHERE", subqueries), "WHERE", statement.where)

	write := &Write{Kind: Delete, Table: table}
	result := boundStatement{Statement: Statement{Write: write}}
	b.bindReturning(s, oldRow, statement.returning, &result)
	var values, newRow []*expr.Expr
	if len(statement.assignments) > 0 {
		write.Kind, write.Checks = Update, b.bindChecks(table)
		assigned := table
		if parser.IsReplicated(statement.relation) {
			assigned = table.Clone()
			for i := range assigned.Columns {
				assigned.Columns[i].Identity = schema.IdentityNone
			}
		}
		write.AssignedColumns, values = b.bindAssignments(s.enterClause("UPDATE", subqueries), assigned, statement.assignments)
		newRow = assignColumns(oldRow, write.AssignedColumns, values)
	}

	usedColumns := logical.CollectColumns(append(values, where)...)
	if !usedColumns.IsEmpty() || len(statement.from) > 0 || write.returnsColumn() {
		// Any column counts, because that of a subquery may depend on the target's.
		b.names.recordAccess(target.relation, privilege.Select)
	}
	usesOnlyTarget := usedColumns.Subtract(target.node.Outputs).IsEmpty()
	if key, filter := logical.MatchKeyPrefix(target.node, where.Conjuncts()); len(statement.from) == 0 && usesOnlyTarget && len(key) == len(table.PrimaryKey) {
		write.Point = &PointWrite{Key: key, Filter: toRowExpression(oldRow, expr.NewAnd(filter...)), Values: toRowExpressions(oldRow, values)}
		write.Point.Increments = b.values.matchIncrements(write)
		return result
	}
	result.root, result.outputs = b.builder.addFilter(from.node, where), slices.Concat(oldRow, newRow)
	if len(statement.from) > 0 {
		result.root = logical.New(logical.Distinct{Keys: target.node.ListKeyColumns()}, nil, result.root)
	}
	// Rows are locked in the order of their keys, so two such statements cannot deadlock.
	sortKeys := mapSlice(target.node.ListKeyColumns(), func(column *expr.Expr) plan.SortKey { return plan.SortKey{Expr: column} })
	result.root, result.lockedTables = logical.New(logical.Sort{Keys: sortKeys}, nil, result.root), []*pg.RangeVar{statement.relation}
	return result
}

// matchIncrements returns the value of PointWrite.Increments.
func (vr *valueResolver) matchIncrements(write *Write) []Increment {
	if write.Returning != nil {
		return nil
	}
	var increments []Increment
	computed := must(BindComputedValues(write.Table))
	for i, ordinal := range write.AssignedColumns {
		isConstrained := write.Table.IsKeyColumn(ordinal) || ordinal == write.Table.GetPartitionKeyOrdinal() || computed.ReadsColumn(ordinal) || write.Table.IsForeignKeyColumn(ordinal) ||
			slices.ContainsFunc(write.Table.Indexes, func(index schema.Index) bool { return index.StoresColumn(ordinal) })
		increment, matches := vr.matchIncrement(ordinal, write.Table.Columns[ordinal].Type, write.Point.Values[i])
		if isConstrained || !matches {
			return nil
		}
		increments = append(increments, increment)
	}
	if !matchGuards(write, increments) {
		return nil
	}
	return increments
}

// matchIncrement matches value as c + delta, delta + c or c - delta for the column c at ordinal.
func (vr *valueResolver) matchIncrement(ordinal int, columnType types.Type, value *expr.Expr) (increment Increment, matches bool) {
	if value.Kind == expr.KindCast {
		value = value.Arguments[0] // The assignment cast, which only checks the range of an exact sum.
	}
	if value.Kind != expr.KindCall || len(value.Arguments) != 2 || (value.Function.Name != "+" && value.Function.Name != "-") {
		return Increment{}, false
	}
	column, delta := value.Arguments[0], value.Arguments[1]
	if value.Function.Name == "+" && !delta.IsRowIndependent() {
		column, delta = delta, column
	}
	deltaType := types.Int8
	if !columnType.IsInteger() {
		deltaType = types.NumericType
	}
	isExact := (columnType.IsInteger() && value.Type.IsInteger()) || (columnType.WithoutModifier() == deltaType && value.Type.WithoutModifier() == deltaType)
	if !isExact || column.Kind != expr.KindColumn || column.Index != ordinal || !delta.IsRowIndependent() {
		return Increment{}, false
	}
	return Increment{Column: ordinal, Delta: must(vr.resolver.Coerce(delta, deltaType, expr.Implicit)), IsSubtraction: value.Function.Name == "-"}, true
}

// returnsColumn reports whether the RETURNING list of w uses a column of the row.
func (w *Write) returnsColumn() bool { return !logical.CollectColumns(w.Returning...).IsEmpty() }
