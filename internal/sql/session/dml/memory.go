package dml

import (
	"sync/atomic"

	"tessel/internal/sqlerror"
)

// chargeStepBytes is the growth at which a transaction's writes are charged. A smaller
// transaction is never refused, so bulk loads cannot fail short ones.
const chargeStepBytes = 256 << 10

// MemoryBudget bounds the buffered writes of all transactions on a gateway. It is safe for concurrent use.
type MemoryBudget struct {
	LimitBytes int64
	usedBytes  atomic.Int64
}

// chargeMemory charges the writes since its last call.
func (b *Buffer) chargeMemory() error {
	growth := int64(b.Transaction.GetWriteBytes()) - b.chargedBytes
	if growth < chargeStepBytes || b.Memory == nil {
		return nil
	}
	b.chargedBytes += growth
	if b.Memory.usedBytes.Add(growth) > b.Memory.LimitBytes {
		return sqlerror.New(sqlerror.OutOfMemory, "the open transactions exceed the gateway's budget of %d bytes for writes", b.Memory.LimitBytes).
			WithDetail("This transaction holds %d bytes.", b.chargedBytes).WithHint("Retry with smaller or fewer concurrent transactions.")
	}
	return nil
}
