package exec

import (
	"tessel/internal/exec/aggregate"
	"tessel/internal/plan"
	"tessel/internal/vector"
)

// maxSerialByteCount is the size of partial results up to which one table merges them.
const maxSerialByteCount = 256 << 10

// finalAggregation collects the partial results of a Gather. The stores have already
// partitioned large results, whose chunks it retains without decoding them.
type finalAggregation struct {
	execution *execution
	node      *plan.Node
	// pending holds the encoded batches that are not partitioned, with pendingSize bytes.
	pending     [][]byte
	pendingSize int
	partitions  *partitionSet
}

func (x *execution) runFinalAggregate(node *plan.Node, out consumer) error {
	a := finalAggregation{execution: x, node: node, partitions: x.newPartitionSet()}
	defer a.partitions.release()
	if err := a.gather(); err != nil {
		return err
	}
	if a.partitions.batches != nil {
		if err := a.partitionPending(); err != nil {
			return err
		}
		return x.aggregatePartitions(node, a.partitions, out)
	}
	table, memory := aggregate.NewTable(node.Aggregate, x.environment), x.budget.newReservation("aggregate")
	defer memory.release()
	if err := a.readPending(func(batch *vector.Batch) error { return addWithinBudget(table, &memory, batch) }); err != nil {
		return err
	}
	return table.Emit(out.newSink())
}

func (a *finalAggregation) gather() error {
	x, input := a.execution, a.node.Inputs[0]
	spans, err := x.evaluateRanges(input.FindScan())
	if err != nil {
		return err
	}
	defer x.statistics.observeGather(input)()
	return x.gatherChunks(input, spans, func(chunks []byte) error { return visitChunks(chunks, a.addChunk) })
}

func (a *finalAggregation) addChunk(c chunk) error {
	if c.partition != notPartitioned {
		return a.partitions.add(c)
	}
	a.pending = append(a.pending, c.batches)
	if a.pendingSize += len(c.batches); a.pendingSize <= maxSerialByteCount {
		return nil
	}
	return a.partitionPending()
}

// readPending removes the pending rows and passes them to next.
func (a *finalAggregation) readPending(next sink) error {
	read := a.execution.newChunkReader(a.node.Inputs[0], next)
	for _, batches := range a.pending {
		if err := read(batches); err != nil {
			return err
		}
	}
	a.pending, a.pendingSize = nil, 0
	return nil
}

func (a *finalAggregation) partitionPending() error {
	writer := a.partitions.newWriter(a.node.Inputs[0].Types)
	err := a.readPending(func(batch *vector.Batch) error { return writer.addByKey(batch, a.node.Aggregate.PartitionKeyCount) })
	return getFirstError(err, writer.close())
}

// aggregatePartitions runs the aggregate node on each partition of its input, in parallel.
func (x *execution) aggregatePartitions(node *plan.Node, partitions *partitionSet, out consumer) error {
	var workers []*partitionAggregator
	defer func() {
		for _, worker := range workers {
			worker.memory.release()
		}
	}()
	return x.runTasks(partitionCount, out, func(next sink) func(int) error {
		worker := &partitionAggregator{
			table: aggregate.NewTable(node.Aggregate, x.environment), memory: x.budget.newReservation("partition of an aggregate"),
			coalesced: vector.NewBatch(node.Inputs[0].Types),
		}
		workers = append(workers, worker)
		read := x.newChunkReader(node.Inputs[0], worker.add)
		return func(partition int) error {
			if err := partitions.drain(partition, read); err != nil {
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
