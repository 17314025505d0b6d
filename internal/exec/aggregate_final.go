package exec

import (
	"tessel/internal/exec/aggregate"
	"tessel/internal/plan"
	"tessel/internal/vector"
)

// maxSerialByteCount is the size of partial results up to which one table merges them.
const maxSerialByteCount = 256 << 10

// partialResults collects the chunks of a partial aggregate. The workers have already
// partitioned large results, whose chunks it retains without decoding them.
type partialResults struct {
	execution *execution
	// node is the partial aggregate.
	node *plan.Node
	// pending holds the encoded batches that are not partitioned, with pendingSize bytes.
	pending     [][]byte
	pendingSize int
	partitions  *PartitionSet
}

func (x *execution) newPartialResults(node *plan.Node) *partialResults {
	return &partialResults{execution: x, node: node, partitions: x.newPartitionSet()}
}

func (r *partialResults) addChunks(chunks []byte) error { return visitChunks(chunks, r.addChunk) }

func (r *partialResults) addChunk(c chunk) error {
	if c.partition != notPartitioned {
		return r.partitions.add(c)
	}
	r.pending = append(r.pending, c.batches)
	if r.pendingSize += len(c.batches); r.pendingSize <= maxSerialByteCount {
		return nil
	}
	return r.partitionPending()
}

// readPending removes the pending rows and passes them to next.
func (r *partialResults) readPending(next sink) error {
	read := r.execution.newChunkReader(r.node, next)
	for _, batches := range r.pending {
		if err := read(batches); err != nil {
			return err
		}
	}
	r.pending, r.pendingSize = nil, 0
	return nil
}

func (r *partialResults) partitionPending() error {
	writer := r.partitions.newWriter(r.node.Types)
	err := r.readPending(func(batch *vector.Batch) error { return writer.addPartialResults(batch, r.node.Aggregate) })
	return getFirstError(err, writer.close())
}

// runFinalAggregate runs an aggregate whose input is a Gather of partitioned partial results.
func (x *execution) runFinalAggregate(node *plan.Node, out consumer) error {
	gather := node.Inputs[0]
	spans, err := x.evaluateRanges(gather.FindScan())
	if err != nil {
		return err
	}
	results := x.newPartialResults(gather.Inputs[0])
	defer results.partitions.release()
	reduction := &reduction{results: results, aggregate: node, out: out}
	stopTimer := x.statistics.observeGather(gather)
	err = x.gatherChunks(gather, spans, reduction, results.addChunks)
	stopTimer()
	if err != nil || reduction.isStarted() {
		return err
	}
	if results.partitions.Size() > 0 {
		if err := results.partitionPending(); err != nil {
			return err
		}
		return x.aggregatePartitions(node, results.partitions, out)
	}
	table, memory := aggregate.NewTable(node.Aggregate, x.environment), x.budget.newReservation("aggregate")
	defer memory.release()
	if err := results.readPending(func(batch *vector.Batch) error { return addWithinBudget(table, &memory, batch) }); err != nil {
		return err
	}
	return table.Emit(out.newSink())
}

// aggregatePartitions runs the aggregate node on each partition of its input, in parallel.
func (x *execution) aggregatePartitions(node *plan.Node, partitions *PartitionSet, out consumer) error {
	var workers []*partitionAggregator
	defer func() {
		for _, worker := range workers {
			worker.memory.release()
		}
	}()
	return x.runPerPartition([]*PartitionSet{partitions}, out, func(next sink) func(int) error {
		worker := &partitionAggregator{
			table: aggregate.NewTable(node.Aggregate, x.environment), memory: x.budget.newReservation("partition of an aggregate"),
			coalesced: vector.NewBatch(node.Inputs[0].Types),
		}
		workers = append(workers, worker)
		read := x.newChunkReader(node.Inputs[0], worker.add)
		return func(partition int) error {
			if err := partitions.visitBatches(partition, read); err != nil {
				return err
			}
			return worker.finishPartition(next)
		}
	})
}

// partitionAggregator aggregates one partition after another, reusing its table.
type partitionAggregator struct {
	table  *aggregate.Table
	memory reservation
	// coalesced collects short chunks, because the table is faster on full batches.
	coalesced *vector.Batch
}

func (a *partitionAggregator) add(batch *vector.Batch) error {
	if a.coalesced.Append(batch); a.coalesced.RowCount < vector.BatchSize/2 {
		return nil
	}
	return a.flush()
}

func (a *partitionAggregator) flush() error {
	if a.coalesced.RowCount == 0 {
		return nil
	}
	defer a.coalesced.Reset()
	return addWithinBudget(a.table, &a.memory, a.coalesced)
}

func (a *partitionAggregator) finishPartition(next sink) error {
	if err := a.flush(); err != nil {
		return err
	}
	defer a.table.Reset()
	return a.table.Emit(next)
}
