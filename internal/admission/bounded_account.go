package admission

import (
	"context"
	"time"
)

// boundedAccountDivisor leaves a third of the memory for admissions to others while one BoundedAccount is large.
const boundedAccountDivisor = 3

// BoundedAccount is the memory of work that can adapt its size, such as a pass of an index build or the sample of
// a table. Once it is large, its admission reserves all of its limit. It is not safe for concurrent use, and must be cleared.
type BoundedAccount struct {
	account    MemoryAccount
	demand     Demand
	isAdmitted bool
}

// NewBoundedAccount returns an account whose limit is maxBytes, or less in a small pool.
func (p *MemoryPool) NewBoundedAccount(maxBytes int64) *BoundedAccount {
	return &BoundedAccount{account: MemoryAccount{Pool: p}, demand: p.NewAdmission(min(maxBytes, p.limit/boundedAccountDivisor), time.Now())}
}

// GetLimit returns the size in bytes at which the caller should stop adding.
func (b *BoundedAccount) GetLimit() int64 { return b.demand.SizeBytes }

// GetUsed returns the sum of the recorded growth.
func (b *BoundedAccount) GetUsed() int64 { return b.account.GetUsed() }

// Resize records the current size. It may wait for the admission, and fails with SQLSTATE 53200 if the pool has no room.
func (b *BoundedAccount) Resize(ctx context.Context, sizeBytes int64) error {
	if !b.isAdmitted && b.account.Pool.NeedsAdmission(sizeBytes) {
		b.isAdmitted = true
		// After a stall, the work gets what the pool still has.
		if b.account.Reserve(ctx, b.demand) != nil && ctx.Err() != nil {
			return context.Cause(ctx)
		}
	}
	return b.account.Resize(sizeBytes)
}

// Clear returns all of the account's memory and its admission. The account may be used again.
func (b *BoundedAccount) Clear() {
	b.account.Clear()
	b.isAdmitted = false
}
