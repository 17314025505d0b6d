package session

import (
	"cmp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tessel/internal/sql/catalog"
	"tessel/internal/sql/session/settings"
	"tessel/internal/sqlerror"
	"tessel/internal/txn"
)

// savepoint is the state that ROLLBACK TO restores.
type savepoint struct {
	foreignKeys               foreignKeyState
	name                      string
	settings, sessionSettings *settings.Values
	writes                    txn.Savepoint
	// snapshot is nil unless the transaction had changed the catalog. Otherwise later statements may move to a newer one.
	snapshot    *catalog.Snapshot
	portalCount int
	// writtenTableCount is the length of transaction.writtenTables.
	writtenTableCount int
	tableLockMark     int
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
	t := &x.session.transaction
	if t.state == stateExplicit {
		x.sendNotice(Warning, sqlerror.New(sqlerror.ActiveSQLTransaction, "there is already a transaction in progress"))
	}
	t.state = stateExplicit
	return x.applyTransactionModes(node.Options, "")
}

// runEnd runs COMMIT or ROLLBACK.
func (x *execution) runEnd(node *pg.TransactionStmt) (tag CommandTag, err error) {
	s := x.session
	if s.transaction.state == stateImplicit {
		if node.Chain {
			return tag, s.requireTransactionBlock("AND CHAIN")
		}
		x.sendNotice(Warning, sqlerror.New(sqlerror.NoActiveSQLTransaction, "there is no transaction in progress"))
	}
	if node.Kind == pg.TransactionStmtKind_TRANS_STMT_COMMIT && s.transaction.state != stateFailed {
		tag.Command, err = "COMMIT", s.commit(x.ctx)
	} else {
		tag.Command = "ROLLBACK"
		s.endTransaction(false)
	}
	if err != nil || !node.Chain {
		return tag, err
	}
	s.beginImplicitTransaction()
	// x.settings is that of the transaction that has ended.
	s.transaction.state, s.settings = stateExplicit, s.settings.WithTransactionModes(x.settings)
	return tag, nil
}

func (s *Session) requireTransactionBlock(command string) error {
	if s.GetStatus() == Idle {
		return sqlerror.New(sqlerror.NoActiveSQLTransaction, "%s can only be used in transaction blocks", command)
	}
	return nil
}

func (s *Session) addSavepoint(name string) error {
	if err := s.requireTransactionBlock("SAVEPOINT"); err != nil {
		return err
	}
	t := &s.transaction
	if len(t.savepoints) >= maxNamedObjectCount {
		return sqlerror.New(sqlerror.ProgramLimitExceeded, "a transaction can have at most %d savepoints", maxNamedObjectCount)
	}
	added := savepoint{name: name, settings: s.settings, sessionSettings: t.sessionSettings, portalCount: t.portalCount, advisoryCallCount: t.advisoryCallCount, foreignKeys: t.foreignKeys}
	if t.snapshot != nil {
		added.writes, added.writtenTableCount = t.buffer.Transaction.Savepoint(), len(t.writtenTables)
		added.tableLockMark = s.tableLocks.MarkLocks()
		if t.snapshot.HasUncommittedChanges() {
			added.snapshot = t.snapshot
		}
	}
	t.savepoints = append(t.savepoints, added)
	return nil
}

// findSavepoint returns the index of the newest savepoint called name.
func (s *Session) findSavepoint(command, name string) (int, error) {
	if err := s.requireTransactionBlock(command); err != nil {
		return 0, err
	}
	for index, candidate := range slices.Backward(s.transaction.savepoints) {
		if candidate.name == name {
			return index, nil
		}
	}
	return 0, sqlerror.New(sqlerror.InvalidSavepointSpecification, "savepoint %q does not exist", name)
}

func (s *Session) releaseSavepoint(name string) error {
	index, err := s.findSavepoint("RELEASE SAVEPOINT", name)
	if err == nil {
		// A read-only mode ends with the savepoint in which it was set.
		s.settings = s.settings.WithTransactionModes(s.transaction.savepoints[index].settings)
		s.transaction.savepoints = slices.Delete(s.transaction.savepoints, index, len(s.transaction.savepoints))
	}
	return err
}

func (s *Session) rollBackToSavepoint(name string) error {
	index, err := s.findSavepoint("ROLLBACK TO SAVEPOINT", name)
	if err != nil {
		return err
	}
	t := &s.transaction
	target := t.savepoints[index]
	t.savepoints = slices.Delete(t.savepoints, index+1, len(t.savepoints))
	for portalName, portal := range s.portals {
		if portal.ordinal >= target.portalCount {
			s.ClosePortal(portalName)
		}
	}
	if target.settings.ReadTimestamp != s.settings.ReadTimestamp {
		// The setting can only change before the first query, so every read and write followed the savepoint.
		t.releaseSnapshot()
	}
	t.state, s.settings, t.sessionSettings, t.foreignKeys = stateExplicit, target.settings, target.sessionSettings, target.foreignKeys
	// The client may have acted on what the undone statements told it.
	t.forbidRerun()
	if t.snapshot != nil {
		t.buffer.RollbackTo(target.writes)
		t.snapshot = cmp.Or(target.snapshot, t.snapshot.WithoutUncommittedChanges())
		t.writtenTables = t.writtenTables[:target.writtenTableCount]
	}
	s.tableLocks.ReleaseLocks(target.tableLockMark)
	s.advisoryLocks.ReleaseTransactionLocks(target.advisoryCallCount)
	return nil
}
