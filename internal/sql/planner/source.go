package planner

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tessel/internal/sql/parser"
	"tessel/internal/types"
)

// A source is an earlier state of the database, which the query of an INSERT reads. The target of the INSERT, with its
// defaults, checks, ON CONFLICT and RETURNING, belongs to the present.

// PlanWithSource is PlanWithSteps with the names of each INSERT's query in source.
func PlanWithSource(present, source Catalog, statement parser.Statement, parameterTypes []types.Type) (*Statement, error) {
	return planWithLabelParameters(parameterTypes, func(parameterTypes []types.Type) (*Statement, error) {
		if !HasModifyingWith(statement.Node) {
			return planStatement(source, statement, parameterTypes, planOptions{targetCatalog: present})
		}
		return planSteps(present, source, statement, parameterTypes)
	})
}

// HasInsertQuery reports whether statement, which may be nil, or an item of its WITH is an INSERT with a query or VALUES.
func HasInsertQuery(statement *pg.Node) bool {
	return isInsertWithQuery(statement) || slices.ContainsFunc((*getWithParts(statement).clause).GetCtes(), func(item *pg.Node) bool {
		return isInsertWithQuery(item.GetCommonTableExpr().Ctequery)
	})
}

func isInsertWithQuery(statement *pg.Node) bool {
	return statement.GetInsertStmt().GetSelectStmt() != nil
}

// findSourceReaders reports for each of parts, which are items as statements and then the main statement, whether it reads
// the source. Those are the INSERTs, and the SELECT items that they read, directly or through other SELECT items.
func findSourceReaders(parts, items []*pg.Node) []bool {
	readsSource := mapSlice(parts, isInsertWithQuery)
	for i, part := range slices.Backward(parts) {
		if !readsSource[i] {
			continue
		}
		counts := countReads(part)
		for j, item := range items[:i] {
			if parts[j].GetSelectStmt() != nil && counts[item.GetCommonTableExpr().Ctename] > 0 {
				readsSource[j] = true
			}
		}
	}
	return readsSource
}

// enterTargetCatalog resolves names in the catalog of the written table, and returns the function that restores the current one.
func (e *environment) enterTargetCatalog() (leave func()) {
	previous := e.catalog
	if e.presentCatalog != nil {
		e.catalog = e.presentCatalog
	}
	return func() { e.catalog = previous }
}
