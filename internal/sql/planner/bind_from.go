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
	"tessel/internal/sqlerror"
)

const (
	// Row counts for relations without an estimate.
	defaultTableRowCount   = 10_000
	defaultVirtualRowCount = 100
	maxViewDepth           = 64
)

// source is a bound FROM item. Every value in its namespace is an output of node.
type source struct {
	node *logical.Node
	namespace
}

// bindFrom joins items to initial, which may be the zero source. outer is the
// scope of the enclosing query.
func (b *binder) bindFrom(outer *scope, initial source, items []*pg.Node) source {
	from := initial
	for _, item := range items {
		next := b.bindFromItem(outer, from.namespace, item)
		if from.node != nil {
			next.node = logical.NewJoin(plan.InnerJoin, from.node, next.node)
		}
		from = source{next.node, from.merge(next.namespace)}
	}
	if from.node == nil {
		from.node = logical.NewSingleRow()
	}
	return from
}

// bindFromItem binds one FROM item. A lateral item also sees the names in preceding.
func (b *binder) bindFromItem(outer *scope, preceding namespace, item *pg.Node) source {
	enclosing := b.current
	b.current = item
	b.countRelation()
	defer b.calls.enterCallList(item == b.calls.outputSource)()
	lateral := &scope{parent: outer, namespace: preceding, clause: clause{name: "FROM"}}
	var bound source
	switch n := item.Node.(type) {
	case *pg.Node_RangeVar:
		bound = b.bindRangeVar(outer, n.RangeVar)
	case *pg.Node_JoinExpr:
		bound = b.bindJoin(outer, preceding, n.JoinExpr)
	case *pg.Node_RangeSubselect:
		if n.RangeSubselect.Lateral {
			outer = lateral
		}
		query := b.storeForRecheck(b.bindSelect(outer, n.RangeSubselect.Subquery.GetSelectStmt()))
		bound = b.builder.newSource(query, rangeEntry{}, n.RangeSubselect.Alias)
	case *pg.Node_RangeFunction:
		bound = b.bindRangeFunction(lateral.enterClause("functions in FROM", subqueries), n.RangeFunction)
	case *pg.Node_RangeTableSample:
		bound = b.bindTableSample(outer, n.RangeTableSample)
	default:
		panic(newUnsupportedNode(item))
	}
	b.current = enclosing
	return bound
}

// newSource makes query a FROM item with the names of entry and alias.
func (pb *planBuilder) newSource(query relation, entry rangeEntry, alias *pg.Alias) source {
	query = pb.projectRelation(query)
	// Grouping sets treat equal columns as one, so a repeated column gets a copy.
	var copies, originals []*expr.Expr
	values := listValues(query.columns)
	for i, value := range values {
		if logical.FindColumn(values[:i], value.Index) >= 0 {
			values[i] = pb.values.inheritDomain(pb.columns.NewColumn(value.Type), value)
			copies, originals = append(copies, values[i]), append(originals, value)
		}
	}
	query.node, entry.columns = logical.NewProject(query.node, copies, originals), replaceValues(query.columns, values)
	entry.subquery = query.node
	return source{query.node, newNamespace(entry, alias)}
}

func (b *binder) bindRangeVar(outer *scope, name *pg.RangeVar) source {
	if table := outer.findCommonTable(name); table != nil {
		return b.builder.newSource(b.bindCommonTableReference(table), rangeEntry{name: name.Relname}, name.Alias)
	}
	found := b.lookupRelation(name, privilege.Select)
	if !found.IsStored && found.Name == settingsTableName {
		b.calls.statefulCalls = append(b.calls.statefulCalls, statefulCall{name: settingsTableName, start: b.calls.getCallPosition()})
	}
	if found.ViewQuery != "" {
		return b.builder.recordOrigins(found, b.builder.newSource(b.bindView(found), rangeEntry{schemaName: found.Schema, name: found.Name}, name.Alias))
	}
	if found.Partitions != nil && !name.Inh {
		found = new(*found)
		found.Partitions = found.Partitions.WithoutMembers() // ONLY
	}
	return b.bindNamedTable(found, name)
}

func (b *binder) lookupRelation(name *pg.RangeVar, required privilege.Set) *Relation {
	rejectIf(name.Catalogname != "", "a reference with a database name")
	if result := b.withResults[name.Relname]; result != nil && name.Schemaname == WithSchema && required == privilege.Select {
		return result
	}
	found := b.names.findRelation(name.Schemaname, name.Relname)
	if found == nil {
		qualified := name.Relname
		if name.Schemaname != "" {
			qualified = name.Schemaname + "." + qualified
		}
		fail(sqlerror.UndefinedTable, "relation %q does not exist", qualified)
	}
	if b.names.needsQualifier(name.Schemaname, found) {
		b.names.edits.Relations[name] = found.Schema
	}
	if !slices.ContainsFunc(b.names.dependencies, found.hasSameName) {
		b.names.dependencies = append(b.names.dependencies, found)
	}
	b.names.recordAccess(found, required)
	return found
}

func (r *Relation) hasSameName(other *Relation) bool {
	return r.Schema == other.Schema && r.Name == other.Name && r.IsInSource == other.IsInSource
}

// bindTable returns the scan of a stored or virtual table.
func (pb *planBuilder) bindTable(found *Relation, alias *pg.Alias) source {
	scan := logical.Scan{Table: found.Table, RowCount: defaultTableRowCount, Statistics: found.Statistics, Partitions: found.Partitions}
	if found.Table == nil {
		scan = logical.Scan{Table: &schema.Table{Name: found.Name}, VirtualSchema: found.Schema, RowCount: defaultVirtualRowCount}
		for _, column := range found.Columns {
			scan.Table.AddColumn(schema.Column{Name: column.Name, Type: column.Type, IsHidden: column.Name == TableOIDColumn})
		}
	}
	if slices.ContainsFunc(scan.Table.Indexes, schema.Index.IsComputed) {
		scan.Indexes = must(BindComputedValues(scan.Table)).Indexes
	}
	if found.RowCount > 0 {
		scan.RowCount = found.RowCount
	}
	columns := mapSlice(scan.Table.Columns, func(column schema.Column) namedValue {
		return namedValue{column.Name, pb.values.recordDomain(pb.columns.NewColumn(column.Type), column.Domain), column.IsHidden}
	})
	pb.usesAllColumns = pb.usesAllColumns || len(alias.GetColnames()) > 0
	entry := rangeEntry{schemaName: found.Schema, name: found.Name, columns: columns, table: found.Table, newIndexIDs: found.NewIndexIDs}
	return pb.recordOrigins(found, source{logical.New(scan, listValues(columns)), newNamespace(entry, alias)})
}

func (b *binder) bindView(view *Relation) relation {
	if slices.ContainsFunc(b.names.expandingViews, view.hasSameName) {
		fail(sqlerror.InvalidObjectDefinition, "infinite recursion detected in view %q", view.Name)
	}
	if len(b.names.expandingViews) == maxViewDepth {
		fail(sqlerror.StatementTooComplex, "views are nested more than %d levels deep", maxViewDepth)
	}
	statements := must(parser.Parse(b.values.chargeStoredText(view.ViewQuery)))
	if len(statements) != 1 || statements[0].Node.GetSelectStmt() == nil {
		fail(sqlerror.InvalidObjectDefinition, "definition of view %q is not one SELECT statement", view.Name)
	}
	b.names.expandingViews = append(b.names.expandingViews, view)
	subqueryCount := len(b.builder.initPlans) + len(b.builder.deferred) // These are not part of query.node.
	query := bindStored(b, func() relation { return b.bindCopy(nil, statements[0].Node.GetSelectStmt()) })
	b.names.expandingViews = b.names.expandingViews[:len(b.names.expandingViews)-1]
	query.columns = renameColumns(view.Name, query.columns, mapSlice(view.Columns, func(column Column) string { return column.Name }))
	if view.IsStored && (mayDiscardRows(query.node) || len(b.builder.initPlans)+len(b.builder.deferred) > subqueryCount) {
		if b.hidesRows = true; b.addsBarriers {
			query = b.builder.projectRelation(query)
			query.node = logical.New(logical.Barrier{}, nil, query.node)
		}
	}
	return b.storeForRecheck(query)
}

// mayDiscardRows reports whether node is more than a projection of one source.
func mayDiscardRows(node *logical.Node) bool {
	if _, isProject := node.Operator.(logical.Project); isProject {
		return mayDiscardRows(node.Inputs[0])
	}
	return len(node.Inputs) > 0
}

// bindCopy binds one of possibly many uses of the query of a view or WITH item.
func (b *binder) bindCopy(outer *scope, statement *pg.SelectStmt) relation {
	columnCount := b.builder.columns.CountColumns()
	query := b.bindSelect(outer, statement)
	b.values.chargeExpansion(query.node.Size + b.builder.columns.CountColumns() - columnCount)
	return query
}
