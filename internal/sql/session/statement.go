package session

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tessel/internal/exec"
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
	query    *pg.Node
	lastPlan atomic.Pointer[cachedPlan]
	tracked  *activity.Statement
	// visibleText is the start of getVisibleText, in an allocation of its own.
	visibleText string
	// history is exec.Options.History.
	history exec.History
	// sizeBytes estimates the memory of the syntax tree and the plan.
	sizeBytes int64
}

// cachedPlan is valid for one catalog snapshot and search path.
type cachedPlan struct {
	*planner.Statement
	snapshot             *catalog.Snapshot
	statisticsGeneration uint64
	// schemas holds those of the search path that exist.
	schemas []string
	// target is the table that the statement writes, or nil.
	target       *catalog.Relation
	requirements []requirement
	// isRestricted is set if Statement is the Restricted one of the cached plan.
	isRestricted bool
	// isSelfContained is the result of the function of that name.
	isSelfContained bool
}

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
	created.visibleText = strings.Clone(parser.Truncate(created.getVisibleText(), maxDescribedBytes))
	return created
}

// isData reports whether the statement is a SELECT, INSERT, UPDATE or DELETE.
func (s *statement) isData() bool { return s.query != nil && s.query == s.Node }

// isReadOnly reports whether the statement is certain not to write rows.
func (s *statement) isReadOnly() bool {
	if query := s.query.GetSelectStmt(); query != nil {
		return len(query.LockingClause) == 0 && s.Node.GetCreateTableAsStmt() == nil
	}
	return s.Node.GetVariableShowStmt() != nil || s.Node.GetVariableSetStmt() != nil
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

// getPlan returns the plan of statement.query in snapshot.
func (e *Engine) getPlan(ctx context.Context, statement *statement, snapshot *catalog.Snapshot, path catalog.SearchPath) (*cachedPlan, error) {
	var buffer [4]string
	generation, schemas := e.config.Catalog.GetStatisticsGeneration(), path.AppendSchemas(buffer[:0], snapshot)
	if cached := statement.lastPlan.Load(); cached != nil && cached.snapshot == snapshot && cached.statisticsGeneration == generation && slices.Equal(cached.schemas, schemas) {
		return cached, nil
	}
	cached, err := createPlan(statement, e.newNameResolver(ctx, snapshot, path))
	if err == nil {
		cached.statisticsGeneration, cached.schemas = generation, slices.Clone(schemas)
		statement.lastPlan.Store(cached)
	}
	return cached, err
}

func createPlan(statement *statement, names *nameResolver) (*cachedPlan, error) {
	snapshot := names.getSnapshot()
	planned, err := planner.Plan(names, parser.Statement{Node: statement.query, Source: statement.Source}, statement.declaredTypes)
	if err != nil {
		return nil, err
	}
	cached := &cachedPlan{Statement: planned, snapshot: snapshot, requirements: listRequirements(planned, snapshot), isSelfContained: isSelfContained(planned)}
	if planned.Write != nil {
		cached.target = snapshot.LookupTable(planned.Write.Table)
	}
	return cached, nil
}
