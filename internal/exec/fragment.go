package exec

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync/atomic"

	"tessel/internal/expr"
	"tessel/internal/plan"
	"tessel/internal/sqlerror"
	"tessel/internal/vector"
)

// Fragment is one execution of a plan fragment on a store. The store scans, and
// pushes the batches into one Worker per core:
//
//	worker := fragment.NewWorker()   // on each goroutine
//	err = worker.Push(batch)         // for each batch of its morsels
//	err = worker.Finish()
//
//	page, err := fragment.Finish()   // after every worker has finished
//
// The page is the result for exactly the rows that were pushed. A single worker retains
// their order. A fragment must be closed.
type Fragment struct {
	execution *execution
	// nodes holds the root and its first inputs. The last is the scan.
	nodes []*plan.Node
	// stages has the streaming operator of each node, or nil for a scan without rowFilters and for a
	// root that collects its input.
	stages []stage
	// counters is nil, or has those of the page. The first belong to nodes.
	counters []atomic.Int64

	// At most one of aggregation, topN and limit is set, as the root requires.
	aggregation *partialAggregation
	topN        *topN
	limit       *sharedLimit
	ranking     ranking

	// evaluatorSize is the bytes of the compiled expressions of one worker, or 0 if they are few.
	evaluatorSize int64

	// partitions is nil unless the table is partitioned.
	partitions *partitionList

	keyFilters []keyFilter
	rowFilters []rowFilter
	// outputFilter is nil, or applies the rowFilters with IsOnOutput.
	outputFilter stage
	// partitioning has no keys unless the output feeds a stage.
	partitioning partitioning
	// output is nil once it is retained.
	output     *PartitionSet
	outputSize atomic.Int64
	// MaxOutputSize, if positive, bounds the bytes of the page. It is set before the first worker.
	MaxOutputSize int64
}

// memoryBytesPerPlanByte estimates a decoded plan from its encoding.
const memoryBytesPerPlanByte = 16

// ErrOutputTooLarge is the cause of the error of a fragment whose page exceeds MaxOutputSize.
var ErrOutputTooLarge = errors.New("a few rows of the table yield more output than a store can return at once")

// decodeFragment returns a fragment whose operators are not prepared.
func decodeFragment(ctx context.Context, encoded []byte, budget *Budget) (*Fragment, error) {
	var message fragmentMessage
	if err := message.decode(encoded); err != nil {
		return nil, err
	}
	x := &execution{ctx: ctx, environment: message.Environment, budget: budget, broadcasts: message.Broadcasts}
	budget.StartTime = x.getStartTime()
	if err := budget.AddBuffer(int64(len(encoded)) + memoryBytesPerPlanByte*int64(len(message.Plan))); err != nil {
		return nil, err
	}
	root, err := plan.DecodeFragment(message.Plan)
	if err != nil {
		return nil, err
	}
	f := &Fragment{
		execution:    x,
		nodes:        []*plan.Node{root},
		partitioning: message.Partitioning, rowFilters: message.RowFilters, output: newPartitionSet(budget), partitions: message.Partitions,
	}
	vectorNodeCount := root.CountVectorNodes()
	for _, key := range f.partitioning.Keys {
		vectorNodeCount += key.CountVectorNodes()
	}
	f.evaluatorSize = x.limitEvaluators(vectorNodeCount)
	x.startMonitor() // Closing the budget releases the results.
	for node := root; len(node.Inputs) > 0; node = node.Inputs[0] {
		f.nodes = append(f.nodes, node.Inputs[0])
	}
	if message.CountsRows {
		f.counters = make([]atomic.Int64, len(root.ListNodes())+1)
	}
	return f, nil
}

// HasScalarCall reports whether the fragment calls a function without a kernel for its rows.
func (f *Fragment) HasScalarCall() bool {
	return f.Scan().Filter.HasScalarCall() ||
		slices.ContainsFunc(f.nodes, func(node *plan.Node) bool {
			return slices.ContainsFunc(node.ListExpressions(), (*expr.Expr).HasScalarCall)
		})
}

// PrepareFragment decodes GatherRequest.Fragment and builds its hash tables.
func PrepareFragment(ctx context.Context, encoded []byte, budget *Budget) (f *Fragment, err error) {
	defer recoverAsError(&err)
	if f, err = decodeFragment(ctx, encoded, budget); err != nil {
		return nil, err
	}
	f.stages = make([]stage, len(f.nodes))
	for i := range f.nodes {
		if err := f.prepareNode(i); err != nil {
			return nil, err
		}
	}
	for _, filter := range f.rowFilters {
		if err := f.prepareRowFilter(filter); err != nil {
			return nil, err
		}
	}
	for i, filter := range f.keyFilters {
		f.keyFilters[i].mayMatchRange = filter.table.keys.NewRangeTest()
	}
	return f, f.Scan().Table.Validate()
}

func (f *Fragment) prepareNode(index int) (err error) {
	x, node, isRoot := f.execution, f.nodes[index], index == 0
	switch {
	case node.Kind == plan.KindScan:
	case node.Kind == plan.KindFilter:
		f.stages[index] = x.newFilterStage(node)
	case node.Kind == plan.KindProject:
		f.stages[index] = x.newProjectStage(node)
	case node.Kind == plan.KindJoin && node.Join.Kind.CanBroadcast():
		table := x.newBroadcastTable(node)
		f.stages[index] = x.newProbeStage(table)
		f.addKeyFilter(node.Inputs[0], table)
		err = table.load(func(out consumer) error { return x.run(node.Inputs[1], out) })
	case node.Kind == plan.KindAggregate && isRoot:
		f.aggregation = &partialAggregation{execution: x, aggregate: node.Aggregate, isByKeyPrefix: node.IsGroupedByKeyPrefix()}
	case node.Kind == plan.KindSort && isRoot:
		if f.topN, err = x.newTopN(node); err == nil && f.topN.selected.end <= maxRankedRowCount {
			f.ranking.rowCount, f.ranking.keys.SortKey = int(f.topN.selected.end), node.SortKeys[0]
		}
	case node.Kind == plan.KindLimit && isRoot:
		f.limit = &sharedLimit{}
		f.limit.selected, err = x.evaluateLimit(node.Limit)
		f.stages[index] = f.limit.newStage
	default:
		err = sqlerror.New(sqlerror.InternalError, "plan node of kind %d cannot run at depth %d of a fragment", node.Kind, index)
	}
	return err
}

// Scan returns the scan whose batches the workers expect. It has no Ranges.
func (f *Fragment) Scan() *plan.Scan { return f.nodes[len(f.nodes)-1].Scan }

// Environment returns the environment of the scan's filter.
func (f *Fragment) Environment() *expr.Environment { return f.execution.environment }

// RowLimit returns the number of output rows that satisfies the fragment, or 0 if
// it needs all of its input.
func (f *Fragment) RowLimit() int64 {
	if f.limit == nil || f.limit.selected.end == noLimit {
		return 0
	}
	return f.limit.selected.end
}

// IsSatisfied reports whether more input cannot change the result.
func (f *Fragment) IsSatisfied() bool {
	return f.limit != nil && f.limit.rowCount.Load() >= f.limit.selected.end
}

// IsPageFull reports whether a store must stop scanning to keep its response near pageSize bytes.
func (f *Fragment) IsPageFull(pageSize int64) bool {
	// A top-N loses its threshold with each page, so its pages are larger.
	const topNPageFactor = 8
	if f.topN == nil {
		return f.outputSize.Load() >= pageSize
	}
	size := f.topN.retainedSize.Load()
	return size >= topNPageFactor*pageSize || f.MaxOutputSize > 0 && size >= f.MaxOutputSize/2
}

// GetBound returns a condition that a scanned row must meet to enter the fragment's
// top-N. The scan may omit other rows. It is safe for concurrent use.
func (f *Fragment) GetBound() (bound plan.Bound, isPresent bool) {
	if f.topN == nil {
		return bound, false
	}
	if bound.Value, isPresent = f.getThreshold(); !isPresent {
		return bound, false
	}
	key := f.topN.keys[0]
	if bound.Comparison = expr.LessOrEqual; key.IsDescending {
		bound.Comparison = expr.GreaterOrEqual
	}
	bound.Column, isPresent = f.nodes[1].FindScanColumn(key.Expr)
	return bound, isPresent && !bound.Value.IsNull()
}

// sharedLimit is a Limit over the input of all workers.
type sharedLimit struct {
	selected rowRange
	rowCount atomic.Int64
}

func (l *sharedLimit) newStage(next sink) sink {
	return func(batch *vector.Batch) error {
		return l.selected.emit(batch, l.rowCount.Add(int64(batch.RowCount))-int64(batch.RowCount), next)
	}
}

// newOutput returns the writer of one goroutine's output, and its sink.
func (f *Fragment) newOutput() (*chunkWriter, sink) {
	writer := f.execution.newChunkWriter(f.nodes[0].Types, f.partitioning, f.addChunks)
	add := f.countRows(0, writer.add)
	if f.outputFilter != nil {
		add = f.outputFilter(add)
	}
	return writer, add
}

// addChunks retains chunks of the output. It is safe for concurrent use.
func (f *Fragment) addChunks(chunks []byte) error {
	if size := f.outputSize.Add(int64(len(chunks))); f.MaxOutputSize > 0 && size > f.MaxOutputSize {
		return sqlerror.Wrap(sqlerror.OutOfMemory, ErrOutputTooLarge).WithDetail("The limit is %d bytes.", f.MaxOutputSize)
	}
	return f.output.Add(chunks)
}

func (f *Fragment) countRows(nodeIndex int, next sink) sink {
	if f.counters == nil {
		return next
	}
	return countRows(&f.counters[nodeIndex], next)
}

// Worker runs a fragment on one goroutine.
type Worker struct {
	execution *execution
	first     sink
	output    *chunkWriter
	// aggregator is nil unless the root is an aggregate.
	aggregator *partialAggregator
	recorder   resultRecorder
}

// NewWorker returns a worker, which must be finished before the fragment is. It is
// safe for concurrent use.
func (f *Fragment) NewWorker() *Worker {
	worker := &Worker{execution: f.execution}
	worker.output, worker.first = f.newOutput()
	switch {
	case f.aggregation != nil:
		worker.aggregator = f.aggregation.newAggregator(worker.first)
		worker.recorder.aggregator, worker.first = worker.aggregator, worker.recorder.add
	case f.topN != nil:
		worker.first = f.topN.newSink()
	}
	for i, newInstance := range f.stages {
		if i > 0 {
			worker.first = f.countRows(i, worker.first)
		}
		if newInstance != nil {
			worker.first = newInstance(worker.first)
		}
	}
	worker.first = f.execution.limitBatchRows(worker.first)
	return worker
}

// ReserveWorkers charges the evaluators of up to workerCount workers, and returns their number. A plan
// with large expressions gets fewer, down to one.
func (f *Fragment) ReserveWorkers(workerCount int) (int, error) {
	if f.evaluatorSize == 0 {
		return workerCount, nil
	}
	budget := f.execution.budget
	workerCount = max(min(workerCount, int(budget.getAvailable()/2/f.evaluatorSize)), 1)
	if err := budget.AddBuffer(int64(workerCount) * f.evaluatorSize); err != nil {
		return 0, err
	}
	return workerCount, nil
}

// Push processes one batch of the scan, and does not retain it.
func (w *Worker) Push(batch *vector.Batch) (err error) {
	defer recoverAsError(&err)
	if err := w.execution.checkCanceled(); err != nil || batch.RowCount == 0 {
		return err
	}
	return w.first(batch)
}

// Finish ends the worker's input.
func (w *Worker) Finish() (err error) {
	defer recoverAsError(&err)
	if w.aggregator != nil {
		err = getFirstError(w.recorder.finish(), w.aggregator.finish())
	}
	return getFirstError(err, w.output.close())
}

// Finish returns the page for TableReader.Gather to deliver.
func (f *Fragment) Finish() (page []byte, err error) {
	page, _, err = f.FinishOrRetain(math.MaxInt64)
	return page, err
}

// FinishOrRetain is Finish, except that rows of at least minRetainedSize bytes are returned apart
// from the page, for the caller to release. If they feed a stage, they are all partitioned.
func (f *Fragment) FinishOrRetain(minRetainedSize int64) (page []byte, rows *PartitionSet, err error) {
	defer recoverAsError(&err)
	if err := f.emitRoot(); err != nil {
		return nil, nil, err
	}
	if f.output.Size() < minRetainedSize {
		// The page is a second copy of the rows, including those that have spilled.
		if err := f.execution.budget.AddBuffer(2*f.output.Size() - f.output.memory.size); err != nil {
			return nil, nil, err
		}
		page, err = f.output.AppendChunks(f.newPageHeader(), AllPartitions())
		return page, nil, err
	}
	if len(f.partitioning.Keys) > 0 {
		if err := (partitionedRows{execution: f.execution, leaf: f.nodes[0], partitioning: f.partitioning, rows: f.output}).partitionAll(); err != nil {
			return nil, nil, err
		}
	}
	rows, f.output = f.output, nil
	return f.newPageHeader(), rows, nil
}

// emitRoot outputs the rows of a root that collects its input.
func (f *Fragment) emitRoot() (err error) {
	writer, add := f.newOutput()
	switch {
	case f.aggregation != nil:
		err = f.aggregation.emit(add)
	case f.topN != nil:
		err = f.topN.emit(add)
	}
	return getFirstError(err, writer.close())
}

func (f *Fragment) newPageHeader() []byte {
	if f.counters != nil {
		f.counters[len(f.counters)-1].Add(f.execution.budget.spilledSize.Load())
	}
	return appendPageHeader(nil, f.counters)
}

// Close frees the fragment's temporary files.
func (f *Fragment) Close() {
	if f.output != nil {
		f.output.Release()
	}
	if f.topN != nil {
		f.topN.release()
	}
}
