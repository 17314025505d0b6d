package session

import (
	"context"

	"tessel/internal/sql/catalog"
	"tessel/internal/sql/planner"
	"tessel/internal/sql/session/ddl"
)

// An index or constraint of an existing table is built in one of two ways. If its statement is the whole
// transaction, the definition commits first and the build blocks no writer; a failure removes the definition.
// Otherwise nothing may commit before the build has succeeded, so it runs under the table's lock.

func (x *execution) newBuilder() *ddl.Builder {
	engine := x.session.engine
	return &ddl.Builder{
		Meta: engine.config.Meta, Router: engine.config.Router, Transactions: engine.config.Transactions, Catalog: engine.config.Catalog,
		NewNames: func(ctx context.Context, snapshot *catalog.Snapshot) planner.Catalog {
			return engine.newNameResolver(ctx, snapshot, catalog.SearchPath{Schemas: []string{catalog.PublicSchema}, SeesOtherSessions: true})
		},
		NewExecutor: x.newDDLExecutor, Environment: &x.environment, Memory: engine.config.Memory, StagingThreshold: x.settings.StagingThreshold,
	}
}

// isOnlyStatement reports whether no statement precedes this one in its transaction or follows it in its pipeline.
func (x *execution) isOnlyStatement() bool {
	t := &x.session.transaction
	return len(x.pipeline) == 1 && len(t.log) == 0 && !t.isRerunForbidden
}

// buildPending follows a statement that has changed the catalog. It leaves to the commit the indexes
// that no row can violate, which shortens the table's lock, and what is built online.
func (x *execution) buildPending(mayAdvance bool) error {
	t := &x.session.transaction
	for _, pending := range ddl.ListPending(t.snapshot) {
		switch {
		case t.snapshot.IsNewTable(pending.Relation):
		case !pending.CanBeViolated() || t.isBuildDeferred:
			continue
		case t.state == stateImplicit && x.isOnlyStatement() && ddl.IsReversible(x.prepared.statement.Node):
			t.isBuildDeferred = true
			continue
		}
		if err := x.buildUncommitted(pending, mayAdvance); err != nil {
			return err
		}
	}
	return nil
}

// runDeferredBuild precedes the planning of each statement. It builds a constraint whose transaction turns out to have another statement.
func (s *Session) runDeferredBuild(ctx context.Context) error {
	t := &s.transaction
	if !t.isBuildDeferred {
		return nil
	}
	t.isBuildDeferred = false
	x := s.newBuildExecution(ctx, t.snapshot)
	return x.buildPending(x.mayReplaceSnapshot())
}

// buildUncommitted builds pending as a part of the transaction. mayAdvance permits new snapshots.
func (x *execution) buildUncommitted(pending ddl.Pending, mayAdvance bool) (err error) {
	t := &x.session.transaction
	if err := x.beginReads([]*catalog.Relation{pending.Relation}, mayAdvance); err != nil {
		return err
	}
	editor := x.Cluster().Catalog.NewEditor(t.buffer.Transaction, t.snapshot)
	if mayAdvance && !t.snapshot.IsNewTable(pending.Relation) {
		err = x.newBuilder().BuildLocked(x.ctx, t.buffer.Transaction, editor, pending, x.advanceToPresent)
	} else {
		err = x.newBuilder().BuildInTransaction(x.ctx, &t.buffer, editor, pending)
	}
	t.snapshot, x.snapshot = editor.Snapshot(), editor.Snapshot()
	return err
}

func (s *Session) newBuildExecution(ctx context.Context, snapshot *catalog.Snapshot) *execution {
	x := s.newExecution(ctx, call{settings: s.settings}, nil)
	x.snapshot, x.isSuspendable, x.environment.TransactionTime = snapshot, true, x.environment.StatementTime
	return x
}

// buildBeforeCommit builds what is still pending, unless that can be done online. No statement
// follows, so the build may take a new snapshot at any isolation level.
func (s *Session) buildBeforeCommit(ctx context.Context) error {
	t := &s.transaction
	if len(t.log) == 1 && ddl.IsReversible(t.log[0].prepared.statement.Node) {
		return nil
	}
	for _, pending := range ddl.ListPending(t.snapshot) {
		if err := s.newBuildExecution(ctx, t.snapshot).buildUncommitted(pending, true); err != nil {
			return err
		}
	}
	return nil
}

// buildCommitted builds the indexes and constraints that the committed changes of snapshot have left pending.
func (s *Session) buildCommitted(ctx context.Context, snapshot *catalog.Snapshot) error {
	for _, pending := range ddl.ListPending(snapshot) {
		if err := s.newBuildExecution(ctx, snapshot).newBuilder().BuildOnline(ctx, pending); err != nil {
			return err
		}
	}
	return nil
}
