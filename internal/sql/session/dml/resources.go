package dml

import (
	"context"

	"tessel/internal/admission"
	"tessel/internal/txn"
	"tessel/internal/vector"
)

// Resources is the memory and the processor time of a session's writes, for one Buffer at a time.
type Resources struct {
	// reads has the rows that the transaction has read ahead for its writes.
	writes, reads admission.MemoryAccount
	prefetched    admission.MemoryAccount
	processors    admission.ThrottledStatement
	// ctx is that of the running statement, and initialSize the size of writes at its start.
	ctx                  context.Context
	initialSize          int64
	isAdmitted, isStream bool
	// endAdmission is writes.EndReservation, which would otherwise be allocated for each transaction.
	endAdmission func()
}

// Initialize precedes the first use. throttle may be nil.
func (r *Resources) Initialize(pool *admission.MemoryPool, throttle *admission.Throttle) {
	r.writes.Pool, r.reads.Pool, r.processors.Throttle = pool, pool, throttle
	r.prefetched.Pool, r.prefetched.Limit = pool, MaxPrefetchedBytes
	r.endAdmission = r.writes.EndReservation
}

// BeginStatement lets the next statement wait for an admission if it writes much, unless it isAdmitted.
// Otherwise many large writes would all grow until the pool refuses them.
func (r *Resources) BeginStatement(ctx context.Context, isAdmitted bool) {
	r.ctx, r.initialSize, r.isAdmitted, r.isStream = ctx, r.writes.GetUsed(), isAdmitted, false
}

// BeginStream tells that the running statement waits for its client's rows.
func (r *Resources) BeginStream() { r.isStream = true }

// EndStatements precedes a wait for the client.
func (r *Resources) EndStatements() {
	r.writes.EndReservation()
	r.processors.Close()
}

// NewBuffer returns a buffer that charges resources until it is closed.
func NewBuffer(transaction *txn.Transaction, resources *Resources) Buffer {
	transaction.ReadMemory, transaction.LocksRows = &resources.reads, true
	// The writes stay charged, but do not grow during that wait. The admission would delay the large statements of all other regions.
	transaction.OnUnavailableRegion = resources.endAdmission
	return Buffer{Transaction: transaction, resources: resources}
}

// chargeMemory charges the buffered writes, and heldBytes that the statement has yet to write. It follows each row.
func (b *Buffer) chargeMemory(heldBytes int) error {
	r := b.resources
	if r == nil {
		return nil
	}
	size := int64(b.Transaction.EstimateMemory() + heldBytes)
	if !r.isAdmitted && r.writes.Pool.NeedsAdmission(size-r.initialSize) {
		if err := b.waitForAdmission(); err != nil {
			return err
		}
	}
	r.processors.Yield(r.ctx)
	return r.writes.Resize(size)
}

// reduceCharge is chargeMemory without growth. It follows the end of a staging, because the transaction may stay open without a further row.
func (b *Buffer) reduceCharge(heldBytes int) {
	if r := b.resources; r != nil {
		_ = r.writes.Resize(min(int64(b.Transaction.EstimateMemory()+heldBytes), r.writes.GetUsed())) // Only growth fails.
	}
}

// waitForAdmission fails only if the transaction has written to an unavailable region. Such statements wait before they
// grow, because they would all be admitted in turn and fill the pool.
func (b *Buffer) waitForAdmission() (err error) {
	r := b.resources
	r.isAdmitted = true
	for hasWaited := true; hasWaited && err == nil; hasWaited, err = b.Transaction.WaitForWrittenRegion(r.ctx) {
		r.writes.EndReservation()
		demand := r.writes.Pool.NewAdmission(0, b.Transaction.ReadTS().Time())
		demand.IsStream = r.isStream
		// After a stall, the statement gets what the pool still has.
		_ = r.writes.Reserve(r.ctx, demand)
	}
	return err
}

// releaseReads drops the rows that were read ahead, unless they are few enough to keep for later statements.
func (b *Buffer) releaseReads() {
	if b.resources != nil && b.resources.reads.GetUsed() > vector.MaxBatchBytes {
		b.DropReads()
	}
}

// DropReads drops the rows that were read ahead, and returns the bytes of all that the buffer has dropped so far.
func (b *Buffer) DropReads() (totalBytes int64) {
	b.lockedAhead, b.droppedBytes = nil, b.droppedBytes+b.resources.reads.GetUsed()
	b.resources.reads.Clear()
	return b.droppedBytes
}
