package session

import (
	"cmp"
	"context"
	"time"

	"tessel/internal/exec"
	"tessel/internal/schema"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/distributor"
	"tessel/internal/sql/planner"
	"tessel/internal/sql/privilege"
	"tessel/internal/sql/session/dml"
	"tessel/internal/sql/session/settings"
	"tessel/internal/sql/session/sqltxn"
	"tessel/internal/sqlerror"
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
	if x.source == nil {
		var err error
		if x.source, err = x.session.engine.openSourceSnapshot(x.ctx, x.prepared.statement, x.settings); err != nil {
			return nil, err
		}
	}
	if x.source != nil {
		return x.getSourcePlan()
	}
	planned, err := x.session.getPreparedPlan(x.ctx, x.prepared, x.snapshot)
	if err == nil && planned.hasQuery() && len(planned.requirements) > 0 && x.session.transaction.buffer.Transaction.HasIncrements() {
		if err := x.lockIncrementedRows(); err != nil {
			return nil, err
		}
		planned, err = x.session.getPreparedPlan(x.ctx, x.prepared, x.snapshot)
	}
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
	if err := x.checkTablesIntact(planned); err != nil {
		return nil, err
	}
	for _, literal := range planned.CheckedLiterals {
		if _, err := literal.Evaluate(&x.environment, nil); err != nil {
			return nil, err
		}
	}
	if planned.ChangesSettings {
		x.allowTimeZoneChange()
	}
	x.plan, x.session.transaction.followsDirectWrite = planned, !planned.hasQuery()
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
		if x.session.transaction.getState() == sqltxn.Explicit {
			x.digest.begin(planned.Columns)
		}
	}
	return x.runPlan(planned, nil)
}

// runPlan emits the rows of planned. statistics is nil except for EXPLAIN ANALYZE.
func (x *execution) runPlan(planned *cachedPlan, statistics *exec.Statistics) (tag CommandTag, err error) {
	x.recordTableReads(planned)
	for _, dependency := range planned.Dependencies {
		if len(x.session.transaction.newConstraints) > 0 {
			if err := dependency.VisitStoredTables(func(table *schema.Table) error { return x.validateNewConstraints(table.ID) }); err != nil {
				return tag, err
			}
		}
	}
	for _, lock := range planned.ListLocks() {
		if err := x.beginWrite(lockCommand, x.snapshot.LookupTable(lock.Table)); err != nil {
			return tag, err
		}
	}
	if err := x.checkRowLocks(planned); err != nil {
		return tag, err
	}
	x.session.lockedRowMemory.Limit = x.settings.QueryMemoryLimit
	defer x.session.lockedRowMemory.Clear()
	if err := x.readStartTimes(planned); err != nil {
		return tag, err
	}
	if len(planned.Steps) > 0 {
		tag, err = x.runWithSteps(planned, statistics)
	} else {
		tag, err = x.runWriteOrSelect(planned, statistics)
	}
	if err == nil && !x.isNested {
		err = x.enforceForeignKeys()
	}
	if err == nil || mayHideEarlierFailure(x.ctx, err) {
		// A statement that locks rows takes later timestamps.
		err = cmp.Or(x.checkTablesIntact(planned), x.session.transaction.buffer.CheckSnapshot(), err)
	}
	if err == nil && len(x.restarts) > 0 && !x.isNested {
		err = x.restartSequences()
	}
	return tag, err
}

func (x *execution) runWriteOrSelect(planned *cachedPlan, statistics *exec.Statistics) (CommandTag, error) {
	if planned.Write != nil {
		return x.runWrite(planned, statistics)
	}
	return x.runSelect(planned, statistics)
}

func (x *execution) newOptions(vectorNodeCount int, rows *txn.Transaction, statistics *exec.Statistics) exec.Options {
	reader := &distributor.Reader{
		Router:              x.session.engine.config.Router,
		Transaction:         rows,
		MemoryLimit:         x.settings.QueryMemoryLimit,
		MemoryPool:          x.session.engine.config.Memory,
		BypassesSegments:    !x.settings.UsesSegments,
		BypassesResultCache: !x.settings.UsesResultCache,
		ExchangeThreshold:   x.settings.ExchangeThreshold,
		Trace:               &x.session.scanTrace,
	}
	return exec.Options{
		Environment: &x.environment, Tables: reader, Exchanger: reader, VirtualTables: x, Partitions: x, Statistics: statistics,
		MemoryLimit: x.settings.QueryMemoryLimit, MemoryPool: x.session.engine.config.Memory, SpillDirectory: x.session.engine.config.SpillDirectory,
		IsAdmitted: len(x.session.memory.largeStatements) > 0, VectorNodeCount: vectorNodeCount, Throttle: x.session.engine.config.Throttle,
		History: &x.prepared.statement.history,
	}
}

func (x *execution) runSelect(planned *cachedPlan, statistics *exec.Statistics) (CommandTag, error) {
	tag, previousSettings := newCountTag("SELECT", 0), x.settings
	hasLocks := len(planned.ListLocks()) > 0
	isLazy := x.cursor != nil && x.sink == nil && !hasLocks && x.steps == nil
	if isLazy && (x.cursor.firstRowLimit == 0 || !planned.ChangesSettings && !hasLastingCall(planned.Query)) {
		// The query outlives this execution, so it gets a copy with a context of its own.
		suspended := *x
		suspended.ctx, x.cursor.cancelQuery = context.WithCancelCause(x.session.ctx)
		suspended.environment.Session, suspended.isSuspendable, x.cursor.source = &suspended, true, &suspended
		suspended.environment.Clock = &suspended
		x.cursor.query = exec.Open(suspended.ctx, planned.Query, suspended.newOptions(planned.vectorNodeCount, x.freezeRows(), nil))
		if generatesRows(planned.Query) {
			return tag, x.cursor.chargeBatches()
		}
		return tag, nil
	}
	defer observeDuration(x.session.engine.queryDurations, time.Now())
	advisoryCallCount := x.session.transaction.advisoryCallCount
	consume := func(batch *vector.Batch) error {
		tag.RowCount += int64(batch.RowCount)
		if isLazy && tag.RowCount > x.cursor.firstRowLimit && (x.settings != previousSettings || len(x.restarts) > 0 || x.session.transaction.advisoryCallCount != advisoryCallCount) {
			// The calls for rows that the client may never fetch must not take effect.
			return sqlerror.Unsupported("set_config(), setval() or an advisory lock in a query with more rows than its row limit of %d", x.cursor.firstRowLimit)
		}
		return x.emitRows(batch)
	}
	var err error
	if hasLocks {
		err = x.runLockingSelect(planned.Statement, statistics, consume)
	} else {
		err = exec.Run(x.ctx, planned.Query, x.newOptions(planned.vectorNodeCount, x.freezeRows(), statistics), consume)
	}
	return tag, err
}

func (x *execution) newWriter(write *planner.Write, table *catalog.Relation) dml.Writer {
	t, environment := &x.session.transaction, &x.environment
	if x.isRewrite {
		environment = x.restrictToOwner(x.environment, table) // Only the query has expressions of the statement.
	} else if x.session.isReplica {
		environment.Session = x.getOwnerState(table)
	}
	return dml.Writer{
		Buffer: &t.buffer, Write: write, Table: table, Environment: environment, Routing: x.newRouting(table),
		IsNewTable: t.snapshot.IsNewTable(table) && !table.IsPartitioned() && len(t.buffer.Transaction.ListStagingIDs()) == 0,
		CanRead:    func() bool { return x.hasPrivileges(requirement{relation: table, privileges: privilege.Select}) },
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
	if err := x.preparePipeline(); err != nil {
		return tag, err
	}
	if err := x.openWindow(); err != nil {
		return tag, err
	}
	writer := dml.OpenWriter(x.newWriter(planned.Write, planned.target))
	defer func() {
		if writer.Close(); err == nil && planned.Query == nil {
			writer.Recycle()
		}
	}()
	if err := x.trackChanges(writer); err != nil {
		return tag, err
	}
	if writer.Emit = x.emitRows; x.steps != nil {
		writer.StatementRows = x.pinned.rows
	}
	if (isPlainInsert(planned.Write) || x.session.canStageChanges()) && !x.steps.sharesTable(planned.target) {
		writer.StagingThreshold, writer.SpillDirectory = x.settings.StagingThreshold, x.session.engine.config.SpillDirectory
	}
	if planned.Query == nil {
		err = writer.WriteDirect(x.ctx)
	} else {
		err = x.writeQueryRows(planned.Statement, writer, statistics)
	}
	if err == nil {
		err = writer.Finish(x.ctx)
	}
	return newCountTag(command, writer.RowCount), err
}

func isPlainInsert(write *planner.Write) bool {
	return write.Kind == planner.Insert && write.OnConflict == nil
}

// canStageChanges reports whether updates and deletions may leave the write buffer. A locking portal that has not run yet looks for them there.
func (s *Session) canStageChanges() bool {
	for _, portal := range s.portals {
		if portal.pinned != nil && portal.prepared.statement.query != nil && portal.prepared.statement.hasLockingClause() {
			return false
		}
	}
	return !s.transaction.buffer.KeepsChanges()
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
