package session

import (
	"context"
	"slices"
	"time"

	"tessel/internal/exec"
	"tessel/internal/expr"
	"tessel/internal/keys"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/distributor"
	"tessel/internal/sql/planner"
	"tessel/internal/sql/session/dml"
	"tessel/internal/sql/session/settings"
	"tessel/internal/txn"
	"tessel/internal/types"
	"tessel/internal/vector"
)

var writeCommands = [...]string{planner.Insert: "INSERT", planner.Update: "UPDATE", planner.Delete: "DELETE"}

// getPlan acquires the snapshot and returns the plan of the statement's query in it, if the role may run it.
func (x *execution) getPlan() (*cachedPlan, error) {
	if err := x.acquireSnapshot(); err != nil {
		return nil, err
	}
	x.plannedPath = x.SearchPath()
	planned, err := x.session.getPreparedPlan(x.ctx, x.prepared, x.snapshot, x.plannedPath)
	if err == nil && x.session.transaction.buffer.Transaction.HasIncrements() && planned.Query != nil && len(planned.requirements) > 0 {
		if err = x.lockIncrementedRows(); err == nil {
			planned, err = x.session.getPreparedPlan(x.ctx, x.prepared, x.snapshot, x.plannedPath)
		}
	}
	if err != nil {
		return nil, err
	}
	for _, literal := range planned.DeferredLiterals {
		if _, err := literal.Evaluate(&x.environment, nil); err != nil {
			return nil, err
		}
	}
	if x.cursor != nil {
		x.cursor.requirements = planned.requirements
		if planned.Write == nil && x.sink == nil {
			x.cursor.plan, x.cursor.settings = planned.Query, x.settings
		}
	}
	if err := x.requirePrivileges(planned.requirements...); err != nil {
		return nil, err
	}
	if hasWaited, err := x.waitForLockedTargets(planned); err != nil {
		return nil, err
	} else if hasWaited {
		return x.getPlan()
	}
	return x.restrictPlan(planned), x.prepareTableReads(planned)
}

// runQuery runs the statement's SELECT, INSERT, UPDATE or DELETE.
func (x *execution) runQuery() (CommandTag, error) {
	if x.mayDeferSnapshot() {
		if tag, isDone, err := x.runWithDeferredSnapshot(); isDone {
			return tag, err
		}
	}
	defer x.closeSource()
	planned, err := x.getSourcePlan()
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
	x.session.lockedRowMemory.Limit = x.settings.QueryMemoryLimit
	defer x.session.lockedRowMemory.Clear()
	for _, lock := range planned.ListLocks() {
		if err := x.beginWrite("SELECT FOR UPDATE", x.snapshot.LookupTable(lock.Table)); err != nil {
			return tag, err
		}
	}
	initialSettings := x.settings
	if planned.Write != nil {
		tag, err = x.runWrite(planned, statistics)
	} else {
		tag, err = x.runSelect(planned, statistics)
	}
	if planned.Query != nil {
		x.session.transaction.isSnapshotFresh = false // The query may have taken any time.
	}
	if err == nil {
		err = x.checkOwnSettings(planned.Statement, initialSettings)
	}
	if err == nil && x.hasSetValue {
		err = x.writeRestarts()
	}
	return tag, err
}

func (x *execution) newOptions(planned *planner.Statement, rows *txn.Transaction, statistics *exec.Statistics) exec.Options {
	reader := &distributor.Reader{
		Router:            x.session.engine.config.Router,
		Transaction:       rows,
		MemoryLimit:       x.settings.QueryMemoryLimit,
		MemoryPool:        x.session.engine.config.Memory,
		BypassesSegments:  !x.settings.UsesSegments,
		ExchangeThreshold: x.settings.ExchangeThreshold,
	}
	return exec.Options{
		Environment: &x.environment, Tables: reader, Exchanger: reader, VirtualTables: x, Statistics: statistics,
		MemoryLimit: x.settings.QueryMemoryLimit, MemoryPool: x.session.engine.config.Memory, SpillDirectory: x.session.engine.config.SpillDirectory,
		IsAdmitted: len(x.session.memory.largeStatements) > 0, VectorNodeCount: planned.VectorNodeCount, Throttle: x.session.engine.config.Throttle,
		History: &x.prepared.statement.history,
	}
}

func (x *execution) runSelect(planned *cachedPlan, statistics *exec.Statistics) (CommandTag, error) {
	tag, locks := newCountTag("SELECT", 0), planned.ListLocks()
	if x.cursor != nil && x.sink == nil && len(locks) == 0 {
		// The query outlives this execution, so it gets a copy with a context of its own.
		suspended := *x
		suspended.ctx, x.cursor.cancelQuery = context.WithCancelCause(x.session.ctx)
		suspended.environment.Session, suspended.isSuspendable = &suspended, true
		x.cursor.query = exec.Open(suspended.ctx, planned.Query, suspended.newOptions(planned.Statement, x.freezeRows(), nil))
		return tag, nil
	}
	defer observeDuration(x.session.engine.queryDurations, time.Now())
	emit := func(batch *vector.Batch) error {
		tag.RowCount += int64(batch.RowCount)
		return x.emitRows(batch)
	}
	var err error
	if len(locks) > 0 {
		err = x.runLockingSelect(planned.Statement, statistics, emit)
	} else {
		err = exec.Run(x.ctx, planned.Query, x.newOptions(planned.Statement, x.freezeRows(), statistics), emit)
	}
	return tag, err
}

func (s *Session) newWriter(write *planner.Write, table *catalog.Relation, environment *expr.Environment) dml.Writer {
	t := &s.transaction
	return dml.Writer{Buffer: &t.buffer, Write: write, Table: table, Environment: environment, IsNewTable: t.snapshot.IsNewTable(table)}
}

func (x *execution) runWrite(planned *cachedPlan, statistics *exec.Statistics) (tag CommandTag, err error) {
	command := writeCommands[planned.Write.Kind]
	if err := x.beginWrite(command, planned.target); err != nil {
		return tag, err
	}
	if promisesSnapshot(x.settings.Isolation) {
		x.session.transaction.buffer.Transaction.MarkRead()
	}
	if err := x.preparePipeline(); err != nil {
		return tag, err
	}
	writer := x.session.newWriter(planned.Write, planned.target, &x.environment)
	defer writer.Close()
	if writer.Emit = x.emitRows; planned.Write.Kind == planner.Insert && planned.Write.OnConflict == nil {
		writer.StagingThreshold = x.settings.StagingThreshold
	}
	if planned.Query == nil {
		err = writer.WriteDirect(x.ctx)
	} else {
		err = x.writeQueryRows(planned.Statement, &writer, statistics)
	}
	if err == nil {
		err = writer.Finish(x.ctx)
	}
	return newCountTag(command, writer.RowCount), err
}

// preparePipeline runs at the first write of each pipeline. If only writes without a query follow up to the commit, and a
// rerun can correct their results, the pipeline locks the rows that it reads in one batch, and leaves its other checks to the commit.
func (x *execution) preparePipeline() error {
	t := &x.session.transaction
	if x.pipeline == nil || t.isPipelinePrepared {
		return nil
	}
	t.isPipelinePrepared = true
	requests, isCommitted := x.listUntilCommit()
	if !isCommitted || !t.canRerun() {
		return nil
	}
	plans := make([]*cachedPlan, len(requests))
	for i, request := range requests {
		if prepared := request.Portal.prepared; prepared.statement.isData() && len(requests) > 1 {
			// A statement that cannot be planned reports that when it runs.
			plans[i], _ = x.session.getPreparedPlan(x.ctx, prepared, t.snapshot, x.SearchPath())
		}
		if len(requests) > 1 && (plans[i] == nil || plans[i].Query != nil) {
			return nil
		}
	}
	t.buffer.DefersConditions = t.canRerunExactly(len(requests)) && !slices.ContainsFunc(plans, func(planned *cachedPlan) bool {
		return planned != nil && planned.Columns != nil // Rows may fill the connection's buffer, which is then sent.
	})
	if t.buffer.DefersChecks = true; len(requests) == 1 {
		return nil
	}
	var lockedKeys []keys.Key
	for i, request := range requests {
		if planned := plans[i]; t.buffer.IsRepeatableRead || !t.buffer.DefersConditions || !dml.IsWriteOnly(planned.Write) {
			next := x.session.newExecution(x.ctx, call{request.Portal.prepared, request.Portal.parameters, x.settings}, nil)
			writer := x.session.newWriter(planned.Write, planned.target, &next.environment)
			lockedKeys = writer.AppendLockedKeys(lockedKeys)
		}
	}
	return t.buffer.LockAhead(x.ctx, lockedKeys)
}

// call is a statement with the inputs of its execution.
type call struct {
	prepared   *Prepared
	parameters []types.Datum
	settings   *settings.Values
}
