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

// releaseTimeout bounds the wait for a release. The renewals repeat a failed one.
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
	transactions *txn.Client
	processID    uint32
	reportLoss   func(error)
	// ctx ends the renewals, which run while id is not 0.
	ctx      context.Context
	renewals sync.WaitGroup
	// endTS is 0 while held is empty.
	endTS atomic.Uint64

	// permit is held for each transaction, and guards id, isRenewing and isWaitStored.
	permit                   syncutil.Semaphore
	id                       leaseID
	isRenewing, isWaitStored bool

	// mutex guards the fields below.
	mutex sync.Mutex
	held  map[Key]Mode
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

func (l *lease) setAwaited(lock Lock, cancel context.CancelCauseFunc) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.awaited, l.cancelWait = lock, cancel
}

// flush stores the lowered locks and the end of a wait. After a failure the renewals repeat that, or the lease expires.
func (l *lease) flush() {
	ctx, cancel := context.WithTimeout(l.ctx, releaseTimeout)
	defer cancel()
	_ = l.update(ctx, Lock{}, false)
}

// update stores what has changed, and takes requested unless that is zero. It returns errBlocked if another session holds it.
func (l *lease) update(ctx context.Context, requested Lock, mustRenew bool) error {
	if err := l.permit.Acquire(ctx); err != nil {
		return err
	}
	defer l.permit.Release()
	l.mutex.Lock()
	change := leaseChange{lease: l, requested: requested, modes: map[Key]Mode{}, holdsLocks: len(l.held) > 0}
	for key := range l.outdated {
		change.modes[key] = l.held[key]
	}
	if requested.Mode == 0 {
		change.awaited = l.awaited
	}
	l.mutex.Unlock()
	if requested.Mode == 0 && (l.id == 0 || !mustRenew && len(change.modes) == 0 && !l.isWaitStored) {
		return nil
	}
	err := l.transactions.RunTransaction(ctx, func(transaction *txn.Transaction) error { return change.write(table{ctx, transaction}) })
	if err == nil {
		change.finish()
	} else if errors.Is(err, ErrLost) {
		l.reportLoss(ErrLost)
	}
	if l.id != 0 && !l.isRenewing {
		l.isRenewing = true
		l.renewals.Go(l.runRenewals)
	}
	return txn.HideUnknownOutcome(err)
}

func (l *lease) runRenewals() {
	for isRenewing := true; isRenewing && timeutil.Sleep(l.ctx, timeouts.AdvisoryLockRenewalInterval); {
		if err := l.update(l.ctx, Lock{}, true); errors.Is(err, ErrLost) || l.permit.Acquire(l.ctx) != nil {
			return
		}
		l.isRenewing = l.id != 0
		isRenewing = l.isRenewing
		l.permit.Release()
	}
}

// checkCommit fails unless the lease outlasts a commit that has oracleCommitTS.
func (l *lease) checkCommit(ctx context.Context, oracleCommitTS protocol.Timestamp) error {
	if endTS := protocol.Timestamp(l.endTS.Load()); endTS == 0 || oracleCommitTS.Add(timeouts.CommitCheckValidity) <= endTS {
		return nil
	}
	return l.update(ctx, Lock{}, true) // Its timestamp follows oracleCommitTS.
}

// leaseChange is one transaction of update, with its attempts.
type leaseChange struct {
	*lease
	requested, awaited Lock
	// modes has the held modes of the outdated keys.
	modes      map[Key]Mode
	holdsLocks bool

	row          leaseRow
	isDeadlocked bool
}

func (c *leaseChange) keepsLease() bool { return c.holdsLocks || c.requested.Mode != 0 }

func (c *leaseChange) write(rows table) (err error) {
	id := c.id
	if id != 0 {
		if stored, err := rows.readLease(id); err != nil {
			return err
		} else if stored == nil && c.holdsLocks {
			return ErrLost
		} else if stored == nil {
			id = 0
		}
	}
	id = cmp.Or(id, leaseID(rows.transaction.ReadTS()))
	lockRows, err := rows.readLocks(slices.Collect(maps.Keys(c.modes))...)
	for i := 0; i < len(lockRows) && err == nil; i++ {
		row := lockRows[i]
		if row.Holders[id] = c.modes[row.Key]; row.Holders[id] == 0 {
			delete(row.Holders, id)
		}
		err = rows.writeLock(row)
	}
	switch {
	case err != nil:
	case c.requested.Mode != 0:
		err = c.addHolder(rows, id)
	case c.awaited.Mode != 0 && c.holdsLocks:
		c.isDeadlocked, err = rows.isInDeadlock(id, c.awaited)
	}
	if err != nil {
		return err
	}
	if !c.keepsLease() {
		return rows.transaction.Delete(id.encode())
	}
	// The commit may succeed although it reports an error.
	c.id, c.isWaitStored = id, c.isWaitStored || c.awaited.Mode != 0
	c.row = leaseRow{RenewalTS: rows.transaction.ReadTS(), ProcessID: c.processID, Awaited: c.awaited}
	return rows.writeRow(id.encode(), c.row)
}

func (c *leaseChange) addHolder(rows table, id leaseID) error {
	lockRows, err := rows.readLocks(c.requested.Key)
	if err != nil {
		return err
	}
	row := lockRows[0]
	for otherID, mode := range row.Holders {
		if otherID != id && c.requested.conflictsWith(mode) {
			if isRemoved, err := rows.removeIfExpired(row, otherID); err != nil || !isRemoved {
				return cmp.Or(err, errBlocked)
			}
		}
	}
	row.Holders[id] = c.requested.Mode
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.outdated[row.Key] = true
	return rows.writeLock(row)
}

// finish follows the commit.
func (c *leaseChange) finish() {
	if c.isWaitStored = c.awaited.Mode != 0; !c.keepsLease() {
		c.id = 0
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.requested.Mode != 0 {
		c.held[c.requested.Key], c.modes[c.requested.Key] = c.requested.Mode, c.requested.Mode
	}
	maps.DeleteFunc(c.outdated, func(key Key, _ bool) bool {
		storedMode, isStored := c.modes[key]
		return isStored && storedMode == c.held[key]
	})
	if len(c.held) > 0 {
		c.endTS.Store(uint64(c.row.getEndTS()))
	}
	if c.isDeadlocked && c.lease.awaited == c.awaited {
		c.cancelWait(errDeadlock)
	}
}
