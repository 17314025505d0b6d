package session

import (
	"cmp"
	"context"
	"slices"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/planner"
	"tessel/internal/sql/session/settings"
	"tessel/internal/sql/session/sqltxn"
	"tessel/internal/sqlerror"
	"tessel/internal/txn"
)

// hasStatementSnapshots reports whether each statement takes its own snapshot.
func hasStatementSnapshots(values *settings.Values) bool {
	return !promisesSnapshot(values.Isolation) && values.ReadTimestamp == 0
}

// needsNewSnapshot lets consecutive writes without a query, and those of a prefetchWindow, share a snapshot that was taken after the client had sent them all,
// unless a row lock has shown the transaction a later commit.
func (x *execution) needsNewSnapshot() bool {
	t := &x.session.transaction
	if x.hasSnapshot || x.pinned != nil || t.isProvisional || !hasStatementSnapshots(x.settings) {
		return false
	}
	planned := x.prepared.statement.lastPlan.Load()
	return t.buffer.Transaction.IsSnapshotBehind() || !t.keepsSnapshot && t.window.readTS == 0 && (!t.followsDirectWrite || planned == nil || planned.hasQuery())
}

// advanceSnapshot moves the transaction to a snapshot with every write that was acknowledged before the statement.
func (x *execution) advanceSnapshot() error {
	readTS, err := x.getStatementTimestamp()
	if err != nil {
		return err
	}
	return x.session.moveSnapshot(x.ctx, max(readTS, x.session.transaction.buffer.Transaction.GetLockTS()))
}

// moveSnapshot makes the transaction read its rows and its catalog at readTS.
func (s *Session) moveSnapshot(ctx context.Context, readTS protocol.Timestamp) error {
	t := &s.transaction
	current, err := s.getCatalogAt(ctx, readTS)
	if err == nil {
		t.buffer.AdvanceSnapshot(readTS)
		t.snapshot, s.lastReadTS = current, readTS
	}
	return err
}

// getCommittedCatalog returns the catalog at readTS. It ends the session if that has lost its advisory locks or its temporary schema by then.
func (s *Session) getCommittedCatalog(ctx context.Context, readTS protocol.Timestamp) (*catalog.Snapshot, error) {
	snapshot, err := s.engine.config.Catalog.GetSnapshot(ctx, readTS)
	if err != nil {
		return nil, err
	}
	return snapshot, cmp.Or(s.checkTemporarySchema(snapshot, readTS), s.advisoryLocks.CheckCommit(ctx, readTS))
}

// getCatalogAt returns the transaction's catalog at readTS. It fails like the commit if the buffered writes do not fit that.
func (s *Session) getCatalogAt(ctx context.Context, readTS protocol.Timestamp) (*catalog.Snapshot, error) {
	t := &s.transaction
	current, err := s.getCommittedCatalog(ctx, readTS)
	switch {
	case err != nil:
		return nil, err
	case t.snapshot.HasUncommittedChanges():
		return s.rebaseCatalog(current)
	case !current.HasDefinitions(t.writtenTables):
		return nil, catalog.ErrTableChanged
	default:
		return current, nil
	}
}

// checkDefinitionsAt precedes a read of locked rows at lockTS. A statement that has waited for a row
// of a migration would otherwise decode its new version, or miss it, under the old definition.
func (s *Session) checkDefinitionsAt(ctx context.Context, lockTS protocol.Timestamp) error {
	_, err := s.getCatalogAt(ctx, lockTS)
	return err
}

// checkRowLocks precedes a statement that could merge the transaction's writes with a commit that has passed their lost locks.
// A write or lock of one row by its key cannot merge them, and only must not return an overwritten row.
func (x *execution) checkRowLocks(planned *cachedPlan) error {
	if planned.IsPointLock() || planned.Query == nil && (planned.Write.OnConflict == nil || len(planned.Write.Rows) == 1) {
		return x.session.transaction.buffer.Transaction.CheckOldRowLocks(x.ctx)
	}
	return x.session.transaction.buffer.Transaction.CheckRowLocks(x.ctx, func(storageID keys.TableID) bool {
		return slices.ContainsFunc(planned.Dependencies, func(used *planner.Relation) bool { return used.HasStorageID(storageID) })
	})
}

// attributeToLostLock replaces the violation of a constraint by a conflict if the transaction has lost a row lock to another one.
// The violating value may be derived from that row, and a client does not retry after a violation.
func (s *Session) attributeToLostLock(ctx context.Context, err error) error {
	if transaction := s.transaction.buffer.Transaction; err != nil && transaction != nil && hasErrorClass(err, "23") {
		return cmp.Or(transaction.CheckAllRowLocks(ctx), err)
	}
	return err
}

// attributeToConflicts returns errConflictsRepeat for a lack of memory that the staging of the transaction's changes would have avoided.
func (s *Session) attributeToConflicts(err error) error {
	if err != nil && s.transaction.buffer.KeepsChanges() && hasErrorClass(err, string(sqlerror.OutOfMemory), string(sqlerror.ProgramLimitExceeded)) {
		return errConflictsRepeat
	}
	return err
}

// lockIncrementedRows makes the transaction hold its incremented rows like updated ones, before a statement reads
// any table. If that has waited, the statement takes a snapshot with the commits of the earlier holders.
func (x *execution) lockIncrementedRows() error {
	transaction := x.session.transaction.buffer.Transaction
	if transaction == nil || !transaction.HasIncrements() {
		return nil
	}
	if err := x.acquireSnapshot(); err != nil {
		return err
	}
	if err := transaction.LockIncrementedRows(x.ctx); err != nil || !transaction.IsSnapshotBehind() {
		return err
	}
	x.hasSnapshot = false
	return x.acquireSnapshot()
}

func (x *execution) getStatementTimestamp() (protocol.Timestamp, error) {
	s := x.session
	defer s.DiscardSpareSnapshot()
	switch {
	case x.settings.MaxStaleness > 0 && s.transaction.buffer.Transaction.IsReadOnly():
		return x.getStaleTimestamp()
	case s.spare != nil:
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

// CheckSequenceExists fails with ErrTableChanged if tessel.max_staleness applies and sequence has been dropped, as NextValue does.
func (x *execution) CheckSequenceExists(sequence *catalog.Relation) (err error) {
	if x.settings.MaxStaleness > 0 && x.settings.ReadTimestamp == 0 && x.isSnapshotStale() {
		_, err = x.getCurrentSequence(sequence)
	}
	return err
}

// pinnedSnapshot is what a query reads instead of the transaction's state: a named snapshot, or that of its Bind
// message if its Execute message did not follow directly.
type pinnedSnapshot struct {
	rows    *txn.Transaction
	catalog *catalog.Snapshot
}

// IsQuery reports whether the statement is a SELECT that writes nothing, whose portals read the snapshot of their Bind message.
func (p *Prepared) IsQuery() bool {
	return p.statement.Node.GetSelectStmt() != nil && !p.statement.hasSteps
}

// PinSnapshot makes the portal called name, if it has not started, read the database and the transaction's writes as they are now.
func (s *Session) PinSnapshot(name string) (err error) {
	portal := s.portals[name]
	if portal == nil || portal.hasStarted || s.transaction.getState() == sqltxn.Failed {
		return nil
	}
	defer func() { s.RecordFailure(portal.prepared, err) }()
	return s.runOutsideStatement(func(ctx context.Context) error {
		s.transaction.log.ForbidRerun()
		x := s.newExecution(ctx, call{prepared: portal.prepared, parameters: portal.parameters, settings: s.settings}, nil)
		if err := x.acquireSnapshot(); err != nil {
			return err
		}
		if err := x.lockIncrementedRows(); err != nil {
			return err
		}
		if _, err := s.getPreparedPlan(ctx, x.prepared, x.snapshot); err != nil {
			return err
		}
		portal.pinned = &pinnedSnapshot{rows: x.freezeRows(), catalog: x.snapshot}
		return nil
	})
}

// freezeRows returns the statement's snapshot with the transaction's writes as they are now. So a statement
// does not see its own writes, and a cursor does not see those of later statements.
func (x *execution) freezeRows() *txn.Transaction {
	if fixed := cmp.Or(x.source, x.pinned); fixed != nil {
		return fixed.rows
	}
	return x.session.transaction.buffer.Transaction.Freeze()
}
