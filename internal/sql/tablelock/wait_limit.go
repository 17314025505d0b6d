package tablelock

import (
	"context"
	"time"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/sqlerror"
	"tessel/internal/timeutil"
	"tessel/internal/txn"
)

// pollInterval separates the requests of a transaction that waits.
const pollInterval = 10 * time.Millisecond

// maxIntentWait bounds the time in which a writer learns of a change of a drain that has not reached its gateway.
const maxIntentWait = 500 * time.Millisecond

var errLockNotAvailable = sqlerror.New(sqlerror.LockNotAvailable, "could not obtain lock on relation")

// WaitLimit bounds one wait for another transaction. The zero value is no bound.
type WaitLimit struct {
	// Timeout is lock_timeout.
	Timeout  time.Duration
	IsNoWait bool
	// BeforeSleep, unless nil, is called each time that another transaction is found to block the wait.
	BeforeSleep func()
}

type waitTimer struct {
	WaitLimit
	startTime time.Time
}

func (l WaitLimit) start() waitTimer { return waitTimer{l, time.Now()} }

// check follows the discovery of a transaction that blocks the wait, and fails if that may not continue.
func (t waitTimer) check() error {
	if t.BeforeSleep != nil {
		t.BeforeSleep()
	}
	switch {
	case t.IsNoWait:
		return errLockNotAvailable
	case t.Timeout > 0 && time.Since(t.startTime) >= t.Timeout:
		return txn.ErrLockTimeout
	default:
		return nil
	}
}

// sleep is check, and then waits for pollInterval.
func (t waitTimer) sleep(ctx context.Context) error {
	if err := t.check(); err != nil || timeutil.Sleep(ctx, pollInterval) {
		return err
	}
	return ctx.Err()
}

// obstacle is what keeps a transaction waiting in one lock snapshot.
type obstacle struct {
	cause  blocker
	holder protocol.Timestamp
	// lockKeys has the session locks for whose holders it waits. prewriteKey is the lock or the intent of one of those.
	lockKeys    []keys.Key
	prewriteKey keys.Key
}

// waitForRelease returns when found may have ended, or drainSignal has fired. The waiters of a gateway share one request to the
// leader of the lock, which answers it when the lock ends. So they send nothing while a holder is idle or the catalog's region is slow.
func (m *Manager) waitForRelease(ctx context.Context, wait *txn.SessionWait, found obstacle, timer waitTimer, drainSignal <-chan struct{}) error {
	wait.SetAwaited(protocol.RowLockShared, found.lockKeys...)
	if err := timer.sleep(ctx); err != nil {
		return err
	}
	callCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	if found.cause == blockedByIntent {
		defer time.AfterFunc(maxIntentWait, cancel).Stop()
	}
	go func() {
		select {
		case <-drainSignal:
			cancel()
		case <-callCtx.Done():
		}
	}()
	_ = m.transactions.WaitForPrewrites(callCtx, found.prewriteKey) // The next lock snapshot reports an outage.
	return ctx.Err()
}
