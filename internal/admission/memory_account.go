package admission

import (
	"context"
	"sync"
	"sync/atomic"

	"tessel/internal/sqlerror"
)

// chargeStep is the unit, in bytes, in which an account charges its pool. Look-ups and short transactions
// stay below it, and so write to no memory that they share with others.
const chargeStep = 16 << 10

// MemoryAccount is the memory of one holder, such as a query, a page or a transaction's writes. The zero value
// has no limit. It is safe for concurrent use, and must be cleared when the holder has dropped its data.
type MemoryAccount struct {
	// Pool is nil, or is charged. Limit, if positive, bounds the account. Both are set before the first use.
	Pool  *MemoryPool
	Limit int64

	used atomic.Int64
	// charged is the account's part of Pool.used: the greater of reserved and of used in whole steps,
	// or less after a refusal. mutex guards its changes, and those of reserved and reservation.
	charged, reserved atomic.Int64
	mutex             sync.Mutex
	reservation       Demand
}

// Add records growth, which may be negative, even if it returns an error. Only positive growth fails, with SQLSTATE 53200.
func (a *MemoryAccount) Add(growth int64) *sqlerror.Error {
	used := a.used.Add(growth)
	if growth > 0 && a.Limit > 0 && used > a.Limit {
		return sqlerror.New(sqlerror.OutOfMemory, "%d bytes exceed the limit of %d bytes", used, a.Limit)
	}
	if err := a.Settle(); growth > 0 {
		return err
	}
	return nil
}

// Settle charges the pool for the recorded growth. After a refusal, it tries again.
func (a *MemoryAccount) Settle() *sqlerror.Error {
	if a.Pool == nil || a.getTarget() == a.charged.Load() {
		return nil
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	target := a.getTarget()
	if growth := target - a.charged.Load(); growth < 0 {
		a.Pool.release(-growth, 0)
	} else if growth > 0 && !a.Pool.take(growth, target) {
		return a.Pool.newRefusal(target)
	}
	a.charged.Store(target)
	return nil
}

// Resize is Add for an account that one goroutine changes.
func (a *MemoryAccount) Resize(sizeBytes int64) error {
	if err := a.Add(sizeBytes - a.used.Load()); err != nil {
		return err
	}
	return nil
}

func (a *MemoryAccount) getTarget() int64 {
	return max(a.used.Load()&^(chargeStep-1), a.reserved.Load())
}

// Reserve waits until the pool has room for demand, and then guarantees the account that size.
// It returns the cause of ctx, or SQLSTATE 53200 if the wait cannot end or has stalled.
func (a *MemoryAccount) Reserve(ctx context.Context, demand Demand) error {
	if a.Pool == nil {
		return nil
	}
	err := a.Pool.acquire(ctx, &demand)
	if err == nil {
		a.replaceReservation(demand)
	}
	return err
}

// TryReserve is Reserve without a wait.
func (a *MemoryAccount) TryReserve(demand Demand) bool {
	if a.Pool == nil {
		return true
	}
	isAcquired := a.Pool.tryAcquire(&demand)
	if isAcquired {
		a.replaceReservation(demand)
	}
	return isAcquired
}

// EndReservation returns what the account does not use.
func (a *MemoryAccount) EndReservation() {
	if a.reserved.Load() > 0 {
		a.replaceReservation(Demand{})
	}
}

// replaceReservation takes over a demand for which the pool has been charged.
func (a *MemoryAccount) replaceReservation(demand Demand) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.reserved.Store(demand.SizeBytes)
	held := a.charged.Load() + demand.SizeBytes
	a.charged.Store(min(held, a.getTarget()))
	a.Pool.spares.recordEnd(a.reservation)
	a.Pool.release(held-a.charged.Load(), a.Pool.getAdmittedShare(a.reservation))
	a.reservation = demand
}

// Clear returns all of the account's memory. The account may be used again.
func (a *MemoryAccount) Clear() {
	if a.used.Load() != 0 {
		_ = a.Resize(0) // Only growth fails.
	}
	a.EndReservation()
}

// HoldUntil ends the use of the account, except that it keeps sizeBytes until ctx ends. The context of
// a call's handler ends when the transport has taken its response.
func (a *MemoryAccount) HoldUntil(ctx context.Context, sizeBytes int64) {
	if sizeBytes < chargeStep {
		a.Clear()
		return
	}
	_ = a.Resize(sizeBytes) // The memory exists already. After a refusal, the pool admits nothing large anyway.
	a.EndReservation()
	context.AfterFunc(ctx, a.Clear)
}

// GetUsed returns the sum of the recorded growth.
func (a *MemoryAccount) GetUsed() int64 { return a.used.Load() }

// GetAvailable returns the bytes by which the pool, which must not be nil, lets a large account grow.
func (a *MemoryAccount) GetAvailable() int64 {
	return a.charged.Load() - a.used.Load() + max(a.Pool.GetMaxAccountSize()-a.Pool.used.Load(), 0)
}
