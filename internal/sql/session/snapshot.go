package session

import (
	"context"
	"slices"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/session/settings"
	"tessel/internal/sql/tablelock"
	"tessel/internal/txn"
)

// At READ COMMITTED, each statement reads a snapshot of its own. The writes still conflict with every commit
// after the transaction's first snapshot, so a value that any statement has read cannot overwrite a newer one.

// hasStatementSnapshots reports whether each statement takes its own snapshot.
func hasStatementSnapshots(values *settings.Values) bool {
	return !promisesSnapshot(values.Isolation) && values.ReadTimestamp == 0
}

// needsNewSnapshot lets consecutive writes without a query share a snapshot that was taken after the client had sent them all.
func (x *execution) needsNewSnapshot() bool {
	t := &x.session.transaction
	if x.hasSnapshot || x.pinned != nil || t.keepsSnapshot || t.isProvisional || !hasStatementSnapshots(x.settings) {
		return false
	}
	planned := x.prepared.statement.lastPlan.Load()
	return !t.followsDirectWrite || planned == nil || planned.Query != nil
}

// advanceSnapshot moves the transaction to a snapshot with every write that was acknowledged before the statement.
func (x *execution) advanceSnapshot() error {
	s, t, definitions := x.session, &x.session.transaction, x.Cluster().Catalog
	readTS, err := x.getStatementTimestamp()
	if err != nil {
		return err
	}
	readTS = max(readTS, t.buffer.Transaction.GetStatementTS())
	// The commit would fail these checks too.
	if t.snapshot.HasUncommittedChanges() {
		err = definitions.CheckUnchanged(x.ctx, t.snapshot, readTS)
	} else {
		current, err := definitions.GetSnapshot(x.ctx, readTS)
		if err != nil {
			return err
		}
		if !current.HasDefinitions(t.writtenTables) {
			return catalog.ErrTableChanged
		}
		if slices.ContainsFunc(t.tableReads, func(read tablelock.TableRead) bool {
			return hasLostStorage(read.Table, current.LookupID(read.Table.ID))
		}) {
			t.buffer.Transaction.ForbidNewRows()
		}
		t.snapshot = current
	}
	if err == nil {
		t.buffer.AdvanceSnapshot(readTS)
		s.lastReadTS = readTS
	}
	return err
}

// hasLostStorage reports whether current, which is nil for a dropped table, lacks the rows or an index of previous.
func hasLostStorage(previous, current *catalog.Relation) bool {
	return current == nil || current != previous && slices.ContainsFunc(previous.Table.ListStorageIDs(), func(storageID keys.TableID) bool {
		return !slices.Contains(current.Table.ListStorageIDs(), storageID)
	})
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

// setUsedTables selects the writes that the reads of planned check against its snapshot.
func (t *transaction) setUsedTables(planned *cachedPlan) {
	var storageIDs []keys.TableID
	for _, dependency := range planned.Dependencies {
		if dependency.Table != nil {
			storageIDs = append(storageIDs, dependency.Table.ListStorageIDs()...)
		}
	}
	t.buffer.SetUsedTables(storageIDs)
}

// pinnedSnapshot is what a query reads whose Execute message did not directly follow its Bind.
type pinnedSnapshot struct {
	rows    *txn.Transaction
	catalog *catalog.Snapshot
}

// IsQuery reports whether the statement is a SELECT, whose portals read the snapshot of their Bind message.
func (p *Prepared) IsQuery() bool { return p.statement.Node.GetSelectStmt() != nil }

// PinSnapshot makes the portal called name, if it has not started, read the database and the transaction's writes as they are now.
func (s *Session) PinSnapshot(name string) (err error) {
	portal := s.portals[name]
	if portal == nil || portal.hasStarted || s.transaction.state == stateFailed {
		return nil
	}
	defer func() { s.RecordFailure(portal.prepared, err) }()
	return s.runOutsideStatement(func(ctx context.Context) error {
		s.transaction.forbidRerun()
		x := s.newExecution(ctx, call{prepared: portal.prepared, parameters: portal.parameters, settings: s.settings}, nil)
		if err := x.acquireSnapshot(); err != nil {
			return err
		}
		planned, err := s.getPreparedPlan(ctx, x.prepared, x.snapshot)
		if err != nil {
			return err
		}
		s.transaction.setUsedTables(planned)
		portal.pinned = &pinnedSnapshot{rows: x.freezeRows(), catalog: x.snapshot}
		return nil
	})
}

// freezeRows returns the statement's snapshot with the transaction's writes as they are now. So a statement
// does not see its own writes, and a cursor does not see those of later statements.
func (x *execution) freezeRows() *txn.Transaction {
	if x.pinned != nil {
		return x.pinned.rows
	}
	return x.session.transaction.buffer.Transaction.Freeze()
}
