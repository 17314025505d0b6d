package session

import (
	"slices"
	"time"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tessel/internal/keys"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/session/dml"
	"tessel/internal/sql/session/settings"
	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

type transactionState uint8

const (
	stateNone transactionState = iota
	// stateImplicit ends with the simple query, or at the next Sync.
	stateImplicit
	// stateExplicit is inside BEGIN.
	stateExplicit
	// stateFailed is an explicit transaction after an error.
	stateFailed
)

// transaction is the SQL side of the session's transaction.
type transaction struct {
	state transactionState
	// startTime is the result of now(), and of statement_timestamp() until hasStatement.
	startTime    int64
	hasStatement bool
	// initialSettings is restored by a rollback. sessionSettings, which lacks SET LOCAL, remains after a commit.
	initialSettings, sessionSettings *settings.Values
	savepoints                       []savepoint
	// portalCount is the number of portals that the transaction has created.
	portalCount int

	// buffer.Transaction and snapshot are nil until the first statement that reads.
	buffer   dml.Buffer
	snapshot *catalog.Snapshot
	// isProvisional is set while the snapshot may be slightly stale. See provisional.go.
	isProvisional bool
	freshness     catalog.Freshness
	// isSnapshotFresh is set if the snapshot was taken during the current call of Execute, and no query has run since.
	isSnapshotFresh bool
	// writtenTables must have the same definitions when the transaction commits.
	writtenTables []*catalog.Relation
	// tableReads has the first read under each definition of a table. tableLocks outlasts a rerun.
	tableReads []catalog.TableRead
	tableLocks catalog.TableLocks

	// log holds every statement that has read or written, unless isRerunForbidden.
	log              []loggedStatement
	logBytes         int64
	isRerunForbidden bool
	// initialSequenceValues is what currval returned before the transaction, or nil if it has not changed that.
	initialSequenceValues map[keys.TableID]int64
	// sequenceRestarts has the calls of setval by sequence ID. The session's mutex guards it during a statement.
	sequenceRestarts map[keys.TableID]sequenceRestart
	// isPipelinePrepared is set from the first write of a call of Execute until that call returns.
	isPipelinePrepared bool
	// isBuildDeferred is set while the only statement of an implicit transaction leaves a constraint to an online build.
	isBuildDeferred bool
	// lastCopy names the line of a duplicate key that only the commit finds.
	lastCopy *copyLines
}

func (s *Session) beginImplicitTransaction() {
	if t := &s.transaction; t.state == stateNone {
		t.state, t.startTime = stateImplicit, types.TimestampFromTime(time.Now())
		t.initialSettings, t.sessionSettings = s.settings, s.settings
	}
}

// endTransaction releases the transaction. Whatever it has not committed is discarded.
func (s *Session) endTransaction(isCommitted bool) {
	t := &s.transaction
	if t.state == stateNone {
		return
	}
	s.closePortals()
	s.DiscardSpareSnapshot()
	t.releaseSnapshot()
	t.tableLocks.Release()
	if !isCommitted && t.sequenceRestarts != nil {
		if err := s.commitRestarts(t.sequenceRestarts); err != nil {
			s.engine.config.Logger.Error("setval of a rolled back transaction was not stored", "pid", s.key.ProcessID, "error", err)
		}
	}
	s.settings = t.initialSettings
	if isCommitted && t.sessionSettings != t.initialSettings {
		s.settings = t.sessionSettings.WithTransactionDefaults()
	}
	clear(t.log)
	*t = transaction{log: t.log[:0]}
}

func (t *transaction) releaseSnapshot() {
	t.buffer.Close()
	t.snapshot, t.writtenTables, t.tableReads, t.isProvisional = nil, nil, nil, false
}

// FailTransaction applies an error: it rolls back an implicit transaction and marks an explicit one as failed.
func (s *Session) FailTransaction() {
	t := &s.transaction
	if t.state == stateNone || t.state == stateImplicit {
		s.endTransaction(false)
		return
	}
	t.state = stateFailed
	t.forbidRerun()
	if len(t.savepoints) == 0 {
		// Nothing can read again, so garbage collection need not wait for the ROLLBACK.
		s.closePortals()
		t.releaseSnapshot()
		t.tableLocks.Release()
	} else if t.snapshot != nil {
		// Others need not wait for the ROLLBACK TO.
		t.buffer.RollbackTo(t.savepoints[len(t.savepoints)-1].writes)
	}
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
			return x.pipeline[:i], statement.getTransactionKind() == pg.TransactionStmtKind_TRANS_STMT_COMMIT
		}
	}
	return x.pipeline, x.isFinal && x.session.transaction.state == stateImplicit
}

// requirePresent fails if tessel.read_timestamp is set, which command cannot honor.
func (x *execution) requirePresent(command string) error {
	if x.settings.ReadTimestamp == 0 {
		return nil
	}
	return sqlerror.New(sqlerror.ReadOnlySQLTransaction, "cannot execute %s while %s is set", command, settings.ReadTimestamp).
		WithHint("Run RESET %s.", settings.ReadTimestamp)
}

// checkWritable fails if the transaction may not run command.
func (x *execution) checkWritable(command string) error {
	switch {
	case x.settings.ReadTimestamp != 0:
		return x.requirePresent(command)
	case x.settings.IsReadOnly:
		return sqlerror.New(sqlerror.ReadOnlySQLTransaction, "cannot execute %s in a read-only transaction", command)
	case x.settings.Isolation == settings.Serializable:
		return sqlerror.Unsupported("%s under SERIALIZABLE isolation", command).
			WithHint("Use REPEATABLE READ, with SELECT ... FOR UPDATE on the rows that the write depends on.")
	default:
		return nil
	}
}

// beginWrite checks that command may write table, and has the commit check the table's definition.
func (x *execution) beginWrite(command string, table *catalog.Relation) error {
	if t := &x.session.transaction; !slices.Contains(t.writtenTables, table) {
		t.writtenTables = append(t.writtenTables, table)
	}
	return x.checkWritable(command)
}
