package exec

import (
	"sync"

	"tessel/internal/plan"
	"tessel/internal/vector"
)

// spillableJoinInput fills the buffer of a joinTable, or partitions its rows once that is too large.
type spillableJoinInput struct {
	table *joinTable

	mutex sync.Mutex
	// partitioned and writer are unset until the input spills. They are guarded by mutex.
	partitioned partitionedRows
	writer      *chunkWriter
}

func (s *spillableJoinInput) release() {
	if s.writer != nil {
		s.partitioned.rows.Release()
	}
}

func (s *spillableJoinInput) add(batch *vector.Batch) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.writer != nil {
		return s.writer.add(batch)
	}
	x, node, buffer := s.table.execution, s.table.node, s.table.buffer
	if err := buffer.add(batch); !buffer.shouldSpill(err) || x.partitionLevel > maxPartitionLevel || !node.CanPartitionJoin() {
		return err
	}
	s.partitioned = x.newSpilledInput(node, 1, node.Join.RightKeys)
	s.writer = s.partitioned.newWriter()
	rows := buffer.rows
	buffer.rows = vector.NewBatch(node.Inputs[1].Types)
	buffer.release()
	return x.emitAll(rows, s.writer.add)
}

// runPartitionedJoin is a Grace hash join: it partitions the left input as right is,
// and joins each pair of partitions.
func (x *execution) runPartitionedJoin(node *plan.Node, right *spillableJoinInput, out consumer) error {
	if err := right.writer.close(); err != nil {
		return err
	}
	left := x.newSpilledInput(node, 0, node.Join.LeftKeys)
	defer left.rows.Release()
	if err := left.addAll(func(out consumer) error { return x.run(node.Inputs[0], out) }); err != nil {
		return err
	}
	x.statistics.addNote(node, "Partitioned to stay within the memory budget")
	return x.runOnSpilledInputs(node, out, left, right.partitioned)
}

// joinInBlocks joins a partition that cannot be divided further, because its keys are equal. It runs
// the left input once for each part of the right input that fits in memory.
func (x *execution) joinInBlocks(table *joinTable, out consumer, runLeft func(consumer) error) error {
	joinBlock := func() error {
		defer table.release()
		if err := table.build(); err != nil {
			return err
		}
		return x.probeAll(table, out, runLeft)
	}
	err := x.run(table.node.Inputs[1], newSerialConsumer(func(batch *vector.Batch) error {
		if err := table.buffer.add(batch); err != nil || !table.buffer.shouldSpill(nil) {
			return err
		}
		return joinBlock()
	}))
	if err != nil {
		return err
	}
	return joinBlock()
}
