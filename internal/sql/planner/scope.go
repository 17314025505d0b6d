package planner

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tessel/internal/expr"
	"tessel/internal/keys"
	"tessel/internal/schema"
	"tessel/internal/sql/parser"
	"tessel/internal/sql/planner/logical"
	"tessel/internal/sqlerror"
)

// namedValue is a column of a FROM item or of a select list.
type namedValue struct {
	name  string
	value *expr.Expr
	// isHidden excludes the column from * and from NATURAL JOIN.
	isHidden bool
}

// rangeEntry is a FROM item that a qualified column name can refer to.
type rangeEntry struct {
	// schemaName is empty if the item has an alias or is not a catalog relation.
	schemaName, name string
	columns          []namedValue
	// table is set for a stored table. columns then has one element for each ordinal.
	table *schema.Table
	// reference is the name of that table in the statement.
	reference *pg.RangeVar
	// subquery is set for a subquery, a view, a WITH item or a function.
	subquery *logical.Node
	// newIndexIDs is Relation.NewIndexIDs.
	newIndexIDs []keys.TableID
	// fieldNames is set for a catalog relation, whose whole row ignores the aliases of columns.
	fieldNames []string
	// isScalar is set for a function with one column, whose whole row is that column.
	isScalar bool
	// isNullable is set on the nullable side of an outer join.
	isNullable bool
}

// namespace holds the names that FROM items define.
type namespace struct {
	entries []*rangeEntry
	// columns holds the columns that need no qualifier, in the order of *.
	columns []namedValue
}

// conflictsWith reports whether one FROM clause cannot have both e and other. It can have two relations of one name without aliases.
func (e *rangeEntry) conflictsWith(other *rangeEntry) bool {
	return e.name == other.name && (e.schemaName == "" || other.schemaName == "" || e.schemaName == other.schemaName)
}

// merge returns the names of both namespaces.
func (n namespace) merge(other namespace) namespace {
	for _, entry := range other.entries {
		if entry.name != "" && slices.ContainsFunc(n.entries, entry.conflictsWith) {
			fail(sqlerror.DuplicateAlias, "table name %q specified more than once", entry.name)
		}
	}
	return namespace{slices.Concat(n.entries, other.entries), slices.Concat(n.columns, other.columns)}
}

// collectColumns returns every column that n names.
func (n namespace) collectColumns() logical.ColumnSet {
	values := listValues(n.columns)
	for _, entry := range n.entries {
		values = append(values, listValues(entry.columns)...)
	}
	return logical.CollectColumns(values...)
}

// scope is the context in which an expression is bound. It is immutable.
type scope struct {
	namespace
	// parent is the scope of the enclosing query, or nil.
	parent *scope
	// commonTable is the WITH item that this scope adds to its parent, or nil.
	commonTable *commonTable
	// query collects the aggregate and window calls. It is nil outside a SELECT.
	query  *queryState
	clause clause
	// isConditional is set within CASE and COALESCE, which may not evaluate an operand.
	isConditional bool
	// jsonRow and countedRow are nil, or the function argument that may be a row.
	jsonRow, countedRow *pg.Node
	// sharedClauses is nil, or holds the FILTER and the sort keys of an aggregate that is bound as several calls.
	sharedClauses map[*pg.Node]*expr.Expr
}

// clause is a syntactic position, which restricts what an expression may contain.
type clause struct {
	name   string
	allows feature
}

// feature is a set of expression constructs.
type feature uint8

const (
	subqueries feature = 1 << iota
	aggregates
	windowFunctions
	setFunctions
)

// enterClause returns s for the expressions of the named clause.
func (s *scope) enterClause(name string, allows feature) *scope {
	entered := *s
	entered.clause = clause{name, allows}
	return &entered
}

func (s *scope) enterConditional() *scope {
	entered := *s
	entered.isConditional = true
	return &entered
}

func (s *scope) allows(required feature) bool { return s.clause.allows&required != 0 }

// findColumn returns the value of the column called name, or nil.
func findColumn(columns []namedValue, name string) *expr.Expr {
	var found *expr.Expr
	for _, column := range columns {
		if column.name == name {
			if found != nil {
				fail(sqlerror.AmbiguousColumn, "column reference %q is ambiguous", name)
			}
			found = column.value
		}
	}
	return found
}

// findEntry returns the innermost FROM item that qualifier names, or nil.
func (s *scope) findEntry(qualifier []string) *rangeEntry {
	rejectIf(len(qualifier) > 2, "a reference with a database name")
	matches := func(entry *rangeEntry) bool {
		return entry.name == qualifier[len(qualifier)-1] && (len(qualifier) == 1 || entry.schemaName == qualifier[0])
	}
	for ; s != nil; s = s.parent {
		if index := slices.IndexFunc(s.entries, matches); index >= 0 {
			if slices.ContainsFunc(s.entries[index+1:], matches) {
				fail(sqlerror.AmbiguousAlias, "table reference %q is ambiguous", s.entries[index].name)
			}
			return s.entries[index]
		}
	}
	return nil
}

func (s *scope) resolveEntry(qualifier []string) *rangeEntry {
	entry := s.findEntry(qualifier)
	if entry == nil {
		fail(sqlerror.UndefinedTable, "missing FROM-clause entry for table %q", qualifier[len(qualifier)-1])
	}
	return entry
}

// resolveColumn returns the innermost column that reference names.
func (s *scope) resolveColumn(reference *pg.ColumnRef) *expr.Expr {
	names := parser.ListNames(reference.Fields)
	qualifier, name := names[:len(names)-1], names[len(names)-1]
	if len(qualifier) > 0 {
		value := findColumn(s.resolveEntry(qualifier).columns, name)
		if value == nil {
			fail(sqlerror.UndefinedColumn, "column %s does not exist", strings.Join(names, "."))
		}
		return value
	}
	value := s.findUnqualified(name)
	if value == nil {
		fail(sqlerror.UndefinedColumn, "column %q does not exist", name)
	}
	return value
}

// findUnqualified returns the innermost column called name, or nil.
func (s *scope) findUnqualified(name string) *expr.Expr {
	for ; s != nil; s = s.parent {
		if value := findColumn(s.columns, name); value != nil {
			return value
		}
	}
	return nil
}

func isStar(reference *pg.ColumnRef) bool {
	return reference != nil && reference.Fields[len(reference.Fields)-1].GetAStar() != nil
}

// expandStar returns the columns of * or name.*.
func (s *scope) expandStar(reference *pg.ColumnRef) []namedValue {
	columns := s.columns
	if qualifier := reference.Fields[:len(reference.Fields)-1]; len(qualifier) > 0 {
		columns = s.resolveEntry(parser.ListNames(qualifier)).columns
	} else if len(s.entries) == 0 {
		fail(sqlerror.SyntaxError, "SELECT * with no tables specified is not valid")
	}
	return slices.DeleteFunc(slices.Clone(columns), func(column namedValue) bool { return column.isHidden })
}

// renameColumns returns columns with the first visible ones renamed to aliases.
func renameColumns(tableName string, columns []namedValue, aliases []string) []namedValue {
	renamed := slices.Clone(columns)
	aliasIndex := 0
	for i := range renamed {
		if !renamed[i].isHidden && aliasIndex < len(aliases) {
			renamed[i].name = aliases[aliasIndex]
			aliasIndex++
		}
	}
	if aliasIndex < len(aliases) {
		fail(sqlerror.InvalidColumnReference, "table %q has %d columns available but %d columns specified", tableName, aliasIndex, len(aliases))
	}
	return renamed
}

// newNamespace returns the names of one FROM item after applying alias, which may be nil.
func newNamespace(entry rangeEntry, alias *pg.Alias) namespace {
	if entry.schemaName != "" {
		entry.fieldNames = mapSlice(entry.columns, func(column namedValue) string { return column.name })
	}
	if alias != nil {
		entry.schemaName, entry.name = "", alias.Aliasname
		entry.columns = renameColumns(entry.name, entry.columns, parser.ListNames(alias.Colnames))
	}
	return namespace{entries: []*rangeEntry{&entry}, columns: entry.columns}
}

func listValues(columns []namedValue) []*expr.Expr {
	return mapSlice(columns, func(column namedValue) *expr.Expr { return column.value })
}

// replaceValues returns columns with new values under the same names.
func replaceValues(columns []namedValue, values []*expr.Expr) []namedValue {
	replaced := slices.Clone(columns)
	for i := range replaced {
		replaced[i].value = values[i]
	}
	return replaced
}
