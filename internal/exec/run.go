package exec

import (
	"context"
	"errors"
	"iter"

	"tessel/internal/admission"
	"tessel/internal/exec/spill"
	"tessel/internal/expr"
	"tessel/internal/keys"
	"tessel/internal/plan"
	"tessel/internal/schema"
	"tessel/internal/types"
	"tessel/internal/vector"
)

// TableReader reads stored tables at the statement's read timestamp. One query
// never calls it concurrently, but may call it again from within deliver.
type TableReader interface {
	// Gather runs a fragment over every key of request.Spans exactly once, and passes
	// each result of Fragment.Finish to deliver, one call at a time. deliver
	// retains page. If deliver fails, Gather stops and returns that error.
	Gather(ctx context.Context, request *GatherRequest, deliver func(page []byte) error) error
	// Get returns the value of each key, or nil if it has none. It adds their size to memory as they arrive.
	Get(ctx context.Context, rowKeys []keys.Key, memory *admission.MemoryAccount) ([][]byte, error)
}

// LocalReader is a TableReader that may have rows at the gateway.
type LocalReader interface {
	// MayHaveLocalRows is false if ScanLocally has none.
	MayHaveLocalRows() bool
	// ScanLocally returns the rows of spans, which are sorted and disjoint, in key order. isLocal is false if it would have to request them.
	ScanLocally(ctx context.Context, spans []keys.Span) (rowKeys []keys.Key, values [][]byte, isLocal bool, err error)
}

// GatherRequest is one execution of a Gather node.
type GatherRequest struct {
	Table *schema.Table
	// Spans is sorted, disjoint and not empty.
	Spans []keys.Span
	// Fragment is the argument of PrepareFragment.
	Fragment []byte
	// IsOrdered requires pages in key order, which is descending if IsReverse.
	IsOrdered, IsReverse bool
	// RowLimit, if positive, is the number of rows after which the query stops reading.
	RowLimit int64
	// IsRepeatable is the counterpart of StageRequest.IsRepeatable, for Exchange.Scatter.
	IsRepeatable bool
	// Budget is nil, or admits the query before it holds a large page.
	Budget *Budget
	// Annotate adds a line to the node in EXPLAIN ANALYZE, and is nil otherwise.
	Annotate func(line string)
}

// VirtualTableReader computes the rows of virtual tables.
type VirtualTableReader interface {
	// ReadVirtualTable passes every row to visit, with one datum per column of the table. It returns the first error of visit.
	ReadVirtualTable(ctx context.Context, schemaName, tableName string, visit func(row []types.Datum) error) error
}

// VisitRows is ReadVirtualTable for rows that are in memory.
func VisitRows[Row any](rows []Row, visit func(Row) error) error {
	for _, row := range rows {
		if err := visit(row); err != nil {
			return err
		}
	}
	return nil
}

// Options holds the inputs of one execution of a plan.
type Options struct {
	// Environment is never modified.
	Environment   *expr.Environment
	Tables        TableReader
	VirtualTables VirtualTableReader
	// Partitions is nil, or learns which partitions the query reads.
	Partitions PartitionObserver
	// Exchanger is nil if every stage runs at the gateway.
	Exchanger Exchanger
	// MemoryLimit is the budget in bytes. 0 means DefaultMemoryLimit.
	MemoryLimit int64
	// MemoryPool is nil, or is shared with the other queries of the node.
	MemoryPool *admission.MemoryPool
	// SubqueryResults is nil, or is shared with the other executions of the statement.
	SubqueryResults *SubqueryResults
	// History is nil, or describes the plan's last execution. Run updates it.
	History *History
	// Throttle is nil, or is shared with the other queries of the node.
	Throttle *admission.Throttle
	// VectorNodeCount is the plan's CountVectorNodes, or 0 if it has no large expressions.
	VectorNodeCount int
	// IsAdmitted is set if the statement already has an admission from MemoryPool.
	IsAdmitted bool
	// SpillDirectory is nil, or lets aggregates, sorts and joins exceed the budget on disk.
	SpillDirectory *spill.Directory
	// Statistics is nil, or receives the figures of EXPLAIN ANALYZE.
	Statistics *Statistics
}

// Run executes the plan and passes each batch of the result to emit, one call at a
// time. Batches are not empty. If ctx ends, Run returns its cause.
func Run(ctx context.Context, root *plan.Node, options Options, emit func(*vector.Batch) error) error {
	// turn holds the first error of emit, and is empty during a call, which may block.
	turn := make(chan error, 1)
	turn <- nil
	emitInTurn := func(batch *vector.Batch) (err error) {
		err = <-turn
		defer func() { turn <- err }()
		if err != nil {
			return err
		}
		return emit(batch)
	}
	// An operator whose order matters uses one sink, so the client never requires that.
	return runRoot(ctx, root, options, emitInTurn, true)
}

func runRoot(ctx context.Context, root *plan.Node, options Options, emit sink, isConcurrent bool) (err error) {
	defer recoverAsError(&err)
	x := &execution{
		ctx: ctx, environment: new(*options.Environment), budget: NewBudget(options.MemoryLimit, options.MemoryPool),
		tables: options.Tables, exchanger: options.Exchanger, virtualTables: options.VirtualTables, statistics: options.Statistics,
		partitionObserver: options.Partitions, subqueryResults: options.SubqueryResults,
	}
	defer x.budget.Close()
	x.budget.SpillDirectory, x.budget.StartTime, x.budget.waitCtx = options.SpillDirectory, x.getStartTime(), ctx
	if x.budget.processors.Throttle = options.Throttle; options.IsAdmitted {
		x.budget.SkipAdmission()
	}
	if history := options.History; history != nil {
		history.waitForTurn(ctx, x.budget)
		defer func() { history.record(x.budget, err == nil) }()
	}
	if err := x.budget.AddBuffer(x.limitEvaluators(options.VectorNodeCount)); err != nil {
		return err
	}
	x.startMonitor() // Closing the budget releases the results.
	if x.statistics != nil {
		defer func() { x.statistics.getNode(root).spilledSize.Add(x.budget.spilledSize.Load()) }()
	}
	out := newSerialConsumer(func(batch *vector.Batch) error {
		// The client may take any time to read, during which the query keeps only what it uses.
		x.budget.account.EndReservation()
		return emit(batch)
	})
	out.isConcurrent = isConcurrent
	return x.run(root, out)
}

// Cursor is an execution that advances on demand. It must be closed.
type Cursor struct {
	next func() (*vector.Batch, bool)
	stop func()
	err  error
}

var errCursorClosed = errors.New("cursor is closed")

// Open returns a cursor over the result of the plan. Execution starts at the first Next.
func Open(ctx context.Context, root *plan.Node, options Options) *Cursor {
	cursor := &Cursor{}
	cursor.next, cursor.stop = iter.Pull(func(yield func(*vector.Batch) bool) {
		cursor.err = runRoot(ctx, root, options, func(batch *vector.Batch) error {
			if !yield(batch) {
				return errCursorClosed
			}
			return nil
		}, false)
	})
	return cursor
}

// Next returns the next batch, which is valid until the next call, or nil at the end.
func (c *Cursor) Next() (*vector.Batch, error) {
	batch, _ := c.next()
	return batch, c.err
}

// Close stops the execution and waits for its goroutines. It may be called repeatedly.
func (c *Cursor) Close() { c.stop() }
