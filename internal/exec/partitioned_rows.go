package exec

import (
	"bytes"
	"slices"

	"tessel/internal/expr"
	"tessel/internal/plan"
	"tessel/internal/types"
	"tessel/internal/vector"
)

// partitionedRows is the rows of an Exchange node. Its set must be released.
type partitionedRows struct {
	execution    *execution
	leaf         *plan.Node
	partitioning partitioning
	rows         *PartitionSet
}

func (x *execution) newPartitionedRows(leaf *plan.Node) partitionedRows {
	return partitionedRows{execution: x, leaf: leaf, partitioning: partitioning{Keys: leaf.Expressions}, rows: newPartitionSet(x.budget)}
}

// newSpilledInput returns an empty replacement for the input of node at index, partitioned by keys.
func (x *execution) newSpilledInput(node *plan.Node, index int, keys []*expr.Expr) partitionedRows {
	return x.newPartitionedRows(&plan.Node{Kind: plan.KindExchange, Types: node.Inputs[index].Types, Expressions: keys, Index: index})
}

// runOnSpilledInputs runs node on each partition of results of newSpilledInput, one per input.
func (x *execution) runOnSpilledInputs(node *plan.Node, out consumer, inputs ...partitionedRows) error {
	if err := alignInputs(inputs, 0); err != nil {
		return err
	}
	copied := *node
	copied.Inputs = nil
	for _, input := range inputs {
		copied.Inputs = append(copied.Inputs, input.leaf)
	}
	return x.runPartitions(&copied, inputs, out)
}

func (p partitionedRows) newWriter() *chunkWriter {
	return p.execution.newChunkWriter(p.leaf.Types, p.partitioning, p.rows.Add)
}

// addAll adds the rows that produce passes to its consumer.
func (p partitionedRows) addAll(produce func(consumer) error) error {
	var writers []*chunkWriter
	err := produce(consumer{isConcurrent: true, newSink: func() sink {
		writers = append(writers, p.newWriter())
		return writers[len(writers)-1].add
	}})
	for i := 0; i < len(writers) && err == nil; i++ {
		err = writers[i].close()
	}
	return err
}

// visit passes all rows to next. Without keys, they have the order of their addition.
func (p partitionedRows) visit(next sink) error {
	return p.rows.Visit(AllPartitions(), 0, p.execution.newChunksReader(p.leaf, next))
}

// partitionAll partitions the rows that were added without a partition.
func (p partitionedRows) partitionAll() error {
	if p.rows.unpartitioned.size == 0 {
		return nil
	}
	writer := p.newWriter()
	writer.startPartitioning()
	if err := p.rows.drainUnpartitioned(p.execution.newChunksReader(p.leaf, writer.add)); err != nil {
		return err
	}
	return writer.close()
}

// alignInputs makes the rows of inputs all partitioned, unless none is and they have at most maxSize bytes.
func alignInputs(inputs []partitionedRows, maxSize int64) error {
	for _, input := range inputs {
		maxSize -= input.rows.Size()
	}
	if maxSize >= 0 && !slices.ContainsFunc(inputs, func(input partitionedRows) bool { return input.rows.partitions != nil }) {
		return nil
	}
	for _, input := range inputs {
		if err := input.partitionAll(); err != nil {
			return err
		}
	}
	return nil
}

// chunkWriter encodes the rows of one goroutine as chunks. Given keys, it partitions all but
// the first rows, so that a small result costs nothing extra. It must be closed.
type chunkWriter struct {
	execution    *execution
	columnTypes  []types.Type
	partitioning partitioning
	// emit retains chunks.
	emit     func(chunks []byte) error
	rowCount int
	scratch  []byte
	// partitioner is nil until partitioning starts.
	partitioner *partitioner
}

func (x *execution) newChunkWriter(columnTypes []types.Type, output partitioning, emit func(chunks []byte) error) *chunkWriter {
	return &chunkWriter{execution: x, columnTypes: columnTypes, partitioning: output, emit: emit}
}

func (w *chunkWriter) startPartitioning() {
	if w.partitioner == nil && len(w.partitioning.Keys) > 0 {
		w.partitioner = w.execution.newPartitioner(w.columnTypes, w.partitioning, w.emit)
	}
}

func (w *chunkWriter) add(batch *vector.Batch) error {
	if w.rowCount += batch.RowCount; w.rowCount >= vector.BatchSize {
		w.startPartitioning()
	}
	if batch.RowCount > w.execution.getMaxBatchRowCount() {
		return w.execution.limitBatchRows(func(rows *vector.Batch) error { return rows.VisitParts(w.addPart) })(batch)
	}
	return batch.VisitParts(w.addPart)
}

func (w *chunkWriter) addPart(batch *vector.Batch, valueBytes int64) error {
	if w.partitioner != nil {
		return w.partitioner.add(batch, valueBytes)
	}
	w.scratch = appendChunk(w.scratch[:0], notPartitioned, batch)
	return w.emit(bytes.Clone(w.scratch))
}

func (w *chunkWriter) close() error {
	partitioner := w.partitioner
	if partitioner == nil {
		return nil
	}
	w.partitioner = nil
	return partitioner.close()
}
