package exec

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"tessel/internal/syncutil"
)

// ErrNotAdmitted ends a fragment that has become large while its store has no memory for another
// large one. The store runs it again after Budget.Admit. It holds nothing while it waits.
var ErrNotAdmitted = errors.New("the request must wait for admission")

// admissionState is a Budget's admission from its pool. In an overload, a few large queries therefore
// finish while the others wait, and not all of them spill or fail together.
type admissionState struct {
	// StartTime is when the statement began. It orders admissions.
	StartTime time.Time
	// waitCtx bounds the wait of a budget that has become large. If it is nil, isRefused is set instead.
	waitCtx                        context.Context
	isLarge, isAdmitted, isRefused atomic.Bool
	// permit lets one goroutine at a time ask the pool.
	permit       syncutil.Semaphore
	createPermit sync.Once
}

// SkipAdmission exempts work that has an admission, or that waits for requests which need one.
func (b *Budget) SkipAdmission() { b.isAdmitted.Store(true) }

// Admit waits for an admission of at least minSize bytes, unless the budget has had one. After an error
// other than the end of ctx, the budget needs none, and gets what the pool still has.
func (b *Budget) Admit(ctx context.Context, minSize int64) error {
	if b.account.Pool == nil || b.isAdmitted.Load() {
		return nil
	}
	b.createPermit.Do(func() { b.permit = syncutil.NewSemaphore(1) })
	if b.permit.Acquire(ctx) != nil {
		return context.Cause(ctx)
	}
	defer b.permit.Release()
	if b.isAdmitted.Load() {
		return nil
	}
	err := b.account.Reserve(ctx, b.account.Pool.NewAdmission(minSize, b.StartTime))
	b.isAdmitted.Store(err == nil || ctx.Err() == nil)
	return err
}

// TryAdmit reports whether the query may hold sizeBytes now, because they are few or it is admitted.
func (b *Budget) TryAdmit(sizeBytes int64) bool {
	pool := b.account.Pool
	if pool == nil || !pool.NeedsAdmission(sizeBytes) {
		return true
	}
	if !b.isLarge.Load() {
		b.isLarge.Store(true)
	}
	// Concurrent calls may each succeed. The later reservation then replaces the earlier one.
	if !b.isAdmitted.Load() && b.account.TryReserve(pool.NewAdmission(0, b.StartTime)) {
		b.isAdmitted.Store(true)
	}
	return b.isAdmitted.Load()
}
