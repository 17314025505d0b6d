package txn

import (
	"bytes"
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"tessel/internal/keys"
	"tessel/internal/protocol"
)

// A session lock is an advisory lock or a table lock. Its own package excludes other sessions, and records each grant and
// each wait here, under a key and a mode. The records serve only the search for deadlocks and monitoring.

// backgroundProcessIDFlag is in no process ID of a client's session.
const backgroundProcessIDFlag = 1 << 31

// NewBackgroundProcessID returns a process ID for a holder of session locks that has no client.
func NewBackgroundProcessID() uint32 { return rand.Uint32() | backgroundProcessIDFlag }

// GetClientProcessID returns processID, or 0 if that is a result of NewBackgroundProcessID.
func GetClientProcessID(processID uint32) uint32 {
	if processID&backgroundProcessIDFlag != 0 {
		return 0
	}
	return processID
}

// sessionLockRegistry has the sessions of a gateway that hold or await a session lock. The zero value is empty.
type sessionLockRegistry struct {
	mutex sync.Mutex
	// sessions is keyed by process ID. mutex also guards its values.
	sessions    map[uint32]*sessionRecord
	lastVersion uint64
}

// sessionRecord has the fields of a protocol.SessionLocks.
type sessionRecord struct {
	version     uint64
	held        map[string]*protocol.SessionLock
	awaited     []*protocol.SessionLock
	awaitedRow  *protocol.RowLockBlocker
	waitStartNS int64
}

// updateSession calls update with the record of processID, and keeps that only while it has a lock or a wait.
func (r *sessionLockRegistry) updateSession(processID uint32, update func(*sessionRecord)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	record := r.sessions[processID]
	if record == nil {
		record = &sessionRecord{held: map[string]*protocol.SessionLock{}}
	}
	r.lastVersion++
	record.version = r.lastVersion
	if update(record); len(record.held) == 0 && record.waitStartNS == 0 {
		delete(r.sessions, processID)
		return
	}
	if r.sessions == nil {
		r.sessions = map[uint32]*sessionRecord{}
	}
	r.sessions[processID] = record
}

// getSessionState reports whether the session with processID holds a session lock, and whether it awaits one.
func (r *sessionLockRegistry) getSessionState(processID uint32) (isHolder, isWaiter bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	record := r.sessions[processID]
	return record != nil && len(record.held) > 0, record != nil && len(record.awaited) > 0
}

// isWaiting reports whether the session with processID has a recorded wait.
func (r *sessionLockRegistry) isWaiting(processID uint32) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	record := r.sessions[processID]
	return record != nil && record.waitStartNS != 0
}

// RecordSessionLocks records that the session with processID holds lockKeys in mode, or with protocol.RowLockNone that it has released them.
func (c *Client) RecordSessionLocks(processID uint32, mode protocol.RowLockMode, lockKeys ...keys.Key) {
	grantTS := uint64(protocol.NewTimestamp(c.meta.ConvertLocalTime(time.Now())))
	c.sessionLocks.updateSession(processID, func(record *sessionRecord) {
		for _, key := range lockKeys {
			switch previous := record.held[string(key)]; {
			case mode == protocol.RowLockNone:
				delete(record.held, string(key))
			case previous.GetMode() != mode:
				record.held[string(key)] = &protocol.SessionLock{Key: key, Mode: mode, GrantTs: grantTS}
			}
		}
	})
}

// ReportSessionLocks answers a protocol.GatewayCall, without a request. With isOnlyWaiters, it omits the sessions that do not wait.
func (c *Client) ReportSessionLocks(isOnlyWaiters bool) (reports []*protocol.SessionLocks) {
	r := &c.sessionLocks
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for processID, record := range r.sessions {
		if !isOnlyWaiters || record.waitStartNS != 0 {
			reports = append(reports, &protocol.SessionLocks{
				ProcessId: processID, Version: record.version, Held: slices.Collect(maps.Values(record.held)),
				Awaited: record.awaited, AwaitedRow: record.awaitedRow, WaitStartNanoseconds: record.waitStartNS,
			})
		}
	}
	return reports
}

// ListBlockedSessions returns the process IDs of the gateway's sessions that have waited for one lock, of any kind, for minDuration.
func (c *Client) ListBlockedSessions(minDuration time.Duration) map[uint32]bool {
	isBlocked, maxStartTime := map[uint32]bool{}, time.Now().Add(-minDuration)
	for _, session := range c.ReportSessionLocks(true) {
		isBlocked[session.ProcessId] = session.WaitStartNanoseconds <= maxStartTime.UnixNano()
	}
	for _, set := range c.rowLocks.listSets() {
		set.mutex.Lock()
		if set.awaitedKey != nil && !set.waitStartTime.After(maxStartTime) {
			isBlocked[set.owner.ProcessId] = true
		}
		set.mutex.Unlock()
	}
	return isBlocked
}

// SessionWait is one wait of a session. Its methods must not be called concurrently.
type SessionWait struct {
	client    *Client
	processID uint32
	// ctx ends with parent, at the timeout, or with a *DeadlockError.
	parent, ctx context.Context
	abort       context.CancelCauseFunc
	timers      []*time.Timer
	awaited     []*protocol.SessionLock
}

// BeginSessionWait returns the context for a wait of the session with processID, which the caller must end. timeout is 0 or lock_timeout.
func (c *Client) BeginSessionWait(ctx context.Context, processID uint32, timeout time.Duration) (context.Context, *SessionWait) {
	w := &SessionWait{client: c, processID: processID, parent: ctx}
	if w.ctx, w.abort = context.WithCancelCause(ctx); timeout > 0 {
		w.timers = append(w.timers, time.AfterFunc(timeout, func() { w.abort(ErrLockTimeout) }))
	}
	c.sessionLocks.updateSession(processID, func(record *sessionRecord) {
		if record.waitStartNS = time.Now().UnixNano(); len(record.held) > 0 {
			w.timers = append(w.timers, time.AfterFunc(sessionSearchInterval, func() { c.searchSessionDeadlocks(w.ctx, processID, w.abort) }))
		}
	})
	return w.ctx, w
}

// SetAwaited records that the session waits for the other holders of lockKeys whose modes conflict with mode.
func (w *SessionWait) SetAwaited(mode protocol.RowLockMode, lockKeys ...keys.Key) {
	if slices.EqualFunc(w.awaited, lockKeys, func(lock *protocol.SessionLock, key keys.Key) bool {
		return lock.Mode == mode && bytes.Equal(lock.Key, key)
	}) {
		return
	}
	w.awaited = make([]*protocol.SessionLock, len(lockKeys))
	for i, key := range lockKeys {
		w.awaited[i] = &protocol.SessionLock{Key: key, Mode: mode}
	}
	w.client.sessionLocks.updateSession(w.processID, func(record *sessionRecord) { record.awaited = w.awaited })
}

// Abort ends the context of the wait with cause. It may be called on any goroutine.
func (w *SessionWait) Abort(cause error) { w.abort(cause) }

// End takes the result of the wait. It replaces an error by ErrLockTimeout or a *DeadlockError, if one of those has ended the wait's context.
func (w *SessionWait) End(err error) error {
	if err != nil && w.ctx.Err() != nil && w.parent.Err() == nil {
		err = context.Cause(w.ctx)
	}
	for _, timer := range w.timers {
		timer.Stop()
	}
	w.abort(nil)
	w.client.sessionLocks.updateSession(w.processID, func(record *sessionRecord) { record.awaited, record.waitStartNS = nil, 0 })
	return err
}

// recordRowWait adds the wait for a row to the record of its session, if that has one, until the call of end.
// A deadlock then ends the wait with abort.
func (c *Client) recordRowWait(ctx context.Context, row *protocol.RowLockBlocker, abort context.CancelCauseFunc) (end func()) {
	processID := row.Owner.GetProcessId()
	isHolder, isWaiter := c.sessionLocks.getSessionState(processID)
	if !isHolder && !isWaiter {
		return func() {}
	}
	var wait *SessionWait
	if !isWaiter { // The queue of an advisory lock is a part of the wait for that.
		var waitCtx context.Context
		waitCtx, wait = c.BeginSessionWait(ctx, processID, 0)
		context.AfterFunc(waitCtx, func() {
			if deadlock, isDeadlock := context.Cause(waitCtx).(*DeadlockError); isDeadlock { //nolint:errorlint // The search does not wrap it.
				abort(deadlock)
			}
		})
	}
	c.sessionLocks.updateSession(processID, func(record *sessionRecord) { record.awaitedRow = row })
	return func() {
		if c.sessionLocks.updateSession(processID, func(record *sessionRecord) { record.awaitedRow = nil }); wait != nil {
			_ = wait.End(nil)
		}
	}
}
