package planner

import (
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
