package session

import (
	"cmp"
	"context"
	"slices"
	"time"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tessel/internal/keys"
	"tessel/internal/metaclient"
	"tessel/internal/protocol"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/session/ddl"
	"tessel/internal/sql/session/dml"
	"tessel/internal/sql/session/settings"
	"tessel/internal/sql/session/sqltxn"
	"tessel/internal/sql/tablelock"
	"tessel/internal/sqlerror"
	"tessel/internal/txn"
)

// transaction is the SQL side of the session's transaction. A rerun returns to the copy in initial.
type transaction struct {
	block sqltxn.Block[savepointMark]
	// startTime is a result of readMonitoringTime.
	startTime int64
	clock     *transactionClock
	// portalCount is the number of portals that the transaction has created.
	portalCount int

	attempt
	// firstCall is the first statement that reads.
	firstCall call
	// initial is the state before the first snapshot, and log holds the statements since then.
	initial *initialState
	log     sqltxn.Log[loggedStatement]
	// replacedSettingsBytes is the memory of the former settings in log, savepoints and cursors.
	replacedSettingsBytes int64
	pipelineState
	// setvalCount is the number of calls of setval in this attempt. lastSetvals has the last one of each sequence. Session.mu guards both.
	setvalCount       int
	lastSetvals       map[keys.TableID]*catalog.SetvalCall
	advisoryCallCount int
	// lastCopy names the line of a duplicate key that only the commit finds.
	lastCopy *copyLines
	// loadedIDs has the target of each statement that has staged rows.
	loadedIDs []keys.TableID
}

// attempt is the state that depends on the transaction's snapshot. releaseSnapshot replaces it whole.
type attempt struct {
	// buffer.Transaction and snapshot are nil until the first statement that reads.
	buffer   dml.Buffer
	snapshot *catalog.Snapshot
	// firstCatalog was the current catalog at that statement. It is newer than a snapshot of the past.
	firstCatalog *catalog.Snapshot
	// restartCatalog is nil, or the last catalog newer than snapshot from which nextval has taken a restarted sequence. Session.mu guards it.
	restartCatalog *catalog.Snapshot
	// isProvisional is set while the snapshot may be slightly stale. See provisional.go.
	isProvisional bool
	// freshness is that of snapshot, if isProvisional.
	freshness catalog.Freshness
	// writtenTables must have the same definitions when the transaction commits.
	writtenTables []*catalog.Relation
	// unwrittenCopies has the tables whose key prefixes nothing but their rewrites has written.
	unwrittenCopies []*catalog.Relation
	// lossCheck begins with the snapshot.
	lossCheck catalog.LossCheck
	// newConstraints has those that the transaction has added to tables with older rows, even if it has removed them since.
	newConstraints []*ddl.NewConstraints
	// tableReads must have the same data when the transaction commits. See recordRewrite for rewrittenIDs.
	tableReads []tablelock.TableRead
	// partitionReads is nil until a statement reads a partitioned table.
	partitionReads *tablelock.PartitionReads
	rewrittenIDs   []keys.TableID
	foreignKeys    foreignKeyState
}

// pipelineState lasts until the call of Execute returns.
type pipelineState struct {
	// isPipelinePrepared is set from the first write.
	isPipelinePrepared bool
	// followsDirectWrite is set if the last statement with a snapshot was a write without a query.
	followsDirectWrite bool
	// keepsSnapshot is set while a rerun repeats statements that began before its snapshot, and until it takes a new advisory lock.
	keepsSnapshot bool
	window        prefetchWindow
}

func (t *transaction) getState() sqltxn.State { return t.block.GetState() }

func (t *transaction) hasSavepoints() bool { return len(t.block.ListSavepoints()) > 0 }

func (s *Session) beginImplicitTransaction() {
	if t := &s.transaction; t.block.BeginImplicit(s.settings) {
		t.startTime, t.clock = s.engine.readMonitoringTime(time.Now()), &transactionClock{}
	}
}

// endTransaction releases the transaction. Whatever it has not committed is discarded.
func (s *Session) endTransaction(isCommitted bool) {
	t := &s.transaction
	if t.getState() == sqltxn.None {
		return
	}
	s.DiscardSpareSnapshot()
	s.releaseTransaction()
	s.releaseForeignKeyMemory()
	s.foreignKeyValues.CloseFile()
	s.settings = t.block.End(isCommitted)
	t.log.Reset()
	t.initial.recycle()
	*t = transaction{log: t.log}
}

// releaseTransaction frees what delays other sessions and garbage collection.
func (s *Session) releaseTransaction() {
	s.closePortals()
	s.transaction.releaseSnapshot()
	s.tableLocks.EndTransaction()
	s.advisoryLocks.ReleaseTransactionLocks(0)
}

func (t *transaction) releaseSnapshot() {
	t.buffer.Close()
	t.attempt = attempt{foreignKeys: foreignKeyState{modes: t.foreignKeys.modes}}
}

// FailTransaction applies an error: it rolls back an implicit transaction and marks an explicit one as failed.
func (s *Session) FailTransaction() {
	t := &s.transaction
	isOpen, recoverable := t.block.Fail()
	if !isOpen {
		s.endTransaction(false)
		return
	}
	if t.log.ForbidRerun(); recoverable == nil {
		s.releaseTransaction()
	} else if t.snapshot != nil {
		s.advisoryLocks.ReleaseTransactionLocks(recoverable.Mark.advisoryCallCount)
		t.buffer.RollbackTo(recoverable.Mark.writes)
	}
}

// acquireSnapshot fixes the time at which the statement reads. It also refreshes the privileges.
func (x *execution) acquireSnapshot() error {
	s, previousReadTS := x.session, x.session.lastReadTS
	switch {
	case s.transaction.snapshot == nil:
		if err := x.waitAtGate(); err != nil {
			return err
		}
		s.transaction.firstCall, x.hasOpenedTransaction = x.call, true
		s.saveInitialState()
		opened, err := x.openTransaction()
		if err != nil {
			return err
		}
		if err := s.adoptTransaction(x.ctx, opened); err != nil {
			s.transaction.isProvisional = false
			return err
		}
	case x.needsNewSnapshot():
		if err := x.advanceSnapshot(); err != nil {
			return err
		}
	}
	if s.lastReadTS != previousReadTS && !s.transaction.isProvisional && !s.transaction.buffer.Transaction.IsReadOnly() {
		x.recordFreshTimestamp(s.lastReadTS)
	}
	s.transaction.followsDirectWrite = false
	if x.snapshot, x.hasSnapshot = s.transaction.snapshot, true; x.pinned != nil {
		x.snapshot = x.pinned.catalog
	}
	buffer := &s.transaction.buffer
	buffer.Transaction.ReplicaRead, buffer.Transaction.LockTimeout = x.settings.ReplicaRead, x.settings.LockTimeout
	buffer.Transaction.IsRepeatableRead = promisesSnapshot(x.settings.Isolation)
	if err := x.refreshPrivileges(x.settings.ReadTimestamp != 0); err != nil {
		return err
	}
	s.transaction.firstCatalog = cmp.Or(s.transaction.firstCatalog, x.privileges.Snapshot)
	return nil
}

func (x *execution) openTransaction() (*txn.Transaction, error) {
	cluster := x.Cluster()
	switch conflict := x.takeRetriedConflict(); {
	case x.settings.ReadTimestamp != 0:
		return cluster.Transactions.BeginInPast(x.ctx, x.settings.ReadTimestamp)
	case x.mayReadStale():
		readTS, err := x.getStaleTimestamp()
		if err != nil {
			return nil, err
		}
		return cluster.Transactions.BeginAt(readTS)
	case conflict != nil:
		return cluster.Transactions.BeginRerun(x.ctx, conflict)
	case x.session.spare != nil:
		opened := x.session.spare
		x.session.spare = nil
		return opened, nil
	case x.isWriteOnlyPipeline():
		if opened := x.beginProvisional(); opened != nil {
			return opened, nil
		}
	}
	return cluster.Transactions.Begin(x.ctx)
}

// mayReadStale reports whether tessel.max_staleness applies, and will after the end of each savepoint.
func (x *execution) mayReadStale() bool {
	return x.settings.MaxStaleness > 0 && x.isTransactionReadOnly() && !slices.ContainsFunc(x.session.transaction.block.ListSavepoints(), func(open sqltxn.Savepoint[savepointMark]) bool {
		return open.Settings.MaxStaleness < x.settings.MaxStaleness || open.Settings.IsReadOnly != x.settings.IsReadOnly
	})
}

// isTransactionReadOnly reports whether the transaction is declared read-only, or ends within the pipeline without a write.
func (x *execution) isTransactionReadOnly() bool {
	remaining, isCommitted := x.listUntilCommit()
	return x.settings.IsReadOnly ||
		(isCommitted && !slices.ContainsFunc(remaining, func(request Request) bool { return !request.Portal.prepared.statement.isReadOnly() }))
}

// listUntilCommit returns the requests from the current one up to the next transaction control
// statement or the end of the pipeline, and whether the transaction commits there.
func (x *execution) listUntilCommit() (requests []Request, isCommitted bool) {
	for i, request := range x.pipeline {
		if statement := request.Portal.prepared.statement; statement.Node.GetTransactionStmt() != nil {
			isRefused := statement.Node.GetTransactionStmt().Chain && x.session.transaction.getState() == sqltxn.Implicit
			return x.pipeline[:i], statement.getTransactionKind() == pg.TransactionStmtKind_TRANS_STMT_COMMIT && !isRefused
		}
	}
	return x.pipeline, x.isFinal && x.session.transaction.getState() == sqltxn.Implicit
}

// adoptTransaction makes opened the transaction's snapshot.
func (s *Session) adoptTransaction(ctx context.Context, opened *txn.Transaction) error {
	snapshot, err := s.getCommittedCatalog(ctx, opened.ReadTS())
	if err != nil {
		opened.Close()
		return err
	}
	opened.ProcessID, opened.CheckLockTS = s.key.ProcessID, s.checkDefinitionsAt
	s.transaction.buffer, s.transaction.lossCheck = dml.NewBuffer(opened, &s.writeResources), s.engine.config.Catalog.BeginLossCheck()
	s.transaction.snapshot, s.lastReadTS = snapshot, opened.ReadTS()
	return nil
}

// checkReadTimestamp validates a value of the setting called settingName, which is 0 for none.
func (e *Engine) checkReadTimestamp(ctx context.Context, settingName string, readTS protocol.Timestamp) error {
	if readTS == 0 {
		return nil
	}
	meta := e.config.Meta
	now, err := meta.GetTimestamp(ctx)
	switch {
	case err != nil:
		return err
	case readTS > now:
		// A later commit could get a lower timestamp, so the read would not be repeatable.
		return sqlerror.New(sqlerror.InvalidParameterValue, "%s %d (%s) is in the future: the database's time is %s",
			settingName, readTS, readTS.Time().UTC().Format(time.RFC3339Nano), now.Time().UTC().Format(time.RFC3339Nano))
	case meta.Retention() > 0 && readTS < max(now.Add(-meta.Retention()), meta.GetSafePoint()):
		// The oracle's time may have jumped.
		start, err := metaclient.Call(ctx, meta, protocol.GetRetentionStart, &protocol.MetaAck{})
		if err != nil || uint64(readTS) >= start.Timestamp {
			return err
		}
		if timestamps, err := meta.ListSnapshotTimestamps(ctx); err != nil || slices.Contains(timestamps, uint64(readTS)) {
			return err
		}
		return sqlerror.New(sqlerror.SnapshotTooOld, "snapshot too old: %s %d (%s) is beyond the retention of %s",
			settingName, readTS, readTS.Time().UTC().Format(time.RFC3339), time.Duration(start.RetentionNanoseconds)).
			WithHint("The oldest readable time is %s.", protocol.Timestamp(start.Timestamp).Time().UTC().Format(time.RFC3339Nano))
	default:
		return nil
	}
}

// checkWritable fails if the transaction may not run command.
func (x *execution) checkWritable(command string) error {
	err := x.settings.CheckReadWrite(command)
	if err == nil && x.settings.Isolation == settings.Serializable {
		return sqlerror.Unsupported("%s under SERIALIZABLE isolation", command).
			WithHint("Use REPEATABLE READ, with SELECT ... FOR UPDATE on the rows that the write depends on.")
	}
	return err
}

// beginWrite checks that command may write table, and has the commit check the table's definition.
func (x *execution) beginWrite(command string, table *catalog.Relation) error {
	t := &x.session.transaction
	if !slices.Contains(t.writtenTables, table) {
		t.writtenTables = append(t.writtenTables, table)
	}
	if err := x.checkWritable(command); err != nil {
		return err
	}
	if len(t.newConstraints) > 0 {
		for _, stored := range t.snapshot.AddPartitions([]*catalog.Relation{table}) {
			if err := x.validateNewConstraints(stored.Table.ID); err != nil {
				return err
			}
		}
	}
	// The write may depend on a table or column that another transaction has replaced, with which no key would conflict.
	if err := t.checkReadsBeforeWrite(t.tableReads, t.partitionReads); err != nil {
		return err
	}
	return x.checkNotTruncated()
}
