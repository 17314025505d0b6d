package admission

import (
	"context"
	"fmt"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"tessel/internal/sqlerror"
)

const (
	// An account is small up to 1/smallAccountDivisor of its pool. The last 1/smallReserveDivisor of the pool
	// is for small accounts only, so that large statements cannot make look-ups and short transactions fail.
	smallAccountDivisor, smallReserveDivisor = 256, 8
	// Admissions reserve at most 1/admittedDivisor of the pool together. The rest is for the growth of admitted work.
	admittedDivisor = 2
	// MaxUnadmittedSize is the memory, in bytes, up to which work runs without an admission.
	MaxUnadmittedSize = 2 << 20
	// minAdmittedSize replaces it in a pool that has more in use than admissions explain. Thousands of waiters would fill it.
	minAdmittedSize = 256 << 10
	// An admission of work whose size is unknown reserves 1/admissionsPerPool of the pool, and at most maxAdmissionSize bytes.
	admissionsPerPool, maxAdmissionSize = 8, 32 << 20
)

// ExhaustedError is the cause of each refusal that a release by other accounts could have avoided.
type ExhaustedError struct {
	// SizeBytes is the size that the account would have had. The others describe the pool.
	SizeBytes, UsedBytes, LimitBytes int64
}

func (e *ExhaustedError) Error() string {
	return fmt.Sprintf("concurrent queries and transactions hold %d of the node's %d bytes, and this one needs %d", e.UsedBytes, e.LimitBytes, e.SizeBytes)
}

// MemoryPool bounds the sum of the MemoryAccounts of one node. It is safe for concurrent use.
type MemoryPool struct {
	limit int64
	// stallTimeout fails a wait during which no waiter has been served for that long. Holders may be
	// idle clients, or may themselves wait.
	stallTimeout time.Duration
	used         atomic.Int64
	// admitted is the part of used that admissions have reserved.
	admitted     atomic.Int64
	waiterCount  atomic.Int64
	refusalCount atomic.Int64
	spares       spareAdmissions

	mutex sync.Mutex
	// waiters is sorted by startTime. waiterCount is its length.
	waiters       []*memoryWaiter
	lastGrantTime time.Time
}

// Demand is a request for memory that may wait.
type Demand struct {
	SizeBytes int64
	// StartTime is when the statement began. Older ones are served first, because their ends free memory.
	StartTime time.Time
	// IsAdmission is set for work that begins, and may then need more than SizeBytes.
	IsAdmission bool
	// IsStream is set for the admission of work that waits for its client's data.
	IsStream bool
	// spare is nil, or the flag of spareAdmissions that the demand has taken.
	spare *atomic.Bool
}

type memoryWaiter struct {
	*Demand
	// granted is closed when the pool has been charged.
	granted chan struct{}
}

// NewMemoryPool returns a pool of limitBytes.
func NewMemoryPool(limitBytes int64, stallTimeout time.Duration) *MemoryPool {
	return &MemoryPool{limit: limitBytes, stallTimeout: stallTimeout}
}

// GetLimit returns the size of the pool in bytes.
func (p *MemoryPool) GetLimit() int64 { return p.limit }

// GetMaxAccountSize returns the bytes that one account can get in an otherwise empty pool.
func (p *MemoryPool) GetMaxAccountSize() int64 { return p.limit - p.limit/smallReserveDivisor }

// NeedsAdmission reports whether work may not hold sizeBytes without an admission.
func (p *MemoryPool) NeedsAdmission(sizeBytes int64) bool {
	return sizeBytes > MaxUnadmittedSize || sizeBytes > minAdmittedSize && p.used.Load() > p.limit/admittedDivisor+p.limit/smallReserveDivisor
}

// NewAdmission returns the demand for such work, of at least minSize bytes.
func (p *MemoryPool) NewAdmission(minSize int64, startTime time.Time) Demand {
	size := max(minSize, p.getAdmissionSize())
	return Demand{SizeBytes: min(size, p.GetMaxAccountSize()), StartTime: startTime, IsAdmission: true}
}

func (p *MemoryPool) getAdmissionSize() int64 {
	return min(p.limit/admissionsPerPool, maxAdmissionSize)
}

func (p *MemoryPool) isSmall(accountSize int64) bool {
	return accountSize <= p.limit/smallAccountDivisor
}

// take charges growth for an account that then has accountSize, if the pool has room.
func (p *MemoryPool) take(growth, accountSize int64) bool {
	if p.isSmall(accountSize) {
		return addUpTo(&p.used, growth, p.limit)
	}
	return addUpTo(&p.used, growth, p.GetMaxAccountSize())
}

func addUpTo(counter *atomic.Int64, growth, limit int64) bool {
	for {
		current := counter.Load()
		if current+growth > limit {
			return false
		}
		if counter.CompareAndSwap(current, current+growth) {
			return true
		}
	}
}

func (p *MemoryPool) getAdmittedShare(demand Demand) int64 {
	if !demand.IsAdmission || demand.spare != nil {
		return 0
	}
	return min(demand.SizeBytes, p.limit/admittedDivisor)
}

// takeDemand charges demand. isFull tells a lack of memory from the limit of admissions.
func (p *MemoryPool) takeDemand(demand Demand) (isTaken, isFull bool) {
	share := p.getAdmittedShare(demand)
	if !addUpTo(&p.admitted, share, p.limit/admittedDivisor) {
		return false, false
	}
	if !p.take(demand.SizeBytes, demand.SizeBytes) {
		p.admitted.Add(-share)
		return false, true
	}
	p.spares.recordStart(demand)
	return true, false
}

func (p *MemoryPool) release(sizeBytes, admittedShare int64) {
	p.used.Add(-sizeBytes)
	if admittedShare > 0 {
		p.admitted.Add(-admittedShare)
	}
	if p.waiterCount.Load() > 0 {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.grantLocked()
	}
}

// countWaitersThrough returns the number of the first waiters that started at or before end.
func (p *MemoryPool) countWaitersThrough(end time.Time) int {
	return sort.Search(len(p.waiters), func(i int) bool { return p.waiters[i].StartTime.After(end) })
}

// grantLocked serves the waiters in the order of findCohortEnd. Only the limit of admissions lets other demands pass one.
func (p *MemoryPool) grantLocked() {
	if len(p.waiters) > 1 {
		if end := findCohortEnd(p.waiters[0].StartTime); end.After(p.waiters[0].StartTime) {
			reverseCohort := func() { slices.Reverse(p.waiters[:p.countWaitersThrough(end)]) }
			reverseCohort()
			defer reverseCohort()
		}
	}
	var isAdmissionBlocked, isFull bool
	p.waiters = slices.DeleteFunc(p.waiters, func(waiter *memoryWaiter) (isTaken bool) {
		if !isFull && (!waiter.IsAdmission || !isAdmissionBlocked) {
			isTaken, isFull = p.takeDemand(*waiter.Demand)
		}
		if isTaken {
			p.lastGrantTime = time.Now()
		} else {
			// A spare is no progress for the other waiters, so it does not postpone their stall timeout.
			isAdmissionBlocked, isTaken = true, !isFull && p.takeSpare(waiter.Demand)
		}
		if isTaken {
			close(waiter.granted)
		}
		return isTaken
	})
	p.waiterCount.Store(int64(len(p.waiters)))
}

// takeOrEnqueue returns nil if it has charged demand without queueing.
func (p *MemoryPool) takeOrEnqueue(demand *Demand) *memoryWaiter {
	if p.isSmall(demand.SizeBytes) && !demand.IsAdmission || p.waiterCount.Load() == 0 {
		if isTaken, _ := p.takeDemand(*demand); isTaken {
			return nil
		}
	}
	waiter := &memoryWaiter{Demand: demand, granted: make(chan struct{})}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.waiters = slices.Insert(p.waiters, p.countWaitersThrough(demand.StartTime), waiter)
	// A release that has missed this count has already freed its memory for grantLocked.
	p.waiterCount.Store(int64(len(p.waiters)))
	p.grantLocked()
	return waiter
}

// withdraw removes waiter from the queue, and returns false if it has been served.
func (p *MemoryPool) withdraw(waiter *memoryWaiter) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	index := slices.Index(p.waiters, waiter)
	if index >= 0 {
		p.waiters = slices.Delete(p.waiters, index, index+1)
		p.grantLocked()
	}
	return index >= 0
}

func (p *MemoryPool) tryAcquire(demand *Demand) bool {
	waiter := p.takeOrEnqueue(demand)
	return waiter == nil || !p.withdraw(waiter)
}

func (p *MemoryPool) acquire(ctx context.Context, demand *Demand) error {
	if demand.SizeBytes > p.GetMaxAccountSize() {
		return p.newRefusal(demand.SizeBytes)
	}
	waiter := p.takeOrEnqueue(demand)
	if waiter == nil {
		return nil
	}
	timer := time.NewTimer(p.stallTimeout)
	defer timer.Stop()
	for {
		select {
		case <-waiter.granted:
			return nil
		case <-ctx.Done():
			if p.withdraw(waiter) {
				return context.Cause(ctx)
			}
			return nil
		case <-timer.C:
		}
		if remaining := p.stallTimeout - p.measureStall(); remaining > 0 {
			timer.Reset(remaining)
		} else if p.withdraw(waiter) {
			return p.newRefusal(demand.SizeBytes)
		}
	}
}

func (p *MemoryPool) measureStall() time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return time.Since(p.lastGrantTime)
}

func (p *MemoryPool) newRefusal(accountSize int64) *sqlerror.Error {
	p.refusalCount.Add(1)
	if accountSize > p.GetMaxAccountSize() {
		return sqlerror.New(sqlerror.OutOfMemory, "the statement needs %d bytes, above the node's limit of %d bytes for one statement or transaction",
			accountSize, p.GetMaxAccountSize()).WithHint("Divide the work, or increase the node's --memory-limit.")
	}
	cause := &ExhaustedError{SizeBytes: accountSize, UsedBytes: p.used.Load(), LimitBytes: p.limit}
	return sqlerror.Wrap(sqlerror.OutOfMemory, cause).WithHint("Retry later, or divide the work. Open cursors, unread results and uncommitted writes hold memory too.")
}
