package exec

import (
	"sync"
	"sync/atomic"

	"tessel/internal/admission"
	"tessel/internal/exec/spill"
	"tessel/internal/plan"
	"tessel/internal/sqlerror"
	"tessel/internal/types"
	"tessel/internal/vector"
)

// DefaultMemoryLimit is the budget in bytes of a query or fragment that sets none.
const DefaultMemoryLimit = 1 << 30

// minSpillsPerBudget keeps writes large even when other queries have exhausted the pool.
const minSpillsPerBudget = 256

// Budget is the memory of one query or fragment.
type Budget struct {
	limit int64
	// used counts against limit. account has used, and the buffers whose size the query cannot influence.
	used    atomic.Int64
	account admission.MemoryAccount
	// SpillDirectory is nil if nothing may be written to disk. It is set before the first use.
	SpillDirectory *spill.Directory
	// spilledSize is the number of bytes that have been written there.
	spilledSize atomic.Int64

	admissionState
	// processors is the query's share of a gateway's CPU time.
	processors admission.ThrottledStatement
}

// NewBudget returns a budget of limit bytes, where 0 means DefaultMemoryLimit. If pool
// is not nil, the budget must be closed.
func NewBudget(limit int64, pool *admission.MemoryPool) *Budget {
	if limit <= 0 {
		limit = DefaultMemoryLimit
	}
	if pool != nil {
		limit = min(limit, pool.GetMaxAccountSize())
	}
	return &Budget{limit: limit, account: admission.MemoryAccount{Pool: pool}}
}

// Close returns the budget's memory to the pool.
func (b *Budget) Close() {
	b.account.Clear()
	b.processors.Close()
}

// AddBuffer records the growth of memory that counts against the pool, but not against the query's limit.
func (b *Budget) AddBuffer(growth int64) *sqlerror.Error {
	err := b.account.Add(growth)
	switch {
	case growth <= 0:
		return nil
	case b.TryAdmit(b.account.GetUsed()):
	case b.waitCtx == nil:
		b.isRefused.Store(true)
		return sqlerror.Wrap(sqlerror.OutOfMemory, ErrNotAdmitted)
	default:
		_ = b.Admit(b.waitCtx, 0) // The next check reports the end of waitCtx.
	}
	if err != nil {
		return b.account.Settle()
	}
	return nil
}

// add records growth, which may be negative, and fails if that exceeds a limit.
func (b *Budget) add(growth int64) *sqlerror.Error {
	used, err := b.used.Add(growth), b.AddBuffer(growth)
	if growth > 0 && used > b.limit {
		return sqlerror.New(sqlerror.OutOfMemory, "query exceeds its memory budget of %d bytes", b.limit).
			WithHint("Increase tessel.query_memory_limit.")
	}
	return err
}

// checkRowFits fails if the pool has no room for a copy of the only row of batch, whose columns may share one value.
func (b *Budget) checkRowFits(batch *vector.Batch) error {
	var sizeBytes, longestBytes int64
	for _, value := range batch.GetRow(0, nil) {
		sizeBytes, longestBytes = sizeBytes+int64(len(value.Text())), max(longestBytes, int64(len(value.Text())))
	}
	memory := admission.MemoryAccount{Pool: b.account.Pool}
	defer memory.Clear()
	return memory.Resize(sizeBytes - longestBytes)
}

// getAvailable returns the bytes that can still be reserved.
func (b *Budget) getAvailable() int64 {
	available := b.limit - b.used.Load()
	if b.account.Pool != nil {
		available = min(available, b.account.GetAvailable())
	}
	return available
}

// reservation is the part of a budget that one data structure holds. Its methods
// are not safe for concurrent use.
type reservation struct {
	budget *Budget
	// purpose names the data structure in errors.
	purpose string
	size    int64
}

func (b *Budget) newReservation(purpose string) reservation {
	return reservation{budget: b, purpose: purpose}
}

// resize records the current size, and fails if growth has exceeded the budget.
func (r *reservation) resize(size int64) error {
	if size == r.size {
		return nil
	}
	growth := size - r.size
	r.size = size
	if err := r.budget.add(growth); err != nil {
		return err.WithDetail("The %s holds %d bytes.", r.purpose, size)
	}
	return nil
}

// shouldSpill reports whether the data structure should move to disk: its latest growth has
// failed with growthErr, or the query has used a third of what it can get and the structure is
// a significant part of that. The rest is for sorting or indexing what is in memory.
func (r *reservation) shouldSpill(growthErr error) bool {
	used := r.budget.used.Load()
	isLarge := 2*used > r.budget.getAvailable() && r.size > max(used/8, r.budget.limit/minSpillsPerBudget)
	return r.budget.SpillDirectory != nil && !r.budget.isRefused.Load() && (isLarge || growthErr != nil)
}

func (r *reservation) grow(size int64) error { return r.resize(r.size + size) }

func (r *reservation) release() { _ = r.resize(0) } // Only growth fails.

// spillFile is a temporary file that is created by its first write. It must be closed.
type spillFile struct{ *spill.File }

func (f *spillFile) write(b *Budget, data []byte) (extent spill.Extent, err error) {
	if f.File == nil {
		if f.File, err = b.SpillDirectory.Create(); err != nil {
			return extent, err
		}
	}
	b.spilledSize.Add(int64(len(data)))
	return f.Append(data)
}

// rowBuffer collects rows. It must be released.
type rowBuffer struct {
	reservation
	mutex sync.Mutex
	rows  *vector.Batch
	// The columns of rows are flat unless keepsDictionaries is set.
	keepsDictionaries bool
}

func (x *execution) newRowBuffer(node *plan.Node, purpose string) *rowBuffer {
	return &rowBuffer{reservation: x.budget.newReservation(purpose), rows: vector.NewBatch(node.Types)}
}

// add is a sink that is safe for concurrent use.
func (b *rowBuffer) add(batch *vector.Batch) error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	// A row without columns still costs an index wherever rows are ordered or joined.
	growth := 4 * int64(batch.RowCount)
	for i, column := range b.rows.Columns {
		start, hadDictionary := column.Length, column.Dictionary != nil
		if !b.keepsDictionaries || column.Type.Class() != types.ClassString {
			column.Append(batch.Columns[i])
		} else if column.AppendCoded(batch.Columns[i], vector.BatchSize); hadDictionary && column.Dictionary == nil {
			start = 0 // The earlier rows have become strings too.
		} else if !hadDictionary && column.Dictionary != nil {
			growth += column.Dictionary.MemorySize()
		}
		added := column.Slice(start, column.Length)
		growth += added.MemorySize()
	}
	b.rows.RowCount += batch.RowCount
	return b.grow(growth)
}

// clear removes every row.
func (b *rowBuffer) clear() {
	b.rows.Reset()
	b.release()
}
