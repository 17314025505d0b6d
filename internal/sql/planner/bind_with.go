package planner

import (
	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/reflect/protoreflect"

	"tessel/internal/expr"
	"tessel/internal/sql/parser"
	"tessel/internal/sql/planner/logical"
	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

// commonTable is a WITH item. Unless it is materialized, each reference gets its own
// copy of the query, into which the optimizer pushes that reference's filters.
type commonTable struct {
	definition *pg.CommonTableExpr
	// outer is the scope of the definition.
	outer       *scope
	isRecursive bool
	// unusedCopy is the copy that validated the definition, until a reference takes it.
	unusedCopy *relation
	// materialized is set if every reference reads the stored rows of unusedCopy.
	materialized *materialization
	// recursion is set for the name of a recursive item within its own query.
	recursion *recursion
}

// recursion is the state of binding one WITH RECURSIVE item.
type recursion struct {
	// workTable is nil outside the recursive term.
	workTable    *relation
	isReferenced bool
}

// statementWithClause is a SELECT, INSERT, UPDATE or DELETE.
type statementWithClause interface {
	protoreflect.ProtoMessage
	GetWithClause() *pg.WithClause
}

// bindWith returns outer extended by the WITH items of statement.
func (b *binder) bindWith(outer *scope, statement statementWithClause) *scope {
	clause := statement.GetWithClause()
	if clause == nil {
		return outer
	}
	names, referenceCounts := map[string]bool{}, countReferences(statement)
	for _, item := range clause.Ctes {
		definition := item.GetCommonTableExpr()
		rejectIf(definition.Ctequery.GetSelectStmt() == nil, "a data-modifying statement in the WITH of a subquery, view, CREATE TABLE AS or query of a named snapshot")
		rejectIf(definition.SearchClause != nil || definition.CycleClause != nil, "SEARCH or CYCLE in WITH")
		if names[definition.Ctename] {
			fail(sqlerror.DuplicateAlias, "WITH query name %q specified more than once", definition.Ctename)
		}
		names[definition.Ctename] = true
		table := &commonTable{definition: definition, outer: outer, isRecursive: clause.Recursive}
		query := b.bindCommonTable(table)
		table.unusedCopy = &query
		if !clause.Recursive {
			// These names cannot refer to this item or a later one.
			for name, count := range countReferences(definition) {
				referenceCounts[name] -= count
			}
		}
		isShared, prefersCopies := referenceCounts[definition.Ctename] > 1, definition.Ctematerialized == pg.CTEMaterialize_CTEMaterializeNever
		isWorthStoring := isShared && containsOperator(query.node, isAggregate) && !prefersCopies
		mayCopiesDiffer := isShared && (mayVary(query.node) || b.builder.usesVaryingInitPlan(outer, query.node, prefersCopies))
		if query.node.IsVolatile || mayCopiesDiffer || isWorthStoring {
			table.materialized = b.builder.materialize(query.node, listValues(query.columns))
		}
		outer = &scope{parent: outer, commonTable: table}
	}
	return outer
}

// finishWith completes query, which was bound in inner, a result of bindWith(outer).
func (pb *planBuilder) finishWith(inner, outer *scope, query relation) relation {
	for ; inner != outer; inner = inner.parent {
		if stored := inner.commonTable.materialized; stored.isLocal() {
			query = pb.projectRelation(query)
			query.node = stored.enclose(query.node)
		}
	}
	return query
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
	query := table.unusedCopy
	switch {
	case table.materialized != nil:
		return b.builder.readWorkTable(table.materialized.table, query.columns)
	case query != nil:
		table.unusedCopy = nil
		return *query
	default:
		return b.bindCommonTable(table)
	}
}

// readWorkTable returns the rows of table as new columns with the names and types of columns.
func (pb *planBuilder) readWorkTable(table logical.WorkTable, columns []namedValue) relation {
	node := logical.New(table, pb.columns.NewColumns(listValues(columns)))
	for i, column := range node.Defined {
		pb.values.inheritDomain(column, columns[i].value)
	}
	return relation{node, replaceValues(columns, node.Defined)}
}

func (b *binder) bindCommonTable(table *commonTable) relation {
	defer b.calls.enterCallList(false)()
	definition, outer := table.definition, table.outer
	statement := definition.Ctequery.GetSelectStmt()
	rename := func(query relation) relation {
		query = b.builder.projectRelation(query)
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

	callCount := len(b.calls.statefulCalls)
	operandScope := b.bindWith(outer, statement)
	initial := rename(b.bindCopy(operandScope, statement.Larg))
	id := b.builder.columns.NewColumn(types.Void)
	state.workTable = new(b.builder.readWorkTable(logical.WorkTable{ID: id, RowCount: initial.node.RowCount}, initial.columns))
	step := b.bindCopy(operandScope, statement.Rarg)
	if !state.isReferenced {
		b.calls.statefulCalls = b.calls.statefulCalls[:callCount]
		return rename(b.bindCopy(outer, statement))
	}
	rejectIf(len(statement.SortClause) > 0 || statement.LimitCount != nil || statement.LimitOffset != nil || len(statement.LockingClause) > 0,
		"ORDER BY, LIMIT, OFFSET or FOR UPDATE on a recursive query")
	b.values.matchWorkTablePadding(initial.columns, step.columns)
	union := b.builder.combineRelations(logical.SetOperation{Kind: logical.RecursiveUnion, IsAll: statement.All, WorkTable: id}, "UNION", initial, step)
	if !statement.All {
		rejectComparisonKeys("a recursive UNION without ALL", listValues(union.columns))
	}
	for i, column := range union.columns {
		if initialType := initial.columns[i].value.Type; column.value.Type.WithoutModifier() != initialType.WithoutModifier() {
			fail(sqlerror.DatatypeMismatch, "recursive query %q column %d has type %s in non-recursive term but type %s overall",
				definition.Ctename, i+1, initialType, column.value.Type)
		}
	}
	return b.builder.finishWith(operandScope, outer, union)
}

// matchWorkTablePadding keeps the union from padding a character column that the work table has without padding.
func (vr *valueResolver) matchWorkTablePadding(initial, step []namedValue) {
	for i := range min(len(initial), len(step)) {
		initialType, stepType := initial[i].value.Type, step[i].value.Type
		if common, err := expr.SelectCommonType("UNION", initialType, stepType); err == nil && initialType.Kind == types.KindChar && common.Kind == types.KindChar {
			initial[i].value = must(vr.resolver.Coerce(initial[i].value, common, expr.Implicit))
			step[i].value = must(vr.resolver.Coerce(step[i].value, common, expr.Implicit))
		}
	}
}
