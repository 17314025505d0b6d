package exec

import (
	"slices"
	"sync"

	"tessel/internal/exec/keytable"
	"tessel/internal/expr"
	"tessel/internal/plan"
	"tessel/internal/vector"
)

// partitionedInput partitions one input of a join by the hash of its keys.
type partitionedInput struct {
	execution *execution
	node      *plan.Node
	keys      []*expr.Expr
	rows      *PartitionSet
	writers   []*partitionWriter
}

func (x *execution) newPartitionedInput(node *plan.Node, keys []*expr.Expr) *partitionedInput {
	return &partitionedInput{execution: x, node: node, keys: keys, rows: x.newPartitionSet()}
}

func (p *partitionedInput) newSink() sink {
	writer, evaluators := p.rows.newWriter(p.node.Types), expr.CompileAll(p.keys, p.execution.environment)
	p.writers = append(p.writers, writer)
	var hashes []uint64
	return func(batch *vector.Batch) error {
		keys, err := evaluators.Evaluate(batch)
		if err != nil {
			return err
		}
		hashes = vector.ResizeSlice(hashes, batch.RowCount)
		keytable.HashKeys(hashes, keys)
		return writer.add(batch, hashes)
	}
}

func (p *partitionedInput) closeWriters() error {
	for _, writer := range p.writers {
		if err := writer.close(); err != nil {
			return err
		}
	}
	return nil
}

// supplyPartition returns the function that passes one partition to a consumer.
func (p *partitionedInput) supplyPartition(index int) func(consumer) error {
	return func(out consumer) error {
		return p.rows.visitBatches(index, p.execution.newChunkReader(p.node, out.newSink()))
	}
}

// spillableJoinInput fills the buffer of a joinTable, or partitions its rows once that is too large.
type spillableJoinInput struct {
	table *joinTable

	mutex sync.Mutex
	// partitioned and addPartitioned are nil until the input spills. They are guarded by mutex.
	partitioned    *partitionedInput
	addPartitioned sink
}

func (s *spillableJoinInput) release() {
	if s.partitioned != nil {
		s.partitioned.rows.release()
	}
}

func (s *spillableJoinInput) add(batch *vector.Batch) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.partitioned != nil {
		return s.addPartitioned(batch)
	}
	x, node, buffer := s.table.execution, s.table.node, s.table.buffer
	if err := buffer.add(batch); !buffer.shouldSpill() || !canPartitionJoin(node) {
		return err
	}
	s.partitioned = x.newPartitionedInput(node.Inputs[1], node.Join.RightKeys)
	s.addPartitioned = s.partitioned.newSink()
	rows := buffer.rows
	buffer.rows = nil
	buffer.release()
	return x.emitAll(rows, s.addPartitioned)
}

// canPartitionJoin reports whether a join is the union of the joins of its partitions,
// which gives up the order of its left input.
func canPartitionJoin(node *plan.Node) bool {
	keys := slices.Concat(node.Join.LeftKeys, node.Join.RightKeys)
	return len(keys) > 0 && !node.Join.IsNullAware && node.IsSerializable() && isUnordered(node.Inputs[0]) &&
		!slices.ContainsFunc(keys, func(key *expr.Expr) bool { return key.IsVolatile() || !key.IsSerializable() })
}

// isUnordered reports whether no plan can depend on the order of the rows of node.
func isUnordered(node *plan.Node) bool {
	switch node.Kind {
	case plan.KindAggregate:
		return true
	case plan.KindGather:
		return !node.FindScan().IsOrdered && !node.FindScan().IsReverse
	case plan.KindFilter, plan.KindProject, plan.KindJoin, plan.KindApply, plan.KindInitPlan, plan.KindDistinct:
		return isUnordered(node.Inputs[0])
	default:
		return false
	}
}

// runPartitionedJoin is a Grace hash join: it partitions the left input as right is,
// and joins each pair of partitions in memory.
func (x *execution) runPartitionedJoin(node *plan.Node, right *partitionedInput, out consumer) error {
	if err := right.closeWriters(); err != nil {
		return err
	}
	left := x.newPartitionedInput(node.Inputs[0], node.Join.LeftKeys)
	defer left.rows.release()
	if err := x.run(node.Inputs[0], consumer{newSink: left.newSink, isConcurrent: true}); err != nil {
		return err
	}
	if err := left.closeWriters(); err != nil {
		return err
	}
	x.statistics.addNote(node, "Partitioned to stay within the memory budget")
	return x.runPerPartition([]*PartitionSet{right.rows, left.rows}, out, func(next sink) func(int) error {
		return func(index int) error {
			return x.joinOnce(node, next, left.supplyPartition(index), right.supplyPartition(index))
		}
	})
}
