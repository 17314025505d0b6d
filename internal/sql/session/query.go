package session

import (
	"context"
	"slices"
	"time"

	"tessel/internal/exec"
	"tessel/internal/keys"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/distributor"
	"tessel/internal/sql/planner"
	"tessel/internal/sql/privilege"
	"tessel/internal/sql/session/dml"
	"tessel/internal/sql/session/settings"
	"tessel/internal/sqlerror"
	"tessel/internal/types"
	"tessel/internal/vector"
)

var writeCommands = [...]string{planner.Insert: "INSERT", planner.Update: "UPDATE", planner.Delete: "DELETE"}

// getPlan acquires the snapshot and returns the plan of the statement's query in it, if the role may run it.
func (x *execution) getPlan() (*cachedPlan, error) {
	if err := x.acquireSnapshot(); err != nil {
		return nil, err
	}
	planned, err := x.session.getPreparedPlan(x.ctx, x.prepared, x.snapshot)
	if err != nil {
		// Some drivers prepare an outdated statement again only if it fails where it does in PostgreSQL.
		x.writer.FailBind()
		return nil, err
	}
	if err := x.requirePrivileges(planned.requirements...); err != nil {
		return nil, err
	}
	if isOutdated, err := x.admitPlan(planned); err != nil {
		return nil, err
	} else if isOutdated {
		return x.getPlan()
	}
	x.session.transaction.setUsedTables(planned)
	if planned.ChangesSettings {
		x.allowTimeZoneChange()
	}
	x.plan, x.session.transaction.followsDirectWrite = planned, planned.Query == nil
	return x.restrictPlan(planned), nil
}

// runQuery runs the statement's SELECT, INSERT, UPDATE or DELETE.
func (x *execution) runQuery() (CommandTag, error) {
	planned, err := x.getPlan()
	if err != nil {
		return CommandTag{}, err
	}
	if planned.Columns != nil {
		x.beginRows(planned.Columns)
	}
	return x.runPlan(planned, nil)
}

// runPlan emits the rows of planned. statistics is nil except for EXPLAIN ANALYZE.
func (x *execution) runPlan(planned *cachedPlan, statistics *exec.Statistics) (tag CommandTag, err error) {
	x.recordTableReads(planned)
	for _, dependency := range planned.Dependencies {
		if dependency.Table != nil && dependency.IsStored {
			if err := x.validateNewConstraints(dependency.Table.ID); err != nil {
				return tag, err
			}
		}
	}
	if err := x.readStartTimes(planned); err != nil {
		return tag, err
	}
	if planned.Write != nil {
		tag, err = x.runWrite(planned, statistics)
	} else {
		tag, err = x.runSelect(planned, statistics)
	}
	if err == nil && len(x.restarts) > 0 {
		err = x.restartSequences()
	}
	return tag, err
}

func (x *execution) newOptions(planned *cachedPlan, statistics *exec.Statistics) exec.Options {
	reader := &distributor.Reader{
		Router:            x.session.engine.config.Router,
		Transaction:       x.freezeRows(),
		MemoryLimit:       x.settings.QueryMemoryLimit,
		MemoryPool:        x.session.engine.config.Memory,
		BypassesSegments:  !x.settings.UsesSegments,
		ExchangeThreshold: x.settings.ExchangeThreshold,
	}
	return exec.Options{
		Environment: &x.environment, Tables: reader, Exchanger: reader, VirtualTables: x, Statistics: statistics,
		MemoryLimit: x.settings.QueryMemoryLimit, MemoryPool: x.session.engine.config.Memory, SpillDirectory: x.session.engine.config.SpillDirectory,
		IsAdmitted: len(x.session.memory.largeStatements) > 0, VectorNodeCount: planned.vectorNodeCount, Throttle: x.session.engine.config.Throttle,
		History: &x.prepared.statement.history,
	}
}

func (x *execution) runSelect(planned *cachedPlan, statistics *exec.Statistics) (CommandTag, error) {
	tag, previousSettings := newCountTag("SELECT", 0), x.settings
	isLazy := x.cursor != nil && x.sink == nil && len(planned.Locks) == 0
	if isLazy && (x.cursor.firstRowLimit == 0 || !planned.ChangesSettings && !callsSetval(planned.Query)) {
		// The query outlives this execution, so it gets a copy with a context of its own.
		suspended := *x
		suspended.ctx, x.cursor.cancelQuery = context.WithCancelCause(x.session.ctx)
		suspended.environment.Session, suspended.isSuspendable, x.cursor.source = &suspended, true, &suspended
		suspended.environment.Clock = &suspended
		x.cursor.query = exec.Open(suspended.ctx, planned.Query, suspended.newOptions(planned, nil))
		if generatesRows(planned.Query) {
			return tag, x.cursor.chargeBatches()
		}
		return tag, nil
	}
	lockedTables := make([]*catalog.Relation, len(planned.Locks))
	for i, lock := range planned.Locks {
		lockedTables[i] = x.snapshot.Lookup(lock.Table.Name)
		if err := x.beginWrite(lockCommand, lockedTables[i]); err != nil {
			return tag, err
		}
	}
	defer observeDuration(x.session.engine.queryDurations, time.Now())
	var locked *lockedRows
	if len(planned.Locks) > 0 && x.sink == nil && (x.cursor != nil || x.pinned != nil) {
		locked = &lockedRows{planned: planned, tables: lockedTables, transaction: x.session.transaction.buffer.Transaction, view: x.freezeRows()}
	}
	var skippedCount int64
	consume := func(batch *vector.Batch) error {
		for i, lock := range planned.Locks {
			if err := dml.LockRows(x.ctx, &x.session.transaction.buffer, lockedTables[i].Codec(), lock, batch); err != nil {
				return err
			}
		}
		if planned.OffsetColumn != nil && batch.RowCount > 0 {
			count := min(batch.Columns[*planned.OffsetColumn].Get(0).Int()-skippedCount, int64(batch.RowCount))
			if x.cursor != nil && locked != nil && count > 0 {
				if err := locked.keepOffsetRows(batch.Slice(0, int(count)), &x.cursor.memory); err != nil {
					return err
				}
			}
			batch, skippedCount = batch.Slice(int(count), batch.RowCount), skippedCount+count
		}
		tag.RowCount += int64(batch.RowCount)
		if isLazy && tag.RowCount > x.cursor.firstRowLimit && (x.settings != previousSettings || len(x.restarts) > 0) {
			// The calls for rows that the client may never fetch must not take effect.
			return sqlerror.Unsupported("set_config() or setval() in a query with more rows than its row limit of %d", x.cursor.firstRowLimit)
		}
		return x.emitRows(batch)
	}
	if x.cursor != nil {
		// A cursor checks each row at its fetch, because ROLLBACK TO can undo a change until then.
		x.cursor.locked = locked
	} else if locked != nil {
		consume = locked.skipChanged(consume)
	}
	err := exec.Run(x.ctx, planned.Query, x.newOptions(planned, statistics), consume)
	return tag, err
}

func (x *execution) newWriter(write *planner.Write, table *catalog.Relation) dml.Writer {
	t := &x.session.transaction
	return dml.Writer{
		Buffer: &t.buffer, Write: write, Table: table, Environment: &x.environment, IsNewTable: t.snapshot.IsNewTable(table),
		CanRead: func() bool { return x.hasPrivileges(requirement{table, privilege.Select}) },
	}
}

func (x *execution) runWrite(planned *cachedPlan, statistics *exec.Statistics) (tag CommandTag, err error) {
	command := writeCommands[planned.Write.Kind]
	if err := x.beginWrite(command, planned.target); err != nil {
		return tag, err
	}
	x.session.transaction.recordRewrite(planned.target, planned.Write.AssignedColumns)
	if promisesSnapshot(x.settings.Isolation) {
		x.session.transaction.buffer.Transaction.MarkRead()
	}
	if err := x.prefetchPipeline(); err != nil {
		return tag, err
	}
	writer := x.newWriter(planned.Write, planned.target)
	writer.Emit = x.emitRows
	if planned.Query == nil {
		err = writer.WriteDirect(x.ctx)
	} else {
		err = exec.Run(x.ctx, planned.Query, x.newOptions(planned, statistics), func(batch *vector.Batch) error { return writer.WriteBatch(x.ctx, batch) })
	}
	if err == nil {
		err = writer.Finish(x.ctx)
	}
	return newCountTag(command, writer.RowCount), err
}

// prefetchPipeline reads the keys of the pipeline's point writes, up to the commit, in one batch.
// It runs at the first write of each pipeline.
func (x *execution) prefetchPipeline() error {
	t := &x.session.transaction
	if x.pipeline == nil || t.isPipelinePrefetched {
		return nil
	}
	requests, mayDefer := x.listDeferringRequests()
	t.isPipelinePrefetched, t.buffer.DefersChecks = true, mayDefer
	if len(requests) == 1 {
		return nil
	}
	calls := make([]call, len(requests))
	for i, request := range requests {
		calls[i] = call{prepared: request.Portal.prepared, parameters: request.Portal.parameters, settings: x.settings}
	}
	return x.session.prefetchKeys(x.ctx, calls)
}

// listDeferringRequests returns the requests of listUntilCommit, and whether they may leave their checks to the commit. That
// requires that a rerun can replace all their results: they send only command tags, and have no effect outside the transaction.
func (x *execution) listDeferringRequests() (requests []Request, mayDefer bool) {
	t := &x.session.transaction
	requests, isCommitted := x.listUntilCommit()
	return requests, isCommitted && t.canRerun() && len(t.log)+len(requests) <= maxLoggedStatementCount &&
		!slices.ContainsFunc(requests, func(request Request) bool { return !request.Portal.prepared.statement.isWriteWithoutRows() })
}

// call is a statement with the inputs of its execution.
type call struct {
	prepared   *Prepared
	parameters []types.Datum
	settings   *settings.Values
	// executed is the statement that an EXECUTE has named, once it has run.
	executed *Prepared
	// isLast is set if no request follows in the pipeline.
	isLast bool
}

// prefetchKeys reads the keys that the point writes among calls will read. A statement that cannot
// be planned is left to report that when it runs.
func (s *Session) prefetchKeys(ctx context.Context, calls []call) error {
	buffer := &s.transaction.buffer
	plans := make([]*cachedPlan, len(calls))
	for i, call := range calls {
		if statement := call.prepared.statement; statement.isData() && !statement.isReadOnly() {
			plans[i], _ = s.getPreparedPlan(ctx, call.prepared, s.transaction.snapshot)
		}
		if buffer.DefersChecks && (plans[i] == nil || !dml.IsWriteOnly(plans[i].Write)) {
			// A later read would meet increments of rows that may not exist.
			buffer.Transaction.MarkRead()
		}
	}
	if buffer.DefersChecks && !buffer.Transaction.HasRead() {
		return nil
	}
	var readKeys []keys.Key
	for i, call := range calls {
		if planned := plans[i]; planned != nil && planned.Query == nil {
			x := s.newExecution(ctx, call, nil)
			writer := x.newWriter(planned.Write, planned.target)
			readKeys = writer.AppendReadKeys(readKeys)
		}
	}
	return buffer.Prefetch(ctx, readKeys)
}
