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
	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/sql/activity"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/session/dml"
	"tessel/internal/sql/session/settings"
	"tessel/internal/txn"
	"tessel/internal/types"
)

// Session is the SQL state of one connection. Only the methods of activity.Session may be called concurrently with other methods.
type Session struct {
	// progress is nil unless the running statement copies or inserts the rows of a query.
	progress atomic.Pointer[copyProgress]

	engine        *Engine
	key           activity.Key
	clientAddress string
	startTime     time.Time
	roleID        catalog.RoleID
	// temporarySchema is unique in the cluster. It exists from the first temporary relation on.
	temporarySchema string
	// privileges is from the catalog that the last statement has checked.
	privileges *catalog.Privileges
	// ctx ends with the connection, or by terminate.
	ctx       context.Context
	terminate context.CancelCauseFunc

	// settings is in effect. RESET returns to startupSettings. The client knows reportedSettings.
	settings, startupSettings, reportedSettings *settings.Values
	transaction                                 transaction
	prepared                                    map[string]*Prepared
	portals                                     map[string]*Portal
	lastReadTS, lastCommitTS                    protocol.Timestamp
	// spare is the transaction whose timestamp Prepare has used, or nil. It began after every message
	// that the session has been given, and after its last commit, so the next statement may run in it.
	spare *txn.Transaction
	// failedAttempt is nil unless the last transaction ended in a conflict.
	failedAttempt    *failedAttempt
	lastStatementEnd time.Time
	// checkLockTS is checkDefinitionsAt, bound once so that a transaction allocates no closure.
	checkLockTS func(context.Context, protocol.Timestamp) error
	// lockedRowMemory has the rows that the running statement has read in order to lock them.
	lockedRowMemory admission.MemoryAccount
	// writeResources serves one transaction after another.
	writeResources dml.Resources
	memory         sessionMemory
	// parseDuration, which is 0 for a small text, counts toward the timeout of the next statement.
	parseDuration time.Duration

	// mu guards the fields below.
	mu sync.Mutex
	// workCtx is the parent of each statement's context. It is replaced only after a cancellation.
	workCtx    context.Context
	cancelWork context.CancelCauseFunc
	isWorking  bool
	published  publishedState
	// lastSequenceValues holds the results of currval.
	lastSequenceValues map[keys.TableID]int64
}

// NewSession returns a session of an authenticated role with the startup parameters of a connection.
// Its statements end with ctx.
func (e *Engine) NewSession(ctx context.Context, role *catalog.Role, clientAddress string, parameters map[string]string) (*Session, error) {
	values, err := e.getRoleSettings(ctx, role, cmp.Or(parameters["database"], role.Name))
	if err == nil {
		values, err = applyStartupParameters(values, parameters)
	}
	if err == nil && values.ReadTimestamp != 0 {
		values, err = e.resolveStartupSnapshot(ctx, values)
	}
	if err != nil {
		return nil, err
	}
	s := &Session{
		engine: e, clientAddress: clientAddress, startTime: time.Now(), settings: values, startupSettings: values,
		temporarySchema: newTemporaryName(),
		roleID:          role.ID, privileges: &catalog.Privileges{Snapshot: &catalog.Snapshot{}, IsSuperuser: role.IsSuperuser},
		prepared: map[string]*Prepared{}, portals: map[string]*Portal{}, lastSequenceValues: map[keys.TableID]int64{},
	}
	if err := s.checkReadTimestamp(ctx, values.ReadTimestamp); err != nil {
		return nil, convertError(ctx, err)
	}
	if err := e.roleSessions.add(role); err != nil {
		return nil, err
	}
	s.writeResources.Initialize(e.config.Memory, e.config.Throttle)
	s.lockedRowMemory.Pool = e.config.Memory
	s.memory.account.Pool = e.config.Memory
	s.checkLockTS = s.checkDefinitionsAt
	s.ctx, s.terminate = context.WithCancelCause(ctx)
	s.published = publishedState{settings: values, status: Idle, stateChangeTime: s.startTime}
	s.key = e.config.Activity.Register(s)
	e.sessionCount.Inc()
	return s, nil
}

func applyStartupParameters(values *settings.Values, parameters map[string]string) (_ *settings.Values, err error) {
	assignments := parseStartupOptions(parameters["options"])
	for _, name := range slices.Sorted(maps.Keys(parameters)) {
		if name != "user" && name != "database" && name != "options" {
			assignments = append(assignments, name+"="+parameters[name])
		}
	}
	for _, assignment := range assignments {
		name, text, _ := strings.Cut(assignment, "=")
		if values, err = values.With(strings.ReplaceAll(name, "-", "_"), text); err != nil {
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
	s.releaseTemporarySchema()
	s.memory.heldBytes = 0
	s.settleMemory()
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

// Context ends with the connection, or with the cause ErrTerminated.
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
	if s.publishTransactionLocked(); s.lastStatementEnd.After(s.published.stateChangeTime) {
		s.published.stateChangeTime = s.lastStatementEnd
	}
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
	switch s.transaction.state {
	case stateExplicit:
		return InTransaction
	case stateFailed:
		return InFailedTransaction
	default:
		return Idle
	}
}

// GetInputSettings returns the settings with which parameters are read.
func (s *Session) GetInputSettings() types.InputSettings { return s.settings.GetInputSettings() }

// GetIdleTimeout returns how long the client may take to send its next message, or 0 for no limit.
func (s *Session) GetIdleTimeout() time.Duration {
	// An implicit transaction waits for its client in a COPY, in a long result, and until a Sync.
	if s.GetStatus() == Idle && s.transaction.snapshot == nil {
		return 0
	}
	return s.settings.IdleInTransactionTimeout
}

// ReportChangedParameters calls report for each ParameterStatus message that the client is due.
func (s *Session) ReportChangedParameters(report func(name, value string)) {
	if s.reportedSettings != s.settings {
		s.settings.ReportChanges(s.reportedSettings, report)
		s.reportedSettings = s.settings
	}
}
