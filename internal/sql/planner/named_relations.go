package planner

import (
	"tessel/internal/schema"
	"tessel/internal/sql/parser"
)

// Stored SQL depends on each relation that it names in a regclass literal, as in nextval('s').
// As in PostgreSQL, a name that is computed, such as 's'::text, is no dependency.

// ListRelationsInDefault returns the user relations that the default of column names.
func ListRelationsInDefault(catalog Catalog, column schema.Column) ([]string, error) {
	return listNamedRelations(catalog, func(b *binder) { b.bindDefault(column) })
}

// ListRelationsInCheck returns the user relations that a CHECK constraint of table names.
func ListRelationsInCheck(catalog Catalog, table *schema.Table, check schema.Check) ([]string, error) {
	return listNamedRelations(catalog, func(b *binder) { b.bindCheckCondition(table, must(parser.ParseExpression(check.Expression))) })
}

// ListRelationsInView returns the user relations that the query of a view names, also through other views.
func ListRelationsInView(catalog Catalog, query string) ([]string, error) {
	return listNamedRelations(catalog, func(b *binder) { b.bindStatement(must(parser.Parse(query))[0].Node) })
}

func listNamedRelations(catalog Catalog, bind func(*binder)) ([]string, error) {
	return runBinder(catalog, "", nil, func(b *binder) (names []string) {
		bind(b)
		for _, literal := range b.resolver.RelationLiterals {
			// A literal that is not a name is an object ID, or fails when it is evaluated.
			if parts, err := parser.ParseQualifiedName(literal); err == nil && (len(parts) == 1 || parts[len(parts)-2] == "public") {
				names = append(names, parts[len(parts)-1])
			}
		}
		return names
	})
}
