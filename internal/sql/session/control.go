package session

import (
	"cmp"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tessel/internal/sql/catalog"
	"tessel/internal/sql/tablelock"
	"tessel/internal/sqlerror"
	"tessel/internal/txn"
)

// savepointMark is what ROLLBACK TO restores besides the settings.
type savepointMark struct {
	foreignKeys foreignKeyState
	writes      txn.Savepoint
	// snapshot is nil unless the transaction had changed the catalog. Otherwise later statements may move to a newer one.
	snapshot    *catalog.Snapshot
	portalCount int
	// writtenTableCount is the length of transaction.writtenTables.
	writtenTableCount int
	tableLockMark     tablelock.Mark
	advisoryCallCount int
}

func isBegin(kind pg.TransactionStmtKind) bool {
	return kind == pg.TransactionStmtKind_TRANS_STMT_BEGIN || kind == pg.TransactionStmtKind_TRANS_STMT_START
}

func (x *execution) runTransactionControl(node *pg.TransactionStmt) (CommandTag, error) {
	switch node.Kind {
	case pg.TransactionStmtKind_TRANS_STMT_BEGIN:
		return CommandTag{Command: "BEGIN"}, x.runBegin(node)
	case pg.TransactionStmtKind_TRANS_STMT_START:
		return CommandTag{Command: "START TRANSACTION"}, x.runBegin(node)
	case pg.TransactionStmtKind_TRANS_STMT_COMMIT, pg.TransactionStmtKind_TRANS_STMT_ROLLBACK:
		return x.runEnd(node)
	case pg.TransactionStmtKind_TRANS_STMT_SAVEPOINT:
		return CommandTag{Command: "SAVEPOINT"}, x.session.addSavepoint(node.SavepointName)
	case pg.TransactionStmtKind_TRANS_STMT_RELEASE:
		return CommandTag{Command: "RELEASE"}, x.session.releaseSavepoint(node.SavepointName)
	case pg.TransactionStmtKind_TRANS_STMT_ROLLBACK_TO:
		return CommandTag{Command: "ROLLBACK"}, x.session.rollBackToSavepoint(node.SavepointName)
	default:
		return CommandTag{}, sqlerror.Unsupported("PREPARE TRANSACTION")
	}
}

func (x *execution) runBegin(node *pg.TransactionStmt) error {
	if warning := x.session.transaction.block.Begin(); warning != nil {
		x.sendNotice(Warning, warning)
	}
	return x.applyTransactionModes(node.Options, "")
}

// runEnd runs COMMIT or ROLLBACK.
func (x *execution) runEnd(node *pg.TransactionStmt) (tag CommandTag, err error) {
	s := x.session
	commits, warning, err := s.transaction.block.PlanEnd(node.Kind == pg.TransactionStmtKind_TRANS_STMT_COMMIT, node.Chain)
	if err != nil {
		return tag, err
	}
	if warning != nil {
		x.sendNotice(Warning, warning)
	}
	if commits {
		tag.Command, err = "COMMIT", s.commit(x.ctx)
	} else {
		tag.Command = "ROLLBACK"
		s.endTransaction(false)
	}
	if err != nil || !node.Chain {
		return tag, err
	}
	s.beginImplicitTransaction()
	_ = s.transaction.block.Begin() // A new transaction gives no warning.
	// x.settings is that of the transaction that has ended.
	s.settings = s.settings.WithTransactionModes(x.settings)
	return tag, nil
}

func (s *Session) addSavepoint(name string) error {
	t := &s.transaction
	if err := t.block.CheckNewSavepoint(maxNamedObjectCount); err != nil {
		return err
	}
	mark := savepointMark{portalCount: t.portalCount, advisoryCallCount: t.advisoryCallCount, foreignKeys: t.foreignKeys}
	if t.snapshot != nil {
		mark.writes, mark.writtenTableCount = t.buffer.Transaction.Savepoint(), len(t.writtenTables)
		mark.tableLockMark = s.tableLocks.MarkLocks()
		if t.snapshot.HasUncommittedChanges() {
			mark.snapshot = t.snapshot
		}
	}
	t.block.AddSavepoint(name, s.settings, mark)
	return nil
}

func (s *Session) releaseSavepoint(name string) (err error) {
	s.settings, err = s.transaction.block.ReleaseSavepoint(name, s.settings)
	return err
}

func (s *Session) rollBackToSavepoint(name string) error {
	t := &s.transaction
	target, err := t.block.RollBackToSavepoint(name)
	if err != nil {
		return err
	}
	mark := target.Mark
	for portalName, portal := range s.portals {
		if portal.ordinal >= mark.portalCount {
			s.ClosePortal(portalName)
		}
	}
	if target.Settings.ReadTimestamp != s.settings.ReadTimestamp {
		// The setting can only change before the first query, so every read and write followed the savepoint.
		t.releaseSnapshot()
	}
	s.settings, t.foreignKeys = target.Settings, mark.foreignKeys
	// The client may have acted on what the undone statements told it.
	t.log.ForbidRerun()
	if t.snapshot != nil {
		t.buffer.RollbackTo(mark.writes)
		t.snapshot = cmp.Or(mark.snapshot, t.snapshot.WithoutUncommittedChanges())
		t.writtenTables = t.writtenTables[:mark.writtenTableCount]
	}
	s.tableLocks.ReleaseLocks(mark.tableLockMark)
	s.advisoryLocks.ReleaseTransactionLocks(mark.advisoryCallCount)
	return nil
}
