package planner

import (
	"time"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tessel/internal/expr"
	"tessel/internal/schema"
	"tessel/internal/sql/parser"
	"tessel/internal/types"
)

// A literal such as '2026-01-01' as a timestamptz, or 'today', depends on the time zone or the clock. In SQL that
// the catalog stores, it must mean the same to every session, so its value at the definition replaces it.

// NormalizeViewLiterals returns the text of query with such literals evaluated in environment.
func NormalizeViewLiterals(catalog Catalog, environment *expr.Environment, query string) (string, error) {
	return runBinder(catalog, "", nil, func(b *binder) string {
		node := must(parser.Parse(query))[0].Node
		b.normalizeLiterals(environment, func() { b.bindStatement(node) })
		return must(parser.FormatStatement(node))
	})
}

// NormalizeTableLiterals binds the defaults and checks of table, and rewrites such literals in them.
func NormalizeTableLiterals(catalog Catalog, environment *expr.Environment, table *schema.Table) error {
	_, err := runBinder(catalog, "", nil, func(b *binder) struct{} {
		normalize := func(text *string, bind func(*pg.Node)) {
			node := must(parser.ParseExpression(*text))
			if b.normalizeLiterals(environment, func() { bind(node) }) {
				*text = must(parser.FormatExpression(node))
			}
		}
		for i, column := range table.Columns {
			if column.Default != "" {
				normalize(&table.Columns[i].Default, func(node *pg.Node) { b.bindDefaultExpression(node, column) })
			}
		}
		for i := range table.Checks {
			normalize(&table.Checks[i].Expression, func(node *pg.Node) { b.bindCheckCondition(table, node) })
		}
		return struct{}{}
	})
	return err
}

// normalizeLiterals modifies the syntax tree that bind binds, and reports whether it has changed.
func (b *binder) normalizeLiterals(environment *expr.Environment, bind func()) bool {
	b.literals, b.resolver.DeferredLiteralCasts = map[*expr.Expr]*pg.A_Const{}, nil
	bind()
	for _, cast := range b.resolver.DeferredLiteralCasts {
		if text := b.literals[cast.Arguments[0]].GetSval(); text != nil {
			text.Sval = types.FormatText(cast.Type, must(cast.Evaluate(environment, nil)), time.UTC)
		}
	}
	return len(b.resolver.DeferredLiteralCasts) > 0
}
