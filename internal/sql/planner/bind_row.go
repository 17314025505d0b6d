package planner

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tessel/internal/expr"
	"tessel/internal/plan"
	"tessel/internal/sql/parser"
	"tessel/internal/types"
)

// There is no row type. A row is valid as the argument of a few functions, for
// which a scalar can stand in: its JSON text, or for count its comparison key.

// allowRowArgument returns the scope for the arguments of call, a call of name.
func (s *scope) allowRowArgument(name string, call *pg.FuncCall) *scope {
	if len(call.Args) != 1 {
		return s
	}
	entered := *s
	switch name {
	case "to_json", "to_jsonb", "row_to_json", "json_agg", "jsonb_agg":
		entered.jsonRow = call.Args[0]
	case string(plan.Count):
		entered.countedRow = call.Args[0]
	}
	return &entered
}

// findWholeRow returns the FROM item if reference is name.*, or a name that no column has.
func (s *scope) findWholeRow(reference *pg.ColumnRef) *rangeEntry {
	names := parser.ListNames(reference.GetFields())
	switch {
	case isStar(reference) && len(names) > 1:
		return s.findEntry(names[:len(names)-1])
	case len(names) == 1 && s.findUnqualified(names[0]) == nil:
		return s.findEntry(names)
	default:
		return nil
	}
}

// hasJSONRow reports whether the argument of the enclosing JSON function is a row.
func (s *scope) hasJSONRow() bool {
	entry := s.findWholeRow(s.jsonRow.GetColumnRef())
	return entry != nil && !entry.isScalar
}

// bindColumnReference binds node, a column or a whole row.
func (pb *planBuilder) bindColumnReference(s *scope, node *pg.Node) *expr.Expr {
	entry := s.findWholeRow(node.GetColumnRef())
	if entry == nil {
		return s.resolveColumn(node.GetColumnRef())
	}
	if entry.isScalar {
		return entry.columns[0].value
	}
	if pb.usesAllColumns = true; node == s.countedRow {
		return pb.bindCountedRow(entry)
	}
	rejectIf(node != s.jsonRow, "a whole-row reference")
	var arguments []*expr.Expr
	for i, column := range entry.columns {
		if entry.fieldNames != nil {
			column.name = entry.fieldNames[i]
		}
		if !column.isHidden {
			arguments = append(arguments, expr.NewConstant(types.NewString(column.name), types.Text), column.value)
		}
	}
	return pb.nullifyUnmatchedRow(entry, must(pb.resolver.CallInternal(expr.RowJSON, arguments...)))
}

// nullifyUnmatchedRow returns value, or NULL where an outer join has no row of entry.
func (pb *planBuilder) nullifyUnmatchedRow(entry *rangeEntry, value *expr.Expr) *expr.Expr {
	if !entry.isNullable {
		return value
	}
	return expr.NewGuarded(expr.NewNot(expr.NewIsNull(pb.findNeverNullColumn(entry))), value)
}

func (pb *planBuilder) findNeverNullColumn(entry *rangeEntry) *expr.Expr {
	if entry.table != nil {
		return entry.columns[entry.table.PrimaryKey[0]].value
	}
	if entry.subquery != nil {
		for _, column := range pb.columns.ListColumns(entry.subquery.Outputs) {
			if entry.subquery.IsNeverNull(column) {
				return column
			}
		}
	}
	panic(newUnsupported("a whole-row reference without a NOT NULL column of a table on the nullable side of an outer join"))
}

// bindRowValue binds node, a row constructor outside a comparison.
func (b *binder) bindRowValue(s *scope, node *pg.Node) *expr.Expr {
	rejectIf(node != s.countedRow, "a row value outside a comparison")
	return b.values.encodeRowKey(mapSlice(b.bindRow(s, node), b.values.resolveUnknown))
}

func (vr *valueResolver) encodeRowKey(fields []*expr.Expr) *expr.Expr {
	requireComparable(fields...)
	return must(vr.resolver.CallInternal(expr.RowKey, mapSlice(fields, expr.NewComparisonKey)...))
}

// bindCountedRow returns a value that is equal for equal rows of entry, and NULL where an outer join has no row.
func (pb *planBuilder) bindCountedRow(entry *rangeEntry) *expr.Expr {
	if entry.table != nil && len(entry.table.PrimaryKey) == 1 {
		if key := entry.columns[entry.table.PrimaryKey[0]]; !key.isHidden {
			return key.value
		}
	}
	isOmitted := func(column namedValue) bool { return column.isHidden }
	return pb.nullifyUnmatchedRow(entry, pb.values.encodeRowKey(listValues(slices.DeleteFunc(slices.Clone(entry.columns), isOmitted))))
}
