package planner

import (
	pg "github.com/pganalyze/pg_query_go/v6"

	"tessel/internal/schema"
	"tessel/internal/sql/parser"
)

// Stored SQL depends on each relation that it names in a regclass literal, as in nextval('s').
// As in PostgreSQL, a name that is computed, such as 's'::text, is no dependency.

// ListRelationsInDefault returns the user relations that the default of column names.
func ListRelationsInDefault(catalog Catalog, column schema.Column) ([]QualifiedName, error) {
	return listNamedRelations(catalog, func(b *binder) { b.bindDefault(column) })
}

// ListRelationsInCheck returns the user relations that a CHECK constraint of table names.
func ListRelationsInCheck(catalog Catalog, table *schema.Table, check schema.Check) ([]QualifiedName, error) {
	return listNamedRelations(catalog, func(b *binder) { b.bindCheckCondition(table, must(parser.ParseExpression(check.Expression))) })
}

// ListRelationsInView returns the user relations that the query of a view names, also through other views.
func ListRelationsInView(catalog Catalog, query string) ([]QualifiedName, error) {
	return listNamedRelations(catalog, func(b *binder) { b.bindStatement(must(parser.Parse(query))[0].Node) })
}

func listNamedRelations(catalog Catalog, bind func(*binder)) ([]QualifiedName, error) {
	return runBinder(catalog, "", nil, func(b *binder) []QualifiedName {
		b.names.isStored = true
		bind(b)
		return b.names.namedRelations
	})
}

// RenameInView returns the stored query of a view with newNames in its regclass literals.
func RenameInView(catalog Catalog, query string, newNames map[QualifiedName]string) (string, error) {
	return runBinder(catalog, "", nil, func(b *binder) string {
		b.names.isStored, b.names.newNames = true, newNames
		return b.names.normalizeText(nil, parser.ParseQuery, query, func(node *pg.Node) { b.bindStatement(node) })
	})
}

// RenameInTable is RenameInView for a copy of a stored table.
func RenameInTable(catalog Catalog, table *schema.Table, newNames map[QualifiedName]string) (*schema.Table, error) {
	return runBinder(catalog, "", nil, func(b *binder) *schema.Table {
		renamed := table.Clone()
		b.names.newNames = newNames
		b.normalizeTable(nil, renamed, table)
		return renamed
	})
}

// ListTypesInTable returns the user types that the expressions of table name.
func ListTypesInTable(catalog Catalog, table *schema.Table) ([]QualifiedName, error) {
	return runBinder(catalog, "", nil, func(b *binder) []QualifiedName {
		b.normalizeTable(nil, table.Clone(), table)
		return b.names.namedTypes
	})
}

// ListTypesInView returns the user types that the query of a view names, also through other views.
func ListTypesInView(catalog Catalog, query string) ([]QualifiedName, error) {
	return runBinder(catalog, "", nil, func(b *binder) []QualifiedName {
		b.names.isStored = true
		b.bindStatement(must(parser.ParseQuery(query)))
		return b.names.namedTypes
	})
}

// ListGroupedTablesInView returns the tables without whose primary key the query of a view would be invalid.
func ListGroupedTablesInView(catalog Catalog, query string) ([]QualifiedName, error) {
	return runBinder(catalog, "", nil, func(b *binder) []QualifiedName {
		b.names.isStored = true
		b.bindStatement(must(parser.ParseQuery(query)))
		return b.names.groupedTables
	})
}
