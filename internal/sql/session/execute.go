package session

import (
	"context"
	"slices"
	"time"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tessel/internal/expr"
	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/sql/activity"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/planner"
	"tessel/internal/sql/session/dml"
	"tessel/internal/sql/session/foreignkey"
	"tessel/internal/sql/session/sqltxn"
	"tessel/internal/sqlerror"
	"tessel/internal/subscription"
	"tessel/internal/syncutil"
	"tessel/internal/types"
	"tessel/internal/vector"
)

// execution is one run of one statement.
type execution struct {
	session *Session
	ctx     context.Context
	call
	environment expr.Environment
	times       statementTimes
	monitor     sessionMonitor
	writer      ResultWriter
	// pipeline holds the statement's request and those that follow it. It is nil in a rerun.
	pipeline []Request
	// isFinal is set if the implicit transaction commits at the end of pipeline.
	isFinal bool
	// isMuted is set in the rerun of a statement whose response the client already has.
	isMuted bool

	// The rows of the statement go to cursor if that is set, otherwise to sink if that is set,
	// and otherwise to writer.
	cursor *cursor
	sink   func(*vector.Batch) error
	// isSuspendable is set for a query that runs between other statements, and so may not change the session.
	isSuspendable bool
	// isFetched is set once a fetch has checked the privileges of such a query again.
	isFetched bool
	outcome
	// hasSnapshot is set once acquireSnapshot has returned. pinned is that of the portal.
	hasSnapshot bool
	// hasOpenedTransaction is set if the statement has taken the transaction's first snapshot.
	hasOpenedTransaction bool
	pinned               *pinnedSnapshot
	// source is nil, or the named snapshot that the query of a write reads.
	source *pinnedSnapshot
	// snapshot is the catalog of the statement. It is nil until the transaction has one.
	snapshot *catalog.Snapshot
	// privileges is current once acquireSnapshot has returned.
	privileges *catalog.Privileges
	// ownerID is 0, or the role of privileges if that is not the session's. See restrictedState.
	ownerID catalog.RoleID
	// restarts has, by ID, the sequences that setval has changed. They are stored after the query.
	restarts map[keys.TableID]*catalog.Relation
	// Each is nil until its first use. Session.mu guards both.
	listRowLocks     func() ([]*protocol.RowLockInfo, error)
	listSessionLocks func() ([]activity.SessionLock, error)
	// sequenceValues is nil until the statement calls nextval. Session.mu guards the pointer.
	sequenceValues *catalog.SequenceCache
	// repeatedValues has the results of nextval that a rerun has yet to repeat. Session.mu guards it.
	repeatedValues []drawnRange
	// currentCatalog caches the catalog of getCurrentSequence. Session.mu guards it.
	currentCatalog *catalog.Snapshot
	// changes has the writes whose foreign keys are not enforced yet. With isNested, the outer statement enforces them.
	changes  []*foreignkey.Changes
	isNested bool
	// steps is set while a statement with a data-modifying WITH runs.
	steps *stepResults
	// isRewrite is set while the statement copies the rows of a table.
	isRewrite bool
}

// Execute runs requests in order. With isFinal, it then commits the implicit transaction. After an
// error, the failed request's response is the last, and the transaction has failed.
func (s *Session) Execute(requests []Request, isFinal bool) error {
	ctx := s.beginWork()
	defer s.endWork()
	defer s.settleMemory()
	t := &s.transaction
	defer func() {
		t.closeWindow()
		t.pipelineState, t.buffer.Deferral = pipelineState{}, dml.Deferral{}
	}()
	for i, request := range requests {
		if err := s.executeRequest(ctx, requests[i:], isFinal); err != nil {
			request.Writer.DiscardFollowing()
			s.FailTransaction()
			return err
		}
	}
	if isFinal && s.transaction.getState() == sqltxn.Implicit {
		return s.commitAtSync(ctx)
	}
	return nil
}

func (s *Session) commitAtSync(ctx context.Context) (err error) {
	ctx, cancel := s.withStatementTimeout(ctx)
	defer cancel()
	defer s.FailTransaction()
	if t := &s.transaction; t.snapshot != nil && t.buffer.Transaction.HasWrites() {
		defer s.recordExecution(s.engine.implicitCommit, time.Now(), &err)
	}
	defer s.finishStatement(ctx, &err)
	return s.commit(ctx)
}

func (s *Session) executeRequest(ctx context.Context, pipeline []Request, isFinal bool) (err error) {
	ctx, cancel := s.withStatementTimeout(ctx)
	defer cancel()
	request := pipeline[0]
	portal := request.Portal
	s.beginImplicitTransaction()
	defer s.recordExecution(portal.prepared.statement.tracked, s.publishStatement(portal.prepared.statement), &err)
	defer s.finishStatement(ctx, &err)
	defer s.finishAdvisoryStatement(ctx, &err)
	defer func() { s.transaction.withdrawUncheckedResults(ctx, err) }()
	if err := ctx.Err(); err != nil {
		return err
	}
	if err := s.transaction.block.CheckStatement(portal.prepared.statement.isAllowedAfterFailure()); err != nil {
		return err
	}
	x := s.newExecution(ctx, call{prepared: portal.prepared, parameters: portal.parameters, settings: s.settings, isLast: len(pipeline) == 1}, request.Writer)
	x.pipeline, x.isFinal, x.pinned = pipeline, isFinal, portal.pinned
	previousSettings := s.settings
	if err := x.runPortal(portal, request.RowLimit); err != nil {
		return err
	}
	x.recycle()
	s.transaction.advanceWindow()
	// COMMIT and ROLLBACK cannot fail once they have taken effect, and drop what refers to the settings that they replace.
	if !portal.prepared.statement.isAllowedAfterFailure() {
		if err := s.chargeReplacedSettings(previousSettings); err != nil {
			request.Writer.Reset()
			return err
		}
	}
	if isFinal && len(pipeline) == 1 && s.transaction.getState() == sqltxn.Implicit {
		// The commit belongs to the last statement: it shares its timeout, and a failure replaces its result.
		if err = s.commit(ctx); err != nil {
			request.Writer.Reset()
		}
	}
	return err
}

// executions holds zero values.
var executions syncutil.Recycler[execution]

// recycle follows the success of x. Only a query or a foreign key leaves references to it, in a cursor or on another goroutine.
func (x *execution) recycle() {
	statement := x.prepared.statement
	if statement.Node.GetTransactionStmt() != nil || statement.isData() && x.plan != nil && !x.plan.hasQuery() && x.cursor == nil && x.changes == nil {
		*x = execution{}
		executions.Put(x)
	}
}

func (s *Session) newExecution(ctx context.Context, inputs call, writer ResultWriter) *execution {
	x := executions.Get()
	x.session, x.ctx, x.call, x.writer, x.snapshot, x.privileges = s, ctx, inputs, writer, s.transaction.snapshot, s.privileges
	s.writeResources.BeginStatement(ctx, len(s.memory.largeStatements) > 0)
	x.monitor = sessionMonitor{ctx, &s.memory}
	x.environment = expr.Environment{
		Monitor:    &x.monitor,
		Parameters: inputs.parameters,
		TimeZone:   expr.TimeZone{Location: inputs.settings.TimeZone},
		DateOrder:  inputs.settings.DateOrder,
		Literals:   inputs.prepared.getLiteralEnvironment(),
		Session:    x,
	}
	x.startClock()
	return x
}

func (x *execution) runStatement() (_ CommandTag, err error) {
	defer x.returnSequenceValues()
	defer x.closeSource()
	x.session.foreignKeyValues.Memory.Limit, x.session.foreignKeyValues.StagingThreshold = x.settings.QueryMemoryLimit, x.settings.StagingThreshold
	defer x.session.releaseForeignKeyMemory()
	defer func() {
		err = x.session.attributeToConflicts(x.session.attributeToLostLock(x.ctx, x.findEarlierViolation(err)))
	}()
	if err := x.checkCatalogUndisputed(); err != nil {
		return CommandTag{}, err
	}
	switch node := x.prepared.statement.Node.GetNode().(type) {
	case nil:
		return CommandTag{}, nil
	case *pg.Node_TransactionStmt:
		return x.runTransactionControl(node.TransactionStmt)
	case *pg.Node_VariableSetStmt:
		return x.runSet(node.VariableSetStmt)
	case *pg.Node_VariableShowStmt:
		return CommandTag{Command: "SHOW"}, x.runShow(node.VariableShowStmt)
	case *pg.Node_ConstraintsSetStmt:
		return CommandTag{Command: "SET CONSTRAINTS"}, x.runSetConstraints(node.ConstraintsSetStmt)
	case *pg.Node_DiscardStmt:
		return x.runDiscard(node.DiscardStmt)
	case *pg.Node_UnlistenStmt:
		// No session can listen, but connection pools send this.
		return CommandTag{Command: "UNLISTEN"}, nil
	case *pg.Node_PrepareStmt:
		return CommandTag{Command: "PREPARE"}, x.runPrepare(node.PrepareStmt)
	case *pg.Node_ExecuteStmt:
		return x.runExecute(node.ExecuteStmt)
	case *pg.Node_DeallocateStmt:
		return x.runDeallocate(node.DeallocateStmt)
	case *pg.Node_DeclareCursorStmt:
		return CommandTag{Command: "DECLARE CURSOR"}, x.runDeclare(node.DeclareCursorStmt)
	case *pg.Node_FetchStmt:
		return x.runFetch(node.FetchStmt)
	case *pg.Node_ClosePortalStmt:
		return x.runClose(node.ClosePortalStmt)
	case *pg.Node_CopyStmt:
		return x.runCopy(node.CopyStmt)
	case *pg.Node_CallStmt:
		return CommandTag{Command: "CALL"}, x.runCall(node.CallStmt)
	case *pg.Node_LockStmt:
		return CommandTag{Command: "LOCK TABLE"}, x.runLock(node.LockStmt)
	case *pg.Node_VacuumStmt:
		return x.runVacuum(node.VacuumStmt)
	case *pg.Node_ExplainStmt:
		return CommandTag{Command: "EXPLAIN"}, x.runExplain(node.ExplainStmt)
	case *pg.Node_CreateTableAsStmt:
		return x.runCreateTableAs(node.CreateTableAsStmt)
	}
	if x.prepared.statement.isData() {
		return x.runQuery()
	}
	if command := subscription.GetCommand(x.prepared.statement.Node); command != "" {
		return CommandTag{Command: command}, x.runSubscriptionCommand(command)
	}
	return x.runDDL()
}

// checkColumns fails if the client was told of other result columns.
func (x *execution) checkColumns(columns []planner.Column) error {
	if x.prepared.isDescribed && !hasSameResultType(x.prepared.Columns, columns) {
		return errChangedResultType
	}
	return nil
}

// beginRows describes the result of the statement.
func (x *execution) beginRows(columns []planner.Column) {
	x.hasRows = true
	if x.cursor != nil {
		x.cursor.columns = columns
	} else if x.sink == nil {
		x.writer.BeginRows(columns, x.settings.TimeZone)
	}
}

func (x *execution) emitRows(batch *vector.Batch) error {
	if err := x.session.transaction.buffer.CheckSnapshot(); err != nil {
		return err
	}
	switch x.digest.addRows(batch); {
	case x.sink != nil:
		return x.sink(batch)
	case x.cursor != nil:
		return x.cursor.bufferRows(batch, x.settings.QueryMemoryLimit)
	default:
		return x.writeRows(batch)
	}
}

// returnTextRows makes rows, whose columns all have type text, the result of the statement.
func (x *execution) returnTextRows(columns []planner.Column, rows [][]string) error {
	batch := vector.NewBatch(slices.Repeat([]types.Type{types.Text}, len(columns)))
	for _, row := range rows {
		for i, text := range row {
			batch.Columns[i].AppendDatum(types.NewString(text))
		}
	}
	batch.RowCount = len(rows)
	x.beginRows(columns)
	return x.emitRows(batch)
}

func listTextColumns(names ...string) []planner.Column {
	columns := make([]planner.Column, len(names))
	for i, name := range names {
		columns[i] = planner.Column{Name: name, Type: types.Text}
	}
	return columns
}

// sendNotice applies client_min_messages.
func (x *execution) sendNotice(severity Severity, notice *sqlerror.Error) {
	x.texts = append(x.texts, notice.Message)
	if lowest := x.settings.ClientMinMessages; !x.isMuted && lowest != "error" && (lowest != "warning" || severity == Warning) {
		x.writer.SendNotice(severity, notice)
	}
}
