package advisory

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/sqlerror"
	"tessel/internal/syncutil"
	"tessel/internal/timeutil"
	"tessel/internal/txn"
)

// MaxLockCount bounds the keys that one session holds.
const MaxLockCount = 10_000

// pollBackoff separates the reads of a lock's row by its first waiter.
var pollBackoff = timeutil.Backoff{Min: time.Millisecond, Max: 100 * time.Millisecond}

// Holder has the locks of one session. Only CheckCommit may be called concurrently with other methods.
type Holder struct {
	lease        lease
	stopRenewals context.CancelFunc
	// sessionCounts has the number of grants at the session level that were not released.
	sessionCounts map[Lock]int
	// statementCounts has the part of sessionCounts that was granted since FinishStatement.
	statementCounts map[Lock]int
	// transactionPositions has the Request.Position of the first grant at the transaction level.
	transactionPositions map[Lock]int
}

// NewHolder returns a holder without locks, which the caller must close. It calls reportLoss with ErrLost if it loses them.
func (c *Client) NewHolder(processID uint32, reportLoss func(error)) *Holder {
	ctx, cancel := context.WithCancel(c.ctx)
	return &Holder{
		lease: lease{
			client: c, processID: processID, reportLoss: reportLoss, ctx: ctx, held: map[Key]Mode{}, outdated: map[Key]bool{},
			changePermit: syncutil.NewSemaphore(1), renewalPermit: syncutil.NewSemaphore(1), searchPermit: syncutil.NewSemaphore(1),
		},
		stopRenewals: cancel, sessionCounts: map[Lock]int{}, statementCounts: map[Lock]int{}, transactionPositions: map[Lock]int{},
	}
}

// Request describes a call of Acquire.
type Request struct {
	Lock
	IsTransactionLevel bool
	// IsTry returns false instead of waiting.
	IsTry bool
	// Position orders the requests of a transaction, for ReleaseTransactionLocks.
	Position int
}

// getMode returns the strongest mode in which the session holds key.
func (h *Holder) getMode(key Key) Mode {
	for _, mode := range []Mode{Exclusive, Shared} {
		if _, isHeld := h.transactionPositions[Lock{key, mode}]; isHeld || h.sessionCounts[Lock{key, mode}] > 0 {
			return mode
		}
	}
	return 0
}

func (h *Holder) countLocks() int { return len(h.sessionCounts) + len(h.transactionPositions) }

// Acquire takes a lock. transaction is that of the session, and its LockTimeout applies.
func (h *Holder) Acquire(ctx context.Context, transaction *txn.Transaction, request Request) (isGranted bool, err error) {
	if h.getMode(request.Key) < request.Mode {
		if h.countLocks() >= MaxLockCount {
			return false, sqlerror.New(sqlerror.OutOfMemory, "a session can hold at most %d advisory locks", MaxLockCount)
		}
		if err := h.takeLock(ctx, transaction, request); errors.Is(err, errBlocked) {
			return false, nil
		} else if err != nil {
			h.lease.flush()
			return false, err
		}
	}
	if _, isHeld := h.transactionPositions[request.Lock]; !request.IsTransactionLevel {
		h.sessionCounts[request.Lock]++
		h.statementCounts[request.Lock]++
	} else if !isHeld {
		h.transactionPositions[request.Lock] = request.Position
	}
	h.recordMode(request.Key)
	return true, nil
}

// recordMode follows a change of the result of getMode.
func (h *Holder) recordMode(key Key) {
	h.lease.client.transactions.RecordSessionLocks(h.lease.processID, h.getMode(key).toRowLockMode(), key.encode(lockTag))
}

func (h *Holder) takeLock(ctx context.Context, transaction *txn.Transaction, request Request) (err error) {
	waitCtx := ctx
	if !request.IsTry {
		var wait *txn.SessionWait
		waitCtx, wait = h.lease.client.transactions.BeginSessionWait(ctx, h.lease.processID, transaction.LockTimeout)
		defer func() { err = wait.End(err) }()
		h.lease.setAwaited(request.Lock, wait.Abort)
		defer h.lease.endWait()
		wait.SetAwaited(request.Mode.toRowLockMode(), request.Key.encode(lockTag))
	}
	mark := transaction.MarkLocks()
	err = h.enterQueue(waitCtx, transaction, request, request.Mode)
	deadlock, isDeadlock := errors.AsType[*txn.DeadlockError](err)
	isDequeued := isDeadlock && len(deadlock.Cycle) == 1
	if isDequeued {
		if err = h.lease.update(ctx, request.Lock); !errors.Is(err, errBlocked) {
			return err
		}
		err = h.enterQueue(waitCtx, transaction, request, Exclusive) // The deadlock is real, and no search dequeues this request.
	}
	for delay := time.Duration(0); err == nil; {
		if err = h.lease.update(ctx, request.Lock); request.IsTry || !errors.Is(err, errBlocked) {
			break
		}
		delay = pollBackoff.GetNextDelay(delay)
		timeutil.Sleep(waitCtx, delay)
		err = waitCtx.Err()
	}
	if err != nil || !request.IsTransactionLevel || isDequeued {
		transaction.ReleaseUnwrittenLocks(mark)
	}
	return err
}

// enterQueue takes the row lock of request in queueMode, if that is of use.
func (h *Holder) enterQueue(ctx context.Context, transaction *txn.Transaction, request Request, queueMode Mode) error {
	if transaction.IsReadOnly() || request.IsTry && !request.IsTransactionLevel {
		return nil
	}
	options := txn.LockOptions{Mode: queueMode.toRowLockMode()}
	// The waiter ahead may wait for this session, which the queue would turn into a deadlock.
	if request.IsTry || h.getMode(request.Key) != 0 || request.Mode == Shared && h.countLocks() > 0 {
		options.Policy = txn.SkipLocked
	}
	_, err := transaction.LockRows(ctx, []keys.Key{request.Key.encode(queueTag)}, options)
	return err
}

// Release undoes one grant of lock at the session level, and reports whether there was one.
func (h *Holder) Release(lock Lock) bool {
	if h.sessionCounts[lock] == 0 {
		return false
	}
	if h.statementCounts[lock]--; h.statementCounts[lock] <= 0 {
		delete(h.statementCounts, lock)
	}
	if h.sessionCounts[lock]--; h.sessionCounts[lock] == 0 {
		h.releaseGrants(h.sessionCounts, []Lock{lock})
	}
	return true
}

// ReleaseSessionLocks releases all locks of the session level. Like the methods below, it accepts a nil holder.
func (h *Holder) ReleaseSessionLocks() {
	if h != nil {
		clear(h.statementCounts)
		h.releaseGrants(h.sessionCounts, slices.Collect(maps.Keys(h.sessionCounts)))
	}
}

// FinishStatement follows each statement. With isCanceled, it undoes the statement's grants at the session level.
func (h *Holder) FinishStatement(isCanceled bool) {
	if h == nil {
		return
	}
	if isCanceled {
		var released []Lock
		for lock, count := range h.statementCounts {
			if h.sessionCounts[lock] -= count; h.sessionCounts[lock] == 0 {
				released = append(released, lock)
			}
		}
		h.releaseGrants(h.sessionCounts, released)
	}
	clear(h.statementCounts)
}

// ReleaseTransactionLocks releases the locks of the transaction level from position on.
func (h *Holder) ReleaseTransactionLocks(position int) {
	if h != nil {
		h.releaseGrants(h.transactionPositions, slices.DeleteFunc(slices.Collect(maps.Keys(h.transactionPositions)), func(lock Lock) bool {
			return h.transactionPositions[lock] < position
		}))
	}
}

func (h *Holder) releaseGrants(grants map[Lock]int, locks []Lock) {
	for _, lock := range locks {
		delete(grants, lock)
		h.lease.lower(lock.Key, h.getMode(lock.Key))
		h.recordMode(lock.Key)
	}
	if len(locks) > 0 {
		h.lease.flush()
	}
}

// HasLocks reports whether the session holds any lock.
func (h *Holder) HasLocks() bool { return h != nil && h.countLocks() > 0 }

// HasLocksBefore reports whether ReleaseTransactionLocks with position would leave a lock.
func (h *Holder) HasLocksBefore(position int) bool {
	return h != nil && (len(h.sessionCounts) > 0 ||
		slices.ContainsFunc(slices.Collect(maps.Values(h.transactionPositions)), func(granted int) bool { return granted < position }))
}

// CheckCommit is a txn.BeforeCommit that fails unless the session still has its locks at the commit.
func (h *Holder) CheckCommit(ctx context.Context, oracleCommitTS protocol.Timestamp) error {
	if h == nil {
		return nil
	}
	return h.lease.checkCommit(ctx, oracleCommitTS)
}

// Close releases the locks of the session level, and ends the renewals.
func (h *Holder) Close() {
	if h != nil {
		h.ReleaseSessionLocks()
		h.stopRenewals()
	}
}
