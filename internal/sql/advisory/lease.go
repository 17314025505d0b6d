package advisory

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tessel/internal/protocol"
	"tessel/internal/sqlerror"
	"tessel/internal/syncutil"
	"tessel/internal/timeouts"
	"tessel/internal/timeutil"
	"tessel/internal/txn"
)

// releaseTimeout bounds the wait for a release. It continues in the background, and the renewals repeat a failed one.
const releaseTimeout = 3 * time.Second

var (
	// ErrLost ends a session whose locks others may have taken.
	ErrLost = sqlerror.New(sqlerror.AdminShutdown, "terminating connection because its advisory locks have expired").
		WithDetail("The gateway could not renew them for %s.", timeouts.AdvisoryLockLease)
	errDeadlock = sqlerror.New(sqlerror.DeadlockDetected, "deadlock detected").WithDetail("The session waits for an advisory lock whose holder waits for it.")
	errBlocked  = errors.New("another session holds the advisory lock")
)

// lease keeps the rows of one session equal to the locks that it holds. It is safe for concurrent use.
type lease struct {
	client     *Client
	processID  uint32
	reportLoss func(error)
	// ctx ends the renewals, which run while id is not 0.
	ctx context.Context
	// endTS is 0 while held is empty.
	endTS atomic.Uint64

	// Each permit is held for one kind of transaction. A renewal uses only the lease's row, so it never waits for a contended lock.
	changePermit, renewalPermit, searchPermit syncutil.Semaphore

	// mutex guards the fields below.
	mutex                    sync.Mutex
	id                       leaseID
	isRenewing, isWaitStored bool
	held                     map[Key]Mode
	// outdated has the keys whose rows may give the session more than held does.
	outdated map[Key]bool
	// cancelWait is nil unless the session waits for awaited.
	awaited    Lock
	cancelWait context.CancelCauseFunc
}

// lower weakens the lock of key to mode, or releases it. flush then tells other sessions.
func (l *lease) lower(key Key, mode Mode) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.held[key] <= mode {
		return
	}
	if l.held[key], l.outdated[key] = mode, true; mode == 0 {
		delete(l.held, key)
	}
	if len(l.held) == 0 {
		l.endTS.Store(0)
	}
}

// flush stores the lowered locks. After a failure the renewals repeat that, or the lease expires.
func (l *lease) flush() {
	ctx, cancel := context.WithTimeout(l.ctx, releaseTimeout)
	defer cancel()
	_ = l.update(ctx, Lock{})
}

// update stores the lowered locks, and takes requested unless that is zero. It returns errBlocked if another session holds it.
func (l *lease) update(ctx context.Context, requested Lock) error {
	var newID leaseID
	if requested.Mode != 0 && l.endTS.Load() == 0 {
		transaction, err := l.client.transactions.Begin(ctx)
		if err != nil {
			return err
		}
		newID = leaseID(transaction.ReadTS())
		transaction.Close()
	}
	if err := l.changePermit.Acquire(ctx); err != nil {
		return err
	}
	change := l.submitChange(requested, newID)
	if change == nil {
		return nil
	}
	if err := change.wait(ctx); err != nil || requested.Mode == 0 {
		return err
	}
	// A grant under an existing lease has not renewed it.
	err := l.checkCommit(ctx, change.readTS)
	if err != nil {
		l.lower(requested.Key, change.previousMode)
	}
	return err
}

// submitChange takes over changePermit from the caller. It returns nil if there is nothing to store.
func (l *lease) submitChange(requested Lock, newID leaseID) *leaseChange {
	l.mutex.Lock()
	change := &leaseChange{
		lease: l, requested: requested, previousMode: l.held[requested.Key], modes: map[Key]Mode{}, keys: slices.Collect(maps.Keys(l.outdated)),
		holdsLocks: len(l.held) > 0, previousID: l.id, newID: newID, done: make(chan struct{}),
	}
	for key := range l.outdated {
		change.modes[key] = l.held[key]
	}
	l.mutex.Unlock()
	if requested.Mode != 0 {
		change.keys = append(change.keys, requested.Key)
	} else if change.previousID == 0 || change.holdsLocks && len(change.keys) == 0 {
		l.changePermit.Release()
		return nil
	}
	l.client.submit(change)
	return change
}

func (l *lease) startRenewalsLocked() {
	if l.id != 0 && !l.isRenewing {
		l.isRenewing = true
		l.client.goroutines.Go(l.runRenewals)
	}
}

func (l *lease) runRenewals() {
	for isRenewing := true; isRenewing && timeutil.Sleep(l.ctx, timeouts.AdvisoryLockRenewalInterval); {
		if errors.Is(l.renew(l.ctx), ErrLost) {
			return
		}
		if l.changePermit.TryAcquire() {
			l.submitChange(Lock{}, 0)
		}
		l.mutex.Lock()
		if id, awaited := l.id, l.getStoredWaitLocked(); awaited.Mode != 0 && len(l.held) > 0 && l.searchPermit.TryAcquire() {
			l.client.goroutines.Go(func() { l.searchDeadlock(id, awaited) })
		}
		l.isRenewing = l.id != 0
		isRenewing = l.isRenewing
		l.mutex.Unlock()
	}
}

// renew extends the lease of a session with locks, and stores the result of getStoredWaitLocked.
func (l *lease) renew(ctx context.Context) error {
	if err := l.renewalPermit.Acquire(ctx); err != nil {
		return err
	}
	defer l.renewalPermit.Release()
	l.mutex.Lock()
	id, holdsLocks, row := l.id, len(l.held) > 0, leaseRow{ProcessID: l.processID, Awaited: l.getStoredWaitLocked()}
	l.isWaitStored = holdsLocks && (l.isWaitStored || row.Awaited.Mode != 0)
	l.mutex.Unlock()
	if !holdsLocks {
		return nil
	}
	err := l.client.transactions.RunTransaction(ctx, func(transaction *txn.Transaction) error {
		rows := newTable(ctx, transaction)
		if stored, err := rows.readLease(id); stored == nil {
			return cmp.Or(err, error(ErrLost))
		}
		row.RenewalTS = transaction.ReadTS()
		return rows.writeLease(id, &row)
	})
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch {
	case l.id != id || len(l.held) == 0:
		return nil // The session has released its locks meanwhile, which deletes the lease.
	case err == nil:
		l.isWaitStored = row.Awaited.Mode != 0
		l.endTS.Store(max(l.endTS.Load(), uint64(row.getEndTS())))
	case errors.Is(err, ErrLost):
		l.reportLoss(ErrLost)
	}
	return txn.HideUnknownOutcome(err)
}

// checkCommit fails unless the lease outlasts a commit that has oracleCommitTS.
func (l *lease) checkCommit(ctx context.Context, oracleCommitTS protocol.Timestamp) error {
	if endTS := protocol.Timestamp(l.endTS.Load()); endTS == 0 || oracleCommitTS.Add(timeouts.CommitCheckValidity) <= endTS {
		return nil
	}
	return l.renew(ctx) // Its timestamp follows oracleCommitTS.
}
