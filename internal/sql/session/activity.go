package session

import (
	"time"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tessel/internal/protocol"
	"tessel/internal/sql/activity"
	"tessel/internal/sql/parser"
	"tessel/internal/sql/session/settings"
	"tessel/internal/sqlerror"
)

// maxDescribedBytes bounds each text of a session's description, like PostgreSQL's track_activity_query_size.
const maxDescribedBytes = 1024

// ErrTerminated is the cause of the end of a session's context after Terminate.
var ErrTerminated = sqlerror.New(sqlerror.AdminShutdown, "terminating connection due to administrator command")

var idleStateNames = map[Status]string{Idle: "idle", InTransaction: "idle in transaction", InFailedTransaction: "idle in transaction (aborted)"}

// publishedState is the copy of a session's state that Describe reads.
type publishedState struct {
	settings *settings.Values
	status   Status
	// query is the visible text of the running or the last statement. An idle session retains no more of it.
	query string
	// The times are results of readMonitoringTime. transactionStartTime is 0 outside a transaction.
	transactionStartTime, statementStartTime, stateChangeTime int64
}

// GetKey returns the process ID and the secret key, by which any gateway finds the session.
func (s *Session) GetKey() activity.Key { return s.key }

// Terminate implements activity.Session. No statement starts afterwards.
func (s *Session) Terminate() { s.terminate(ErrTerminated) }

// IsCommitting reports whether the session's transaction may yet commit, even after Terminate. It is safe for concurrent use.
func (s *Session) IsCommitting() bool { return s.isCommitting.Load() }

// Describe implements activity.Session.
func (s *Session) Describe() *protocol.SessionInfo {
	s.mu.Lock()
	state, isWorking := s.published, s.isWorking
	s.mu.Unlock()
	applicationName, _ := state.settings.Get("application_name") // The setting exists.
	info := &protocol.SessionInfo{
		RoleId: uint32(s.roleID), User: state.settings.User, Database: parser.Truncate(state.settings.Database, maxDescribedBytes),
		ApplicationName: parser.Truncate(applicationName.Value, maxDescribedBytes), ClientAddress: s.clientAddress,
		Progress: s.progress.Load().describe(),
		State:    idleStateNames[state.status], StartTime: s.startTime,
		TransactionStartTime: state.transactionStartTime, StateChangeTime: state.stateChangeTime,
	}
	if isWorking {
		info.State = "active"
	}
	if state.statementStartTime != 0 {
		info.Query = state.query
		info.QueryStartTime = state.statementStartTime
	}
	return info
}

// getVisibleText shows literals only in queries and writes. Other statements take passwords, and the keys of a backup's storage.
func (s *statement) getVisibleText() string {
	switch s.Node.GetNode().(type) {
	case *pg.Node_SelectStmt, *pg.Node_InsertStmt, *pg.Node_UpdateStmt, *pg.Node_DeleteStmt, *pg.Node_ExplainStmt, *pg.Node_DeclareCursorStmt:
		return s.Text
	default:
		return s.tracked.NormalizedText
	}
}

// publishStatement makes statement the running one, and returns its start time.
func (s *Session) publishStatement(statement *statement) time.Time {
	now := time.Now()
	startTime := s.engine.readMonitoringTime(now)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.publishTransactionLocked()
	s.published.query, s.published.statementStartTime, s.published.stateChangeTime = statement.visibleText, startTime, startTime
	return now
}

func (s *Session) publishTransactionLocked() {
	s.published.settings, s.published.status, s.published.transactionStartTime = s.settings, s.GetStatus(), s.transaction.startTime
}

// recordExecution is deferred before finishStatement, so that *err has its SQLSTATE.
func (s *Session) recordExecution(statement *activity.Statement, startTime time.Time, err *error) {
	var code sqlerror.Code
	if *err != nil {
		code = sqlerror.GetCode(*err)
	}
	duration := time.Since(startTime)
	s.lastStatementEnd = s.engine.readMonitoringTime(startTime.Add(duration))
	s.engine.config.Activity.RecordExecution(s.key, s.settings.User, statement, duration, code, &s.scanTrace)
	s.scanTrace.Reset()
}

// RecordFailure counts err, unless it is nil, as a failed execution of prepared. It is for the messages that precede Execute.
func (s *Session) RecordFailure(prepared *Prepared, err error) {
	if err != nil {
		s.recordExecution(prepared.statement.tracked, time.Now(), &err)
	}
}
