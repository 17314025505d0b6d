package planner

import (
	"cmp"
	"slices"
	"strconv"
	"sync/atomic"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"

	"tessel/internal/expr"
	"tessel/internal/plan"
	"tessel/internal/schema"
	"tessel/internal/sql/parser"
	"tessel/internal/sql/planner/logical"
	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

// No plan operator takes locks. The session locks the rows that a query has yielded, and passes rows
// back through virtual tables of these schemas. The name of such a table is an index, in decimal.
const (
	// RecheckSchema has the newest versions of the rows of each of Statement.Locks, or of the table of Statement.Write.
	RecheckSchema = "pg_recheck"
	// SubquerySchema has the result of each of Statement.LockingSubqueries.
	SubquerySchema = "pg_locked"

	// lockedRowCountEstimate makes the joins with such a table look up its few rows.
	lockedRowCountEstimate = 10
)

// Lock names the rows of one table that a SELECT ... FOR UPDATE or FOR SHARE locks.
type Lock struct {
	Table *schema.Table
	// KeyColumns holds the indexes of the primary key in a row of Statement.Query.
	KeyColumns []int
	// Key is set, as in PointWrite, if the table is the only FROM item and at most one of its rows can match.
	Key []*expr.Expr
	// IsShared is set for FOR SHARE and FOR KEY SHARE.
	IsShared   bool
	WaitPolicy pg.LockWaitPolicy
}

// RowLimit is the LIMIT and OFFSET of a locking SELECT.
type RowLimit struct {
	// Counts yields one row with the OFFSET and the LIMIT. Each is a bigint, and NULL if the clause is absent.
	Counts *Statement
	// HasCount is set unless there is only an OFFSET.
	HasCount bool
	// RunsOnce is set if Statement.Query must not run again for further rows, because it has side effects,
	// or also yields the peers of its last row for WITH TIES. A changed row is then a conflict.
	RunsOnce bool
}

// recheckPlanner holds what PlanRecheck needs. Few statements ever meet a changed row.
type recheckPlanner struct {
	statement      parser.Statement
	parameterTypes []types.Type
	options        planOptions
	planned        atomic.Pointer[Statement]
}

// PlanRecheck returns the statement with the tables that it locks or writes replaced by those of RecheckSchema.
// Its Query tells what the statement yields for the newest version of a row, with all other tables still at
// the statement's snapshot. catalog must be the one that s was planned with.
func (s *Statement) PlanRecheck(catalog Catalog) (*Statement, error) {
	if planned := s.recheck.planned.Load(); planned != nil {
		return planned, nil
	}
	planned, err := planStatement(catalog, s.recheck.statement, s.recheck.parameterTypes, s.recheck.options)
	s.recheck.planned.Store(planned)
	return planned, err
}

// bindNamedTable is bindTable for a reference in the statement's text.
func (b *binder) bindNamedTable(found *Relation, name *pg.RangeVar) source {
	bound := b.builder.bindTable(found, name.Alias)
	bound.entries[0].reference = name
	if index := slices.Index(b.recheckedTables, name); index >= 0 {
		table := &schema.Table{Name: strconv.Itoa(index), Columns: found.Table.Columns, PrimaryKey: found.Table.PrimaryKey}
		bound.node = logical.New(logical.Scan{Table: table, VirtualSchema: RecheckSchema, RowCount: lockedRowCountEstimate}, bound.node.Defined)
	}
	return bound
}

// storeForRecheck makes subquery an InitPlan if it is volatile and uncorrelated, so that a recheck reads the same rows.
func (b *binder) storeForRecheck(subquery relation) relation {
	isVolatile := subquery.node.IsVolatile || slices.ContainsFunc(listValues(subquery.columns), (*expr.Expr).IsVolatile)
	if !b.mayRecheck || !isVolatile {
		return subquery
	}
	if subquery = b.builder.projectRelation(subquery); b.builder.isCorrelated(subquery.node) {
		return subquery
	}
	stored := b.builder.materialize(subquery.node, listValues(subquery.columns))
	b.builder.initPlans[len(b.builder.initPlans)-1].AcceptsFilters = true
	return b.builder.readWorkTable(stored.table, subquery.columns)
}

// assignResultIDs marks the InitPlans whose results a recheck must reuse. It binds the same text, and so has them in the same order.
// Stored rows that are not volatile are computed again instead, which keeps no memory.
func (pb *planBuilder) assignResultIDs() {
	for i, initPlan := range pb.initPlans {
		if initPlan.Root.IsVolatile || initPlan.Kind != plan.InitPlanRows && mayInitPlanVary(initPlan) {
			pb.initPlans[i].ResultID = i + 1
		}
	}
}

// bindLocks completes the result of a SELECT with its locking clauses. FOR KEY SHARE takes the lock
// of FOR SHARE, and FOR NO KEY UPDATE that of FOR UPDATE.
func (b *binder) bindLocks(statement *pg.SelectStmt, state *queryState, result *boundStatement) {
	var entries []*rangeEntry
	for _, node := range statement.LockingClause {
		locking := node.GetLockingClause()
		for _, entry := range listLockedEntries(statement, locking, state) {
			if !slices.Contains(entries, entry) {
				entries, result.Locks = append(entries, entry), append(result.Locks, Lock{Table: entry.table, IsShared: true})
			}
			// As in PostgreSQL, the strongest of several clauses applies.
			lock := &result.Locks[slices.Index(entries, entry)]
			lock.IsShared = lock.IsShared && locking.Strength <= pg.LockClauseStrength_LCS_FORSHARE
			lock.WaitPolicy = max(lock.WaitPolicy, locking.WaitPolicy)
		}
	}
	for i, entry := range entries {
		lock := &result.Locks[i]
		for _, ordinal := range entry.table.PrimaryKey {
			lock.KeyColumns, result.outputs = append(lock.KeyColumns, len(result.outputs)), append(result.outputs, entry.columns[ordinal].value)
		}
		result.lockedTables = append(result.lockedTables, entry.reference)
	}
	if len(entries) == 0 {
		return
	}
	if scan, conditions := result.root.SplitScan(); scan != nil {
		key, _ := logical.MatchKeyPrefix(scan, conditions)
		if len(key) == len(entries[0].table.PrimaryKey) && logical.CollectColumns(key...).IsEmpty() && !slices.ContainsFunc(key, (*expr.Expr).IsVolatile) {
			result.Locks[0].Key = key
		}
	}
	if (statement.LimitOffset != nil || statement.LimitCount != nil) && !b.hasCandidateLimit {
		runsOnce := statement.LimitOption == pg.LimitOption_LIMIT_OPTION_WITH_TIES ||
			slices.ContainsFunc(b.calls.statefulCalls, func(call statefulCall) bool { return !call.isRead() && call.name != "nextval" })
		result.Limit = &RowLimit{HasCount: statement.LimitCount != nil, RunsOnce: runsOnce}
		rejectIf(runsOnce && slices.ContainsFunc(result.Locks, func(lock Lock) bool { return lock.WaitPolicy == pg.LockWaitPolicy_LockWaitSkip }),
			"SKIP LOCKED with a limit and a side effect other than nextval()")
	}
}

// listLockedEntries returns the FROM items whose rows a locking clause of statement locks.
func listLockedEntries(statement *pg.SelectStmt, locking *pg.LockingClause, state *queryState) []*rangeEntry {
	rejectIf(state == nil || state.isGrouped || len(state.windows) > 0 || len(state.setFunctions) > 0 || len(statement.DistinctClause) > 0,
		"FOR UPDATE with a set operation, VALUES, DISTINCT, grouping, or a window or set-returning function")
	locked := state.from.entries
	if len(locking.LockedRels) > 0 {
		from := &scope{namespace: state.from.namespace}
		locked = mapSlice(locking.LockedRels, func(name *pg.Node) *rangeEntry {
			if name.GetRangeVar().Schemaname != "" {
				fail(sqlerror.SyntaxError, "FOR UPDATE must specify unqualified relation names")
			}
			return from.resolveEntry([]string{name.GetRangeVar().Relname})
		})
	}
	for _, entry := range locked {
		rejectIf(entry.table == nil, "FOR UPDATE on a FROM item that is not a stored table")
		rejectIf(entry.isNullable, "FOR UPDATE on the nullable side of an outer join")
	}
	return locked
}

// planCandidates plans a locking SELECT with its LIMIT and OFFSET replaced by the parameter that Statement.Limit describes.
func (b *binder) planCandidates(statement parser.Statement, bound *Statement) *Statement {
	statement.Node = proto.CloneOf(statement.Node)
	query, options := statement.Node.GetSelectStmt(), b.planOptions
	bound.Limit.Counts = b.planCounts(statement, bound.ParameterTypes)
	query.LimitOffset, query.LimitCount = nil, pg.MakeParamRefNode(int32(len(bound.ParameterTypes)+1), -1)
	options.hasCandidateLimit = true
	planned := must(planStatement(b.catalog, statement, append(slices.Clip(bound.ParameterTypes), types.Int8), options))
	for variant := planned; variant != nil; variant = variant.Restricted {
		variant.ParameterTypes, variant.Limit, variant.ChangesSettings = bound.ParameterTypes, bound.Limit, bound.ChangesSettings
		variant.Dependencies, variant.Accesses, variant.UsesAllColumns = bound.Dependencies, bound.Accesses, bound.UsesAllColumns
	}
	return planned
}

// planCounts returns RowLimit.Counts for the SELECT statement.
func (b *binder) planCounts(statement parser.Statement, parameterTypes []types.Type) *Statement {
	query := statement.Node.GetSelectStmt()
	counts := &pg.SelectStmt{WithClause: query.WithClause}
	for _, count := range []*pg.Node{query.LimitOffset, query.LimitCount} {
		cast := &pg.TypeCast{
			Arg:      cmp.Or(count, &pg.Node{Node: &pg.Node_AConst{AConst: &pg.A_Const{Isnull: true}}}),
			TypeName: &pg.TypeName{Names: []*pg.Node{pg.MakeStrNode("int8")}},
		}
		counts.TargetList = append(counts.TargetList, pg.MakeResTargetNodeWithVal(&pg.Node{Node: &pg.Node_TypeCast{TypeCast: cast}}, -1))
	}
	return must(planStatement(b.catalog, newSelectStatement(counts, statement.Source), parameterTypes, planOptions{addsBarriers: true, withResults: b.withResults}))
}

func newSelectStatement(query *pg.SelectStmt, source string) parser.Statement {
	return parser.Statement{Node: &pg.Node{Node: &pg.Node_SelectStmt{SelectStmt: query}}, Source: source}
}

// bindLockingSubquery returns the virtual table with the result of statement, which runs by itself beforehand.
func (b *binder) bindLockingSubquery(outer *scope, statement *pg.SelectStmt) relation {
	rejectIf(len(b.names.expandingViews) > 0, "FOR UPDATE or FOR SHARE in a view")
	for name := range countReferences(statement) {
		rejectIf(outer.findCommonTable(&pg.RangeVar{Relname: name}) != nil, "a reference to an outer WITH item under FOR UPDATE or FOR SHARE")
	}
	columns, err := runBinder(b.catalog, b.source, nil, func(inner *binder) []Column {
		inner.resolver = b.resolver
		columns := inner.bindSelectStatement(statement).Columns
		b.names.accesses, b.hidesRows = append(b.names.accesses, inner.names.accesses...), b.hidesRows || inner.hidesRows
		b.names.dependencies = append(b.names.dependencies, inner.names.dependencies...)
		b.builder.usesAllColumns = b.builder.usesAllColumns || inner.builder.usesAllColumns
		for _, call := range inner.calls.statefulCalls {
			position := b.calls.getCallPosition()
			b.calls.statefulCalls = append(b.calls.statefulCalls, statefulCall{name: call.name, call: call.call, isInSubquery: true, start: position, end: position})
		}
		return columns
	})
	if code := sqlerror.GetCode(err); code == sqlerror.UndefinedColumn || code == sqlerror.UndefinedTable {
		b.bindQuery(outer, statement) // It fails unless the name is one of the outer query's.
		panic(newUnsupported("FOR UPDATE or FOR SHARE in a correlated subquery"))
	}
	if !slices.Contains(b.lockingSubqueries, statement) {
		b.lockingSubqueries = append(b.lockingSubqueries, statement)
	}
	name := strconv.Itoa(slices.Index(b.lockingSubqueries, statement))
	table := b.builder.bindTable(&Relation{Schema: SubquerySchema, Name: name, Columns: must(columns, err), RowCount: lockedRowCountEstimate}, nil)
	return relation{table.node, table.columns}
}

// planLocks plans the locking subqueries of bound, and prepares its recheck. It follows the binding, which infers the types of the parameters.
func (b *binder) planLocks(statement parser.Statement, bound *boundStatement) {
	if b.recheckedTables != nil {
		return
	}
	for _, subquery := range b.lockingSubqueries {
		planned, err := planStatement(b.catalog, newSelectStatement(subquery, statement.Source), bound.ParameterTypes, planOptions{addsBarriers: b.addsBarriers})
		bound.LockingSubqueries = append(bound.LockingSubqueries, must(planned, err))
	}
	if bound.lockedTables != nil {
		bound.recheck = &recheckPlanner{statement: statement, parameterTypes: bound.ParameterTypes, options: b.planOptions}
		bound.recheck.options.recheckedTables = bound.lockedTables
	}
}

// IsPointLock reports whether s locks one row by its primary key, and reads no other row.
func (s *Statement) IsPointLock() bool {
	return len(s.Locks) == 1 && s.Locks[0].Key != nil && len(s.Accesses) == 1
}

// ListLocks returns the Locks of s and of its Steps and LockingSubqueries, at any depth.
func (s *Statement) ListLocks() []Lock {
	locks := slices.Clip(s.Locks)
	if s.Limit != nil {
		locks = append(locks, s.Limit.Counts.ListLocks()...)
	}
	for _, step := range s.Steps {
		locks = append(locks, step.ListLocks()...)
	}
	for _, subquery := range s.LockingSubqueries {
		locks = append(locks, subquery.ListLocks()...)
	}
	return locks
}

// HasLockingClause reports whether statement or one of its subqueries has FOR UPDATE or FOR SHARE.
func HasLockingClause(statement *pg.Node) (isFound bool) {
	// The callback returns no error, and so neither does Range.
	_ = protorange.Range(statement.ProtoReflect(), func(path protopath.Values) error {
		if message, isMessage := path.Index(-1).Value.Interface().(protoreflect.Message); isMessage && !isFound {
			_, isFound = message.Interface().(*pg.LockingClause)
		}
		return nil
	})
	return isFound
}
