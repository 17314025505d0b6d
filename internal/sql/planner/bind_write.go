package planner

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tessel/internal/expr"
	"tessel/internal/schema"
	"tessel/internal/sql/parser"
	"tessel/internal/sql/planner/logical"
	"tessel/internal/sql/privilege"
	"tessel/internal/sqlerror"
)

// writeTarget is the table that a statement modifies, with its scan.
type writeTarget struct {
	source
	relation *Relation
}

func (b *binder) bindWriteTarget(name *pg.RangeVar, required privilege.Set) writeTarget {
	defer b.enterTargetCatalog()()
	found := b.lookupRelation(name, required)
	rejectIf(found.ViewQuery != "", "a write to a view")
	rejectIf(found.Partitions != nil && !name.Inh, "a write to ONLY a partitioned table")
	if found.Table == nil {
		fail(sqlerror.InsufficientPrivilege, "system table %q is read-only", found.Name)
	}
	return writeTarget{b.bindNamedTable(found, name), found}
}

// toRowExpression rewrites e, which may be nil, to an expression over a row with the given columns.
func toRowExpression(row []*expr.Expr, e *expr.Expr) *expr.Expr {
	return e.MapColumns(func(id logical.ColumnID) int {
		index := logical.FindColumn(row, id)
		rejectIf(index < 0, "a reference to another table in RETURNING")
		return index
	})
}

func toRowExpressions(row, expressions []*expr.Expr) []*expr.Expr {
	return mapSlice(expressions, func(e *expr.Expr) *expr.Expr { return toRowExpression(row, e) })
}

// findTargetColumn returns the ordinal of a column that INSERT or SET names.
func findTargetColumn(table *schema.Table, target *pg.ResTarget) int {
	rejectIf(len(target.Indirection) > 0, "assignment to an element or field of a column")
	ordinal, found := table.FindColumn(target.Name)
	if !found {
		fail(sqlerror.UndefinedColumn, "column %q of relation %q does not exist", target.Name, table.Name)
	}
	return ordinal
}

func (vr *valueResolver) coerceToColumn(value *expr.Expr, column schema.Column) *expr.Expr {
	return must(vr.resolver.CoerceToColumn(value, column.Name, column.Type))
}

func (b *binder) bindDefault(column schema.Column) *expr.Expr {
	defer b.enterTargetCatalog()()
	if column.Default == "" && column.Domain != nil && column.Generated == "" {
		column.Default = column.Domain.Default
	}
	if column.Default == "" {
		return newNull(column.Type)
	}
	return bindStored(b, func() *expr.Expr {
		return b.bindDefaultExpression(must(parser.ParseExpression(b.values.chargeStoredText(column.Default))), column)
	})
}

func (b *binder) bindDefaultExpression(node *pg.Node, column schema.Column) *expr.Expr {
	return b.values.coerceToColumn(rejectParameters(b.bindExpression(&scope{clause: clause{name: "DEFAULT expressions"}}, node)), column)
}

// coerceExplicitValue converts a value that the statement, not a DEFAULT, supplies for column.
func (vr *valueResolver) coerceExplicitValue(value *expr.Expr, column schema.Column) *expr.Expr {
	if column.Generated != "" {
		fail(sqlerror.GeneratedAlways, "column %q is a generated column and accepts only DEFAULT", column.Name)
	}
	if column.Identity == schema.IdentityAlways {
		fail(sqlerror.GeneratedAlways, "column %q is GENERATED ALWAYS and accepts only DEFAULT, or an INSERT with OVERRIDING SYSTEM VALUE", column.Name)
	}
	return vr.coerceToColumn(value, column)
}

// bindColumnValue binds a value of VALUES or SET, which may be DEFAULT.
func (b *binder) bindColumnValue(s *scope, node *pg.Node, column schema.Column) *expr.Expr {
	if node.GetSetToDefault() != nil {
		return b.bindDefault(column)
	}
	b.current = node
	value := b.values.coerceExplicitValue(b.bindExpression(s, node), column)
	b.current = nil
	return value
}

// bindChecks binds the checks of the domains of the columns of table, and then its own.
func (b *binder) bindChecks(table *schema.Table) (checks []Check) {
	defer b.enterTargetCatalog()()
	for ordinal, column := range table.Columns {
		if column.Domain != nil {
			checks = append(checks, b.bindDomainChecks(column.Domain, expr.NewColumn(ordinal, column.Type))...)
		}
	}
	for _, check := range table.Checks {
		checks = append(checks, bindStored(b, func() Check {
			condition := b.bindCheckCondition(table, must(parser.ParseExpression(b.values.chargeStoredText(check.Expression))))
			return Check{Name: check.Name, Condition: condition, IsValidating: check.IsValidating}
		}))
	}
	return checks
}

// bindCheckCondition returns node as an expression over a row of table.
func (b *binder) bindCheckCondition(table *schema.Table, node *pg.Node) *expr.Expr {
	s, row := b.builder.enterRowScope(table, "check constraints")
	return toRowExpression(row, rejectParameters(b.bindCondition(s, "CHECK", node)))
}

// rejectParameters returns stored, an expression that outlives its statement, unless it has a parameter.
func rejectParameters(stored *expr.Expr) *expr.Expr {
	if stored.Contains(func(node *expr.Expr) bool { return node.Kind == expr.KindParameter }) {
		fail(sqlerror.UndefinedParameter, "a stored expression cannot have a parameter")
	}
	return stored
}

// bindAssignments binds a SET clause, and returns the ordinals and values of its columns.
func (b *binder) bindAssignments(s *scope, table *schema.Table, assignments []*pg.Node) (ordinals []int, values []*expr.Expr) {
	var subqueryFields []*expr.Expr
	for _, assignment := range assignments {
		target := assignment.GetResTarget()
		ordinal := findTargetColumn(table, target)
		if slices.Contains(ordinals, ordinal) {
			fail(sqlerror.SyntaxError, "multiple assignments to same column %q", target.Name)
		}
		ordinals = append(ordinals, ordinal)
		node, column := target.Val, table.Columns[ordinal]
		if multiple := node.GetMultiAssignRef(); multiple != nil {
			if link := multiple.Source.GetSubLink(); link.GetSubLinkType() == pg.SubLinkType_EXPR_SUBLINK {
				if multiple.Colno == 1 {
					subqueryFields = b.bindRowSubquery(s, link, int(multiple.Ncolumns))
				}
				values = append(values, b.values.coerceExplicitValue(subqueryFields[multiple.Colno-1], column))
				continue
			}
			fields := multiple.Source.GetRowExpr().GetArgs()
			if len(fields) != int(multiple.Ncolumns) {
				fail(sqlerror.SyntaxError, "number of columns does not match number of values")
			}
			node = fields[multiple.Colno-1]
		}
		values = append(values, b.bindColumnValue(s, node, column))
	}
	if slices.ContainsFunc(values, (*expr.Expr).HasStatefulCall) {
		// As in PostgreSQL, the assignments run in the order of the table's columns.
		row := assignColumns(make([]*expr.Expr, len(table.Columns)), ordinals, values)
		slices.Sort(ordinals)
		values = mapSlice(ordinals, func(ordinal int) *expr.Expr { return row[ordinal] })
	}
	return ordinals, values
}

// bindReturning completes result with a RETURNING list over row, the columns of the modified table.
func (b *binder) bindReturning(s *scope, row []*expr.Expr, targets []*pg.Node, result *boundStatement) {
	if len(targets) > 0 {
		returned := b.bindTargets(s.enterClause("RETURNING", 0), targets)
		values := mapSlice(listValues(returned), b.values.resolveOutput)
		result.Columns, result.Write.Returning = b.builder.describeColumns(returned, values), toRowExpressions(row, values)
	}
}
