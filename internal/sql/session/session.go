package session

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"tessel/internal/admission"
	"tessel/internal/changefeed/slot"
	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/sql/activity"
	"tessel/internal/sql/advisory"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/distributor"
	"tessel/internal/sql/session/dml"
	"tessel/internal/sql/session/foreignkey"
	"tessel/internal/sql/session/settings"
	"tessel/internal/sql/session/sqltxn"
	"tessel/internal/sql/tablelock"
	"tessel/internal/txn"
)

// Session is the SQL state of one connection. Only the methods of activity.Session may be called concurrently with other methods.
type Session struct {
	engine        *Engine
	key           activity.Key
	clientAddress string
	startTime     int64
	roleID        catalog.RoleID
	// isReplica is set for the session of a Replica.
	isReplica bool
	// privileges is from the catalog that the last statement has checked.
	privileges *catalog.Privileges
	// ctx ends with the connection, or by terminate.
	ctx       context.Context
	terminate context.CancelCauseFunc
	// isCommitting is set while a commit command of the session may be in flight.
	isCommitting atomic.Bool

	connectionState
	// RESET returns to startupSettings. The client knows reportedSettings.
	startupSettings, reportedSettings *settings.Values
	transaction                       transaction
	prepared                          map[string]*Prepared
	portals                           map[string]*Portal
	lastReadTS, lastCommitTS          protocol.Timestamp
	// spare is the transaction whose timestamp Prepare has used, or nil. It began after every message
	// that the session has been given, and after its last commit, so the next statement may run in it.
	spare *txn.Transaction
	// tableLocks has the table locks and the used tables of the transaction, across its reruns.
	tableLocks *tablelock.Participant
	// advisoryLocks is nil until its first use. advisoryMutex orders the calls of a query.
	advisoryLocks *advisory.Holder
	advisoryMutex sync.Mutex
	slots         slot.Holder
	// temporarySchema is the name of the schema for the session's temporary relations, which need not exist.
	temporarySchema      string
	temporarySchemaState temporarySchemaState
	// failedAttempt is nil unless the last transaction ended in a conflict.
	failedAttempt    *failedAttempt
	lastStatementEnd int64
	memory           sessionMemory
	writeResources   dml.Resources
	// lockedRowMemory has the rows that the running statement has read in order to lock them.
	lockedRowMemory admission.MemoryAccount
	// foreignKeyValues has the values that foreign keys have yet to check.
	foreignKeyValues foreignkey.Storage
	// progress is nil unless the running statement copies or inserts the rows of a query.
	progress atomic.Pointer[copyProgress]
	// parseDuration, which is 0 for a small text, counts toward the timeout of the next statement.
	parseDuration time.Duration
	// scanTrace is that of the running statement, for the slow query log.
	scanTrace distributor.Trace

	// mu guards the fields below.
	mu sync.Mutex
	// workCtx is the parent of each statement's context. It is replaced only after a cancellation.
	workCtx    context.Context
	cancelWork context.CancelCauseFunc
	isWorking  bool
	published  publishedState

	// cachedSequenceValues holds the unused values of the sequences with CACHE n.
	cachedSequenceValues catalog.SequenceCache
}

// connectionState is the state that statements change and that outlasts a transaction. A rerun restores all of it.
type connectionState struct {
	// settings is in effect.
	settings *settings.Values
	// lastSequenceValues holds the results of currval. Session.mu guards it.
	lastSequenceValues map[keys.TableID]int64
}

// NewSession returns a session of an authenticated role with the startup parameters of a connection.
// Its statements end with ctx.
func (e *Engine) NewSession(ctx context.Context, role *catalog.Role, clientAddress string, parameters map[string]string) (*Session, error) {
	values, err := e.getRoleSettings(ctx, role, cmp.Or(parameters["database"], role.Name))
	if err == nil {
		values, err = e.applyStartupParameters(ctx, values, parameters)
	}
	if err != nil {
		return nil, err
	}
	s := &Session{
		engine: e, clientAddress: clientAddress, startTime: e.readMonitoringTime(time.Now()), startupSettings: values, temporarySchema: newTemporaryName(),
		roleID: role.ID, privileges: &catalog.Privileges{Snapshot: &catalog.Snapshot{}, IsSuperuser: role.IsSuperuser},
		prepared: map[string]*Prepared{}, portals: map[string]*Portal{},
		connectionState: connectionState{settings: values, lastSequenceValues: map[keys.TableID]int64{}},
	}
	if err := s.engine.checkReadTimestamp(ctx, settings.ReadTimestamp, values.ReadTimestamp); err != nil {
		return nil, convertError(ctx, err)
	}
	if err := e.roleSessions.add(role); err != nil {
		return nil, err
	}
	s.writeResources.Initialize(e.config.Memory, e.config.Throttle)
	s.memory.account.Pool, s.lockedRowMemory.Pool, s.foreignKeyValues.Memory.Pool = e.config.Memory, e.config.Memory, e.config.Memory
	s.foreignKeyValues.Directory = e.config.SpillDirectory
	s.ctx, s.terminate = context.WithCancelCause(ctx)
	s.published = publishedState{settings: values, status: Idle, stateChangeTime: s.startTime}
	s.key = e.config.Activity.Register(s)
	s.tableLocks = e.config.TableLocks.NewParticipant(s.key.ProcessID)
	s.slots.Meta, s.slots.ProcessID = e.config.Meta, s.key.ProcessID
	e.sessionCount.Inc()
	return s, nil
}

func (e *Engine) applyStartupParameters(ctx context.Context, values *settings.Values, parameters map[string]string) (_ *settings.Values, err error) {
	assignments := parseStartupOptions(parameters["options"])
	for _, name := range slices.Sorted(maps.Keys(parameters)) {
		if name != "user" && name != "database" && name != "options" {
			assignments = append(assignments, name+"="+parameters[name])
		}
	}
	for _, assignment := range assignments {
		name, text, _ := strings.Cut(assignment, "=")
		name = strings.ReplaceAll(name, "-", "_")
		if text, err = e.resolveSnapshotName(ctx, name, text); err != nil {
			return nil, convertError(ctx, err)
		}
		if values, err = values.With(name, text); err != nil {
			return nil, err
		}
	}
	return values.WithTransactionDefaults(), nil
}

// parseStartupOptions returns the assignments of "-c a=1 --b=2". A backslash escapes a space.
func parseStartupOptions(options string) (assignments []string) {
	for _, word := range strings.Fields(strings.ReplaceAll(options, `\ `, "\x00")) {
		if word != "-c" {
			word = strings.TrimPrefix(strings.TrimPrefix(word, "-c"), "--")
			assignments = append(assignments, strings.ReplaceAll(word, "\x00", " "))
		}
	}
	return assignments
}

// Close rolls back the open transaction.
func (s *Session) Close() {
	s.endTransaction(false)
	s.DiscardSpareSnapshot()
	for name := range s.prepared {
		s.ClosePrepared(name)
	}
	s.settleMemory()
	s.memory.account.Clear()
	s.tableLocks.Close()
	s.advisoryLocks.Close()
	s.slots.Close(s.ctx)
	s.releaseTemporarySchema()
	s.engine.config.Activity.Unregister(s.key)
	s.engine.roleSessions.remove(s.roleID)
	s.engine.sessionCount.Dec()
}

// DiscardSpareSnapshot must be called before more input is read from the client. A statement in
// that input may follow writes that an older snapshot lacks.
func (s *Session) DiscardSpareSnapshot() {
	if s.spare != nil {
		s.spare.Close()
		s.spare = nil
	}
}

// Context ends with the connection, or with the cause ErrTerminated, ErrAdvisoryLocksLost or ErrTemporarySchemaLost.
func (s *Session) Context() context.Context { return s.ctx }

// Cancel fails the running statement, if there is one.
func (s *Session) Cancel() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.isWorking {
		s.cancelWork(errCanceled)
	}
}

// beginWork returns the context that Cancel ends, until endWork.
func (s *Session) beginWork() context.Context {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.workCtx == nil || s.workCtx.Err() != nil {
		s.workCtx, s.cancelWork = context.WithCancelCause(s.ctx)
	}
	s.isWorking = true
	return s.workCtx
}

func (s *Session) endWork() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.isWorking = false
	s.publishTransactionLocked()
	s.published.stateChangeTime = max(s.published.stateChangeTime, s.lastStatementEnd)
}

// runOutsideStatement runs work for a protocol message, with the cancellation, the timeout and the errors of a statement.
func (s *Session) runOutsideStatement(work func(context.Context) error) (err error) {
	ctx, cancel := s.withStatementTimeout(s.beginWork())
	defer s.endWork()
	defer cancel()
	defer s.finishStatement(ctx, &err)
	return work(ctx)
}

// withStatementTimeout applies statement_timeout.
func (s *Session) withStatementTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	elapsed := s.parseDuration
	if s.parseDuration = 0; s.settings.StatementTimeout == 0 {
		return ctx, func() {}
	}
	return context.WithTimeoutCause(ctx, s.settings.StatementTimeout-elapsed, errStatementTimeout)
}

// GetStatus returns the transaction status.
func (s *Session) GetStatus() Status {
	switch s.transaction.getState() {
	case sqltxn.Explicit:
		return InTransaction
	case sqltxn.Failed:
		return InFailedTransaction
	default:
		return Idle
	}
}

// GetIdleTimeout returns how long the client may take to send its next message, or 0 for no limit.
func (s *Session) GetIdleTimeout() time.Duration {
	if s.GetStatus() == Idle {
		return s.GetStallTimeout()
	}
	return s.settings.IdleInTransactionTimeout
}

// GetStallTimeout returns how long the client may stall a running statement, which holds a snapshot and memory
// as an idle transaction does, or 0 for no limit.
func (s *Session) GetStallTimeout() time.Duration {
	// A short idle timeout must not end a client that is only slow.
	const minStallTimeout = time.Hour
	if s.transaction.getState() == sqltxn.None || s.settings.IdleInTransactionTimeout == 0 {
		return 0
	}
	return max(s.settings.IdleInTransactionTimeout, minStallTimeout)
}

// ReportChangedParameters calls report for each ParameterStatus message that the client is due.
func (s *Session) ReportChangedParameters(report func(name, value string)) {
	if s.reportedSettings != s.settings {
		s.settings.ReportChanges(s.reportedSettings, report)
		s.reportedSettings = s.settings
	}
}
