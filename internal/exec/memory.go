package exec

import (
	"sync"
	"sync/atomic"

	"tessel/internal/exec/spill"
	"tessel/internal/plan"
	"tessel/internal/sqlerror"
	"tessel/internal/vector"
)

// DefaultMemoryLimit is the budget in bytes of a query or fragment that sets none.
const DefaultMemoryLimit = 1 << 30

// budget is the memory account of one query or fragment.
type budget struct {
	limit int64
	used  atomic.Int64
	// spillDirectory is nil if nothing may be written to disk.
	spillDirectory *spill.Directory
}

func newBudget(limit int64) *budget {
	if limit <= 0 {
		limit = DefaultMemoryLimit
	}
	return &budget{limit: limit}
}

// reservation is the part of a budget that one data structure holds. Its methods
// are not safe for concurrent use.
type reservation struct {
	budget *budget
	// purpose names the data structure in errors.
	purpose string
	size    int64
}

func (b *budget) newReservation(purpose string) reservation {
	return reservation{budget: b, purpose: purpose}
}

// resize records the current size, and fails if growth has exceeded the budget.
func (r *reservation) resize(size int64) error {
	if size == r.size {
		return nil
	}
	growth := size - r.size
	r.size = size
	if r.budget.used.Add(growth) > r.budget.limit && growth > 0 {
		return sqlerror.New(sqlerror.OutOfMemory, "query exceeds its memory budget of %d bytes", r.budget.limit).
			WithDetail("The %s holds %d bytes.", r.purpose, size)
	}
	return nil
}

// shouldSpill reports whether the data structure should move to disk, which it does if
// it is a significant part of a budget that is a third used. The rest of the budget
// is for sorting or indexing what is in memory.
func (r *reservation) shouldSpill() bool {
	return r.budget.spillDirectory != nil && r.budget.used.Load() > r.budget.limit/3 && r.size > r.budget.limit/16
}

func (r *reservation) grow(size int64) error { return r.resize(r.size + size) }

func (r *reservation) release() {
	r.budget.used.Add(-r.size)
	r.size = 0
}

// spillFile is a temporary file that is created by its first write. It must be closed.
type spillFile struct{ *spill.File }

func (f *spillFile) write(b *budget, data []byte) (extent spill.Extent, err error) {
	if f.File == nil {
		if f.File, err = b.spillDirectory.Create(); err != nil {
			return extent, err
		}
	}
	return f.Append(data)
}

// rowBuffer collects rows in flat columns. It must be released.
type rowBuffer struct {
	reservation
	mutex sync.Mutex
	rows  *vector.Batch
}

func (x *execution) newRowBuffer(node *plan.Node, purpose string) *rowBuffer {
	return &rowBuffer{reservation: x.budget.newReservation(purpose), rows: vector.NewBatch(node.Types)}
}

// add is a sink that is safe for concurrent use.
func (b *rowBuffer) add(batch *vector.Batch) error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	start := b.rows.RowCount
	b.rows.Append(batch)
	// A row without columns still costs an index wherever rows are ordered or joined.
	return b.grow(b.rows.Slice(start, b.rows.RowCount).MemorySize() + 4*int64(batch.RowCount))
}

// clear removes every row.
func (b *rowBuffer) clear() {
	b.rows.Reset()
	b.release()
}
