package planner

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tessel/internal/expr"
	"tessel/internal/sql/parser"
)

// subqueryKey identifies the occurrences of a subquery in one SELECT that have the same value.
type subqueryKey struct {
	syntax           string
	isAggregateInput bool
}

type sharedSubquery struct {
	value      *expr.Expr
	link       *pg.SubLink
	isVolatile bool
}

// bindSharedSubquery is bindSubquery, but returns the same expression for each repetition of link,
// so that the keys of GROUP BY, DISTINCT ON and ORDER BY equal the outputs that they repeat.
func (b *binder) bindSharedSubquery(s *scope, link *pg.SubLink) *expr.Expr {
	if s.query == nil || s.query.sharedSubqueries == nil || s.clause.name == "WHERE" || !s.allows(subqueries) {
		return b.bindSubquery(s, link)
	}
	key := subqueryKey{must(parser.EncodeTree(link)), s.clause.name == aggregateArguments || s.clause.name == "FILTER"}
	first, isRepeated := s.query.sharedSubqueries[key]
	if isRepeated && (!first.isVolatile || slices.Contains([]string{"GROUP BY", "DISTINCT ON", "ORDER BY"}, s.clause.name)) {
		if b.names.literals != nil {
			b.bindSubquery(s, link) // normalizeText must see the literals and names of each repetition.
		}
		if name, isScalar := b.subqueryNames[first.link]; isScalar {
			b.subqueryNames[link] = name
		}
		return first.value
	}
	volatileCallCount := b.values.volatileCallCount
	value := b.bindSubquery(s, link)
	if !isRepeated {
		s.query.sharedSubqueries[key] = sharedSubquery{value, link, b.values.volatileCallCount > volatileCallCount}
	}
	return value
}
