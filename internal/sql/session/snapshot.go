package session

import (
	"context"
	"slices"
	"time"

	"tessel/internal/protocol"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/session/dml"
	"tessel/internal/sql/session/settings"
	"tessel/internal/sqlerror"
	"tessel/internal/txn"
)

// pinnedSnapshot is what a portal reads whose Execute did not directly follow its Bind.
type pinnedSnapshot struct {
	rows    *txn.Transaction
	catalog *catalog.Snapshot
}

// PinSnapshot makes portal read the database and the transaction's writes as they are now.
func (s *Session) PinSnapshot(portal *Portal) (err error) {
	if s.transaction.state == stateNone || s.transaction.state == stateFailed {
		return nil
	}
	ctx, cancel := s.withStatementTimeout(s.beginWork())
	defer s.endWork()
	defer cancel()
	defer s.finishStatement(ctx, &err)
	s.transaction.forbidRerun()
	x := s.newExecution(ctx, call{portal.prepared, portal.parameters, s.settings}, nil)
	if err := x.acquireSnapshot(); err != nil {
		return err
	}
	if err := x.lockIncrementedRows(); err != nil {
		return err
	}
	portal.pinned = &pinnedSnapshot{rows: x.freezeRows(), catalog: x.snapshot}
	return nil
}

// freezeRows returns the statement's snapshot with the transaction's writes as they are now. So a statement
// does not see its own writes, and a cursor does not see those of later statements.
func (x *execution) freezeRows() *txn.Transaction {
	if x.pinned != nil {
		x.session.transaction.buffer.Transaction.MarkRead()
		return x.pinned.rows
	}
	return x.session.transaction.buffer.Transaction.Freeze()
}

// acquireSnapshot fixes the time at which the statement reads, and refreshes the privileges.
func (x *execution) acquireSnapshot() error {
	s, t := x.session, &x.session.transaction
	switch {
	case t.snapshot == nil:
		opened, err := x.openTransaction()
		if err != nil {
			return err
		}
		if err := s.adoptTransaction(x.ctx, opened); err != nil {
			t.isProvisional = false
			return err
		}
	case x.needsNewSnapshot():
		if err := x.advanceSnapshot(); err != nil {
			return err
		}
	}
	if x.snapshot, x.hasSnapshot = t.snapshot, true; x.pinned != nil {
		x.snapshot = x.pinned.catalog
	}
	t.buffer.Transaction.ReplicaRead, t.buffer.Transaction.LockTimeout = x.settings.ReplicaRead, x.settings.LockTimeout
	t.buffer.IsRepeatableRead = promisesSnapshot(x.settings.Isolation)
	return x.refreshPrivileges(x.settings.ReadTimestamp != 0)
}

// hasStatementSnapshots reports whether each statement takes its own snapshot.
func hasStatementSnapshots(values *settings.Values) bool {
	return !promisesSnapshot(values.Isolation) && values.ReadTimestamp == 0
}

// needsNewSnapshot lets a write by primary key share the snapshot of an earlier statement of its pipeline,
// which was taken after the client had sent both.
func (x *execution) needsNewSnapshot() bool {
	t := &x.session.transaction
	if x.hasSnapshot || x.pinned != nil || t.isProvisional || !hasStatementSnapshots(x.settings) {
		return false
	}
	planned := x.prepared.statement.lastPlan.Load()
	return !t.isSnapshotFresh || planned == nil || planned.Query != nil || t.buffer.Transaction.IsSnapshotBehind()
}

// advanceSnapshot moves the transaction to a snapshot with every write that was acknowledged before the statement.
func (x *execution) advanceSnapshot() error {
	s, t := x.session, &x.session.transaction
	readTS, err := x.getStatementTimestamp()
	if err != nil {
		return err
	}
	readTS = max(readTS, t.buffer.Transaction.StatementTS())
	current, err := s.engine.config.Catalog.GetSnapshot(x.ctx, readTS)
	if err != nil {
		return err
	}
	if err := t.checkCatalog(current); err != nil {
		return err
	} else if !current.HasSameVersion(t.snapshot) {
		t.snapshot = t.rebaseSnapshot(current)
	}
	t.isSnapshotFresh, s.lastReadTS = true, readTS
	t.buffer.Transaction.AdvanceSnapshot(readTS)
	return nil
}

// checkDefinitionsAt fails if the tables that the transaction writes or locks have other definitions at readTS. A statement
// that has waited for a row of a migration would otherwise decode its new version, or miss it, under the old schema.
func (s *Session) checkDefinitionsAt(ctx context.Context, readTS protocol.Timestamp) error {
	current, err := s.engine.config.Catalog.GetSnapshot(ctx, readTS)
	if err != nil {
		return err
	}
	return s.transaction.checkCatalog(current)
}

// rebaseSnapshot returns current with the transaction's changes of the catalog, or nil if they conflict with it.
func (t *transaction) rebaseSnapshot(current *catalog.Snapshot) *catalog.Snapshot {
	if t.snapshot.HasUncommittedChanges() {
		return t.snapshot.Rebase(current)
	}
	return current
}

// checkCatalog fails if the buffered writes do not fit current.
func (t *transaction) checkCatalog(current *catalog.Snapshot) error {
	if current.HasSameVersion(t.snapshot) {
		return nil
	}
	if current = t.rebaseSnapshot(current); current == nil {
		return catalog.ErrTableChanged
	}
	for _, table := range t.writtenTables {
		if !current.HasDefinition(table) {
			return catalog.ErrTableChanged
		}
	}
	return nil
}

func (x *execution) getStatementTimestamp() (protocol.Timestamp, error) {
	s := x.session
	defer s.DiscardSpareSnapshot()
	switch {
	case x.settings.MaxStaleness > 0 && s.transaction.buffer.Transaction.IsReadOnly():
		return x.getStaleTimestamp()
	case s.spare != nil && !s.transaction.isSnapshotFresh:
		return s.spare.ReadTS(), nil
	default:
		return x.Cluster().Meta.GetTimestamp(x.ctx)
	}
}

func (x *execution) getStaleTimestamp() (protocol.Timestamp, error) {
	// A bound beyond the retention window would yield snapshots that are too old.
	meta := x.Cluster().Meta
	return meta.GetStaleTimestamp(x.ctx, min(x.settings.MaxStaleness, meta.Retention()/2))
}

func (x *execution) openTransaction() (*txn.Transaction, error) {
	cluster := x.Cluster()
	switch conflict := x.takeRetriedConflict(); {
	case x.settings.ReadTimestamp != 0:
		return cluster.Transactions.BeginAt(x.settings.ReadTimestamp)
	case x.settings.MaxStaleness > 0 && x.isTransactionReadOnly():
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

// adoptTransaction makes opened the transaction's snapshot.
func (s *Session) adoptTransaction(ctx context.Context, opened *txn.Transaction) error {
	snapshot, err := s.engine.config.Catalog.GetSnapshot(ctx, opened.ReadTS())
	if err != nil {
		opened.Close()
		return err
	}
	opened.ProcessID, opened.CheckLockTS = s.key.ProcessID, s.checkLockTS
	s.transaction.buffer = dml.NewBuffer(opened, &s.writeResources)
	s.transaction.snapshot, s.transaction.isSnapshotFresh, s.lastReadTS = snapshot, true, opened.ReadTS()
	return nil
}

// checkReadTimestamp validates a value of tessel.read_timestamp, which is 0 for none.
func (s *Session) checkReadTimestamp(ctx context.Context, readTS protocol.Timestamp) error {
	if readTS == 0 {
		return nil
	}
	meta := s.engine.config.Meta
	now, err := meta.GetTimestamp(ctx)
	switch {
	case err != nil:
		return err
	case readTS > now:
		// A later commit could get a lower timestamp, so the read would not be repeatable.
		return sqlerror.New(sqlerror.InvalidParameterValue, "%s %d is in the future: the cluster's time is %d", settings.ReadTimestamp, readTS, now)
	case meta.Retention() > 0 && readTS < now.Add(-meta.Retention()):
		snapshots, err := meta.ListSnapshots(ctx)
		if err != nil || slices.ContainsFunc(snapshots, func(snapshot *protocol.NamedSnapshot) bool { return snapshot.Timestamp == uint64(readTS) }) {
			return err
		}
		return sqlerror.New(sqlerror.SnapshotTooOld, "snapshot too old: %s %d (%s) is beyond the retention of %s",
			settings.ReadTimestamp, readTS, readTS.Time().UTC().Format(time.RFC3339), meta.Retention())
	default:
		return nil
	}
}
