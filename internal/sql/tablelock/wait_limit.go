package tablelock

import (
	"context"
	"time"

	"tessel/internal/sqlerror"
	"tessel/internal/timeutil"
)

// pollInterval separates the requests of a transaction that waits.
const pollInterval = 10 * time.Millisecond

var (
	errLockTimeout      = sqlerror.New(sqlerror.LockNotAvailable, "canceling statement due to lock timeout")
	errLockNotAvailable = sqlerror.New(sqlerror.LockNotAvailable, "could not obtain lock on relation")
)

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

// sleep waits for pollInterval, and fails if the wait may not continue.
func (t waitTimer) sleep(ctx context.Context) error {
	if t.BeforeSleep != nil {
		t.BeforeSleep()
	}
	switch {
	case t.IsNoWait:
		return errLockNotAvailable
	case t.Timeout > 0 && time.Since(t.startTime) >= t.Timeout:
		return errLockTimeout
	case !timeutil.Sleep(ctx, pollInterval):
		return ctx.Err()
	default:
		return nil
	}
}
