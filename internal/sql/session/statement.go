package session

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"weak"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tessel/internal/exec"
	"tessel/internal/expr"
	"tessel/internal/keys"
	"tessel/internal/sql/activity"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/parser"
	"tessel/internal/sql/planner"
	"tessel/internal/types"
)

// statement is a parsed statement with its last plan. Sessions share it.
type statement struct {
	parser.Statement
	// declaredTypes holds the parameter types that the client gave. The zero type is inferred.
	declaredTypes []types.Type
	// query is what the planner plans: the statement itself, or the query of an EXPLAIN, DECLARE,
	// COPY or CREATE TABLE AS. It is nil if there is nothing to plan.
	query *pg.Node
	// hasLockingClause requires query.
	hasLockingClause func() bool
	// hasSteps is set if query has a data-modifying WITH.
	hasSteps bool
	lastPlan atomic.Pointer[cachedPlan]
	tracked  *activity.Statement
	history  exec.History
	// visibleText is the start of getVisibleText, in memory of its own.
	visibleText string
	// sizeBytes estimates the memory of the syntax tree and the plan.
	sizeBytes int64
	// holderCount is the number of names under which sessions have prepared the statement.
	holderCount atomic.Int64
}

// cachedPlan is valid for one catalog snapshot.
type cachedPlan struct {
	*planner.Statement
	// snapshot is weak, because the plan stays cached when it is outdated.
	snapshot weak.Pointer[catalog.Snapshot]
	// path has given the results of lookups.
	path    catalog.SearchPath
	lookups []nameLookup
	// relations holds the stored Dependencies.
	relations            []*catalog.Relation
	statisticsGeneration uint64
	// tableIDs has the relation IDs of the tables among them.
	tableIDs []keys.TableID
	// target is the table that the statement writes, or nil.
	target          *catalog.Relation
	requirements    []requirement
	vectorNodeCount int
	clockReadings   expr.ClockReading
	// isRestricted is set if Statement is the Restricted one of the cached plan.
	isRestricted bool
}

// hasQuery reports whether the statement may read rows other than by locking their keys.
func (p *cachedPlan) hasQuery() bool { return p.Query != nil || len(p.Steps) > 0 }

func newStatement(parsed parser.Statement, declaredTypes []types.Type) *statement {
	created := &statement{Statement: parsed, declaredTypes: declaredTypes, tracked: activity.NewStatement(parsed.Text)}
	switch node := parsed.Node.GetNode().(type) {
	case *pg.Node_SelectStmt, *pg.Node_InsertStmt, *pg.Node_UpdateStmt, *pg.Node_DeleteStmt:
		created.query = parsed.Node
	case *pg.Node_ExplainStmt:
		created.query = node.ExplainStmt.Query
	case *pg.Node_DeclareCursorStmt:
		created.query = node.DeclareCursorStmt.Query
	case *pg.Node_CreateTableAsStmt:
		created.query = node.CreateTableAsStmt.Query
	case *pg.Node_CopyStmt:
		created.query = getCopyQuery(node.CopyStmt)
	}
	created.hasSteps = planner.HasModifyingWith(created.query)
	created.hasLockingClause = sync.OnceValue(func() bool { return planner.HasLockingClause(created.query) })
	created.visibleText = strings.Clone(parser.Truncate(created.getVisibleText(), maxDescribedBytes))
	return created
}

// isData reports whether the statement is a SELECT, INSERT, UPDATE or DELETE.
func (s *statement) isData() bool { return s.query != nil && s.query == s.Node }

// isReadOnly reports whether the statement is certain not to write rows.
func (s *statement) isReadOnly() bool {
	if query := s.query.GetSelectStmt(); query != nil {
		return s.Node.GetCreateTableAsStmt() == nil && !s.hasSteps && !s.hasLockingClause()
	}
	return s.Node.GetVariableShowStmt() != nil || s.Node.GetVariableSetStmt() != nil
}

// isWriteWithoutRows reports whether the statement is an INSERT, UPDATE or DELETE without RETURNING.
func (s *statement) isWriteWithoutRows() bool {
	return s.isData() && !s.hasSteps && s.Node.GetSelectStmt() == nil &&
		len(s.Node.GetInsertStmt().GetReturningList())+len(s.Node.GetUpdateStmt().GetReturningList())+len(s.Node.GetDeleteStmt().GetReturningList()) == 0
}

func (s *statement) getTransactionKind() pg.TransactionStmtKind {
	return s.Node.GetTransactionStmt().GetKind()
}

// isAllowedAfterFailure reports whether the statement may run in a failed transaction.
func (s *statement) isAllowedAfterFailure() bool {
	switch s.getTransactionKind() {
	case pg.TransactionStmtKind_TRANS_STMT_COMMIT, pg.TransactionStmtKind_TRANS_STMT_ROLLBACK, pg.TransactionStmtKind_TRANS_STMT_ROLLBACK_TO:
		return true
	default:
		return s.Node == nil
	}
}

// newCachedPlan returns planned with its relations in snapshot: with isSource those of its source, and otherwise the others.
func newCachedPlan(planned *planner.Statement, snapshot *catalog.Snapshot, isSource bool) *cachedPlan {
	cached := &cachedPlan{
		Statement: planned, requirements: listRequirements(planned, snapshot, isSource),
		clockReadings: planned.Query.ListClockReadings(), vectorNodeCount: planned.Query.CountVectorNodes(),
	}
	for _, dependency := range planned.Dependencies {
		if !dependency.IsStored || dependency.IsInSource != isSource {
			continue
		}
		dependency.Statistics = nil // Only planning needs them, and a cached plan would keep evicted ones in memory.
		cached.relations = append(cached.relations, snapshot.Lookup(dependency.Schema, dependency.Name))
		if dependency.Table != nil {
			cached.tableIDs = append(cached.tableIDs, snapshot.LookupTable(dependency.Table).ID)
		}
	}
	if planned.Write != nil && !isSource {
		cached.target = snapshot.LookupTable(planned.Write.Table)
	}
	return cached
}

// getPlan returns the plan of statement.query in snapshot.
func (e *Engine) getPlan(ctx context.Context, statement *statement, snapshot *catalog.Snapshot, path catalog.SearchPath) (*cachedPlan, error) {
	generation := e.config.Catalog.Estimator.GetStatisticsGeneration()
	if cached := statement.lastPlan.Load(); cached != nil && cached.snapshot.Value() == snapshot && cached.statisticsGeneration == generation &&
		cached.isValidFor(snapshot, path) {
		return cached, nil
	}
	names := e.newPlanningResolver(ctx, snapshot, path)
	defer names.memory.Clear()
	query := parser.Statement{Node: statement.query, Source: statement.Source}
	planned, err := planner.PlanWithSteps(names, query, statement.declaredTypes)
	if err == nil && planned.ChangesSettings {
		names.hasVolatileSettings = true
		planned, err = planner.PlanWithSteps(names, query, statement.declaredTypes)
	}
	if err != nil {
		return nil, err
	}
	cached := newCachedPlan(planned, snapshot, false)
	cached.snapshot, cached.path, cached.lookups, cached.statisticsGeneration = weak.Make(snapshot), path, names.lookups, generation
	statement.lastPlan.Store(cached)
	e.statements.dropOutdatedPlans(cached)
	if expansionBytes := names.memory.GetUsed(); expansionBytes > statement.sizeBytes {
		e.statements.addLargePlan(statement, expansionBytes)
	}
	return cached, nil
}
