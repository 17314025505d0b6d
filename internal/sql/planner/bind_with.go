package planner

import (
	pg "github.com/pganalyze/pg_query_go/v6"

	"tessel/internal/sql/parser"
	"tessel/internal/sql/planner/logical"
	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

// commonTable is a WITH item. Each reference gets its own copy of the query, into
// which the optimizer pushes that reference's filters.
type commonTable struct {
	definition *pg.CommonTableExpr
	// outer is the scope of the definition.
	outer       *scope
	isRecursive bool
	// unusedCopy is the copy that validated the definition, until a reference takes it.
	unusedCopy *relation
	// recursion is set for the name of a recursive item within its own query.
	recursion *recursion
}

// recursion is the state of binding one WITH RECURSIVE item.
type recursion struct {
	// workTable is nil outside the recursive term.
	workTable    *relation
	isReferenced bool
}

// bindWith returns outer extended by the items of clause, which may be nil.
func (b *binder) bindWith(outer *scope, clause *pg.WithClause) *scope {
	names := map[string]bool{}
	for _, item := range clause.GetCtes() {
		definition := item.GetCommonTableExpr()
		rejectIf(definition.Ctequery.GetSelectStmt() == nil, "a data-modifying statement in WITH")
		rejectIf(definition.SearchClause != nil || definition.CycleClause != nil, "SEARCH or CYCLE in WITH")
		if names[definition.Ctename] {
			fail(sqlerror.DuplicateAlias, "WITH query name %q specified more than once", definition.Ctename)
		}
		names[definition.Ctename] = true
		table := &commonTable{definition: definition, outer: outer, isRecursive: clause.Recursive}
		table.unusedCopy = new(b.bindCommonTable(table))
		outer = &scope{parent: outer, commonTable: table}
	}
	return outer
}

func (s *scope) findCommonTable(name *pg.RangeVar) *commonTable {
	for ; s != nil && name.Schemaname == ""; s = s.parent {
		if s.commonTable != nil && s.commonTable.definition.Ctename == name.Relname {
			return s.commonTable
		}
	}
	return nil
}

func (b *binder) bindCommonTableReference(table *commonTable) relation {
	if state := table.recursion; state != nil {
		if state.workTable == nil || state.isReferenced {
			fail(sqlerror.InvalidRecursion, "recursive reference to query %q must appear once, in the right operand of its UNION", table.definition.Ctename)
		}
		state.isReferenced = true
		return *state.workTable
	}
	if query := table.unusedCopy; query != nil {
		table.unusedCopy = nil
		return *query
	}
	query := b.bindCommonTable(table)
	rejectIf(query.node.IsVolatile, "a second reference to a WITH query that calls a volatile function")
	return query
}

func (b *binder) bindCommonTable(table *commonTable) relation {
	definition, outer := table.definition, table.outer
	statement := definition.Ctequery.GetSelectStmt()
	rename := func(query relation) relation {
		query = b.projectRelation(query)
		query.columns = renameColumns(definition.Ctename, query.columns, parser.ListNames(definition.Aliascolnames))
		return query
	}
	if !table.isRecursive {
		return rename(b.bindCopy(outer, statement))
	}
	state := &recursion{}
	outer = &scope{parent: outer, commonTable: &commonTable{definition: definition, recursion: state}}
	if statement.Op != pg.SetOperation_SETOP_UNION {
		return rename(b.bindCopy(outer, statement))
	}

	operandScope := b.bindWith(outer, statement.WithClause)
	initial := rename(b.bindCopy(operandScope, statement.Larg))
	id := b.columns.NewColumn(types.Void)
	workColumns := b.columns.NewColumns(listValues(initial.columns))
	state.workTable = &relation{node: logical.New(logical.WorkTable{ID: id}, workColumns), columns: replaceValues(initial.columns, workColumns)}
	step := b.bindCopy(operandScope, statement.Rarg)
	if !state.isReferenced {
		return rename(b.bindCopy(outer, statement))
	}
	rejectIf(len(statement.SortClause) > 0 || statement.LimitCount != nil || statement.LimitOffset != nil || len(statement.LockingClause) > 0,
		"ORDER BY, LIMIT, OFFSET or FOR UPDATE on a recursive query")
	union := b.combineRelations(logical.SetOperation{Kind: logical.RecursiveUnion, IsAll: statement.All, WorkTable: id}, "UNION", initial, step)
	if !statement.All {
		rejectComparisonKeys("a recursive UNION without ALL", listValues(union.columns))
	}
	for i, column := range union.columns {
		if initialType := initial.columns[i].value.Type; column.value.Type.WithoutModifier() != initialType.WithoutModifier() {
			fail(sqlerror.DatatypeMismatch, "recursive query %q column %d has type %s in non-recursive term but type %s overall",
				definition.Ctename, i+1, initialType, column.value.Type)
		}
	}
	return union
}
