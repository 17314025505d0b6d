package exec

import (
	"context"
	"errors"
	"maps"
	"runtime/debug"
	"time"

	"tessel/internal/expr"
	"tessel/internal/plan"
	"tessel/internal/sqlerror"
	"tessel/internal/types"
	"tessel/internal/vector"
)

// sink receives batches that are not empty, on one goroutine at a time.
type sink func(*vector.Batch) error

// consumer is the destination of an operator's output.
type consumer struct {
	// newSink is called by one goroutine at a time.
	newSink func() sink
	// isConcurrent lets several sinks run at once, which gives up the row order.
	// Otherwise they run one at a time.
	isConcurrent bool
}

func newSerialConsumer(receive sink) consumer {
	return consumer{newSink: func() sink { return receive }}
}

// newConcurrentConsumer returns the consumer of a sink that is safe for concurrent use.
func newConcurrentConsumer(receive sink) consumer {
	return consumer{newSink: func() sink { return receive }, isConcurrent: true}
}

// stage creates one instance of a streaming operator.
type stage func(next sink) sink

// prepend returns the consumer that applies the stage of node before c.
func (x *execution) prepend(c consumer, node *plan.Node, newInstance stage) consumer {
	if node.IsRowByRow {
		newInstance = splitIntoRows(newInstance)
	}
	return consumer{newSink: func() sink { return newInstance(c.newSink()) }, isConcurrent: c.isConcurrent && node.IsSerializable()}
}

// execution is the scope in which a subtree runs. An operator that sets parameters
// or a work table runs its input in a modified copy.
type execution struct {
	ctx           context.Context
	environment   *expr.Environment
	budget        *Budget
	tables        TableReader
	exchanger     Exchanger
	virtualTables VirtualTableReader
	statistics    *Statistics
	workTables    map[int]workTable
	// partitionObserver and subqueryResults may be nil.
	partitionObserver PartitionObserver
	subqueryResults   *SubqueryResults
	// broadcasts holds the encoded batches of each Broadcast node of a fragment.
	broadcasts [][]byte
	// broadcastTables holds the hash table of each join with a Broadcast in a stage.
	broadcastTables map[*plan.Node]*joinTable
	// rowFilters is immutable. It holds the filters that joins above have for each Gather.
	rowFilters map[*plan.Scan][]rowFilter
	// lookupBudget is nil outside the first input of a Speculation, and retryAttempt outside a Retry.
	lookupBudget *lookupBudget
	retryAttempt *retryAttempt
	// partition is nil outside runPartitions, and partitionLevel is the number of nested calls.
	partition      *partitionScope
	partitionLevel int
	// schedule and scheduledWorkerCount are zero, or are the arguments of Task.Run.
	schedule             func(run func() error) error
	scheduledWorkerCount int
}

// run passes the whole output of node to out.
func (x *execution) run(node *plan.Node, out consumer) error {
	if err := x.checkCanceled(); err != nil {
		return err
	}
	if x.partition != nil {
		out = x.statistics.countOutput(node, out)
	} else {
		var stopTimer func()
		out, stopTimer = x.statistics.observe(node, out)
		defer stopTimer()
	}
	if newSink := out.newSink; x.getMaxBatchRowCount() < vector.BatchSize {
		out.newSink = func() sink { return x.limitBatchRows(newSink()) }
	}
	err := x.runOperator(node, out)
	if replacement := x.findReplacement(node, err); replacement != nil {
		return x.run(replacement, out)
	}
	return err
}

func (x *execution) runOperator(node *plan.Node, out consumer) error {
	switch node.Kind {
	case plan.KindGet, plan.KindGather:
		return x.runTableRead(node, out)
	case plan.KindStage:
		return x.runStage(node, out)
	case plan.KindExchange:
		return x.runExchange(node, out.newSink())
	case plan.KindBroadcast:
		return x.newChunkReader(node, out.newSink())(x.broadcasts[node.Index])
	case plan.KindWorkTable:
		return x.workTables[node.Index](out)
	case plan.KindValues:
		return x.runValues(node, out)
	case plan.KindVirtualScan:
		return x.runVirtualScan(node, out)
	case plan.KindTableFunction:
		return x.runTableFunction(node, out)
	case plan.KindFilter:
		return x.run(node.Inputs[0], x.prepend(out, node, x.newFilterStage(node)))
	case plan.KindProject:
		return x.run(node.Inputs[0], x.prepend(out, node, x.newProjectStage(node)))
	case plan.KindLimit:
		return x.runLimit(node, out)
	case plan.KindAggregate:
		return x.runAggregate(node, out)
	case plan.KindJoin:
		return x.runJoin(node, out)
	case plan.KindApply:
		return x.runApply(node, out)
	case plan.KindInitPlan:
		return x.runInitPlan(node, out)
	case plan.KindSort:
		return x.runSort(node, out)
	case plan.KindWindow:
		return x.runWindow(node, out)
	case plan.KindDistinct:
		return x.runDistinct(node, out)
	case plan.KindUnionAll:
		return x.runUnionAll(node, out)
	case plan.KindSetOperation:
		return x.runSetOperation(node, out)
	case plan.KindRecursiveUnion:
		return x.runRecursiveUnion(node, out)
	case plan.KindSpeculation:
		return x.runSpeculation(node, out)
	case plan.KindRetry:
		return x.runRetry(node, out)
	case plan.KindCandidateKeys:
		return x.runCandidateKeys(node, out)
	case plan.KindLeadingRows:
		return x.runLeadingRows(node, out)
	default:
		return sqlerror.New(sqlerror.InternalError, "plan node of kind %d cannot run at a gateway", node.Kind)
	}
}

// checkCanceled is called between batches. In an overload, it is where a long query waits for a processor.
func (x *execution) checkCanceled() error {
	switch x.budget.processors.Yield(x.ctx); {
	case x.ctx.Err() != nil:
		return context.Cause(x.ctx)
	case x.budget.isRefused.Load():
		return ErrNotAdmitted
	}
	return nil
}

// getStartTime returns when the statement began, by its gateway's clock. Work without a statement begins now.
func (x *execution) getStartTime() time.Time {
	if x.environment.StartTime == 0 {
		return time.Now()
	}
	return types.TimestampToTime(x.environment.StartTime)
}

// emitInParts passes batch to next in parts of at most vector.MaxBatchBytes. Each operator that
// can repeat a long value emits through it, so that no consumer copies gigabytes for one batch.
func (x *execution) emitInParts(batch *vector.Batch, next sink) error {
	return batch.VisitParts(func(part *vector.Batch, valueBytes int64) error {
		if err := x.checkCanceled(); err != nil {
			return err
		}
		if valueBytes > maxGetSize {
			if err := x.budget.checkRowFits(part); err != nil {
				return err
			}
		}
		return next(part)
	})
}

// withParameters returns a scope in which the parameters from firstIndex on are values.
func (x *execution) withParameters(firstIndex int, values ...types.Datum) *execution {
	scope, environment := *x, *x.environment
	environment.Parameters = make([]types.Datum, max(len(x.environment.Parameters), firstIndex+len(values)))
	copy(environment.Parameters, x.environment.Parameters)
	copy(environment.Parameters[firstIndex:], values)
	scope.environment = &environment
	return &scope
}

// workTable passes all rows of a work table to out, in their order if they have one.
type workTable func(out consumer) error

// withWorkTable returns a scope in which the work table numbered index holds rows.
func (x *execution) withWorkTable(index int, rows workTable) *execution {
	scope := *x
	scope.environment = new(*x.environment)
	scope.workTables = map[int]workTable{}
	maps.Copy(scope.workTables, x.workTables)
	scope.workTables[index] = rows
	return &scope
}

// evaluateAll returns the values of row-independent expressions.
func (x *execution) evaluateAll(expressions []*expr.Expr) ([]types.Datum, error) {
	return evaluateOnRow(x.environment, expressions, nil)
}

func evaluateOnRow(environment *expr.Environment, expressions []*expr.Expr, row []types.Datum) (values []types.Datum, err error) {
	values = make([]types.Datum, len(expressions))
	for i, expression := range expressions {
		if values[i], err = expression.Evaluate(environment, row); err != nil {
			return nil, err
		}
	}
	return values, nil
}

// emitAll passes rows, of any length, to next in batches.
func (x *execution) emitAll(rows *vector.Batch, next sink) error {
	for start := 0; start < rows.RowCount; start += vector.BatchSize {
		if err := x.checkCanceled(); err != nil {
			return err
		}
		if err := next(rows.Slice(start, min(start+vector.BatchSize, rows.RowCount))); err != nil {
			return err
		}
	}
	return nil
}

// emitRows passes the given rows of source to next in batches, using scratch.
func (x *execution) emitRows(source *vector.Batch, rows []uint32, scratch *vector.Batch, next sink) error {
	for len(rows) > 0 {
		if err := x.checkCanceled(); err != nil {
			return err
		}
		count := min(len(rows), vector.BatchSize)
		scratch.Gather(source, rows[:count])
		if err := next(scratch); err != nil {
			return err
		}
		rows = rows[count:]
	}
	return nil
}

// runUntil passes the output of node to receive until that reports isDone.
func (x *execution) runUntil(node *plan.Node, receive func(*vector.Batch) (isDone bool, err error)) error {
	// The value is unique to this call, so it passes through any limit below node.
	errDone := errors.New("no more rows are needed")
	err := x.run(node, newSerialConsumer(func(batch *vector.Batch) error {
		isDone, err := receive(batch)
		if isDone && err == nil {
			return errDone
		}
		return err
	}))
	if errors.Is(err, errDone) {
		return nil
	}
	return err
}

// recoverAsError is deferred to confine a defect to its query.
func recoverAsError(err *error) {
	if cause := recover(); cause != nil {
		*err = sqlerror.New(sqlerror.InternalError, "query execution failed: %v", cause).WithDetail("%s", debug.Stack())
	}
}
