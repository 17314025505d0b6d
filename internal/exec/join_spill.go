package exec

import (
	"slices"
	"sync"

	"tessel/internal/expr"
	"tessel/internal/plan"
	"tessel/internal/sqlerror"
	"tessel/internal/types"
	"tessel/internal/vector"
)

// producer passes the rows of one input of a join to out.
type producer func(out consumer) error

// spillableJoinInput fills the buffer of a joinTable, or moves its rows to disk once that is too large.
type spillableJoinInput struct {
	table *joinTable

	mutex sync.Mutex
	// spilled and writer are unset until the input spills. They are guarded by mutex.
	// spilled has no keys if partitioning cannot divide the join.
	spilled partitionedRows
	writer  *chunkWriter
}

// loadOrSpill builds table from the rows of runRight. If they do not fit in memory, it instead
// runs the whole join with the rows of runLeft into out, and sets isSpilled.
func (x *execution) loadOrSpill(table *joinTable, out consumer, runLeft, runRight producer) (isSpilled bool, err error) {
	right := &spillableJoinInput{table: table}
	defer right.release()
	if err := runRight(newConcurrentConsumer(right.add)); err != nil {
		return false, err
	}
	if right.writer == nil {
		if err := table.build(); err == nil || sqlerror.GetCode(err) != sqlerror.OutOfMemory || !table.buffer.shouldSpill(err) {
			return false, err
		}
		if err := right.spill(); err != nil {
			return true, err
		}
	}
	if err := right.writer.close(); err != nil {
		return true, err
	}
	return true, x.runSpilledJoin(table.node, right.spilled, out, runLeft)
}

func (s *spillableJoinInput) release() {
	if s.writer != nil {
		s.spilled.rows.Release()
	}
}

func (s *spillableJoinInput) add(batch *vector.Batch) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.writer != nil {
		return s.writer.add(batch)
	}
	if err := s.table.buffer.add(batch); !s.table.buffer.shouldSpill(err) {
		return err
	}
	return s.spill()
}

func (s *spillableJoinInput) spill() error {
	x, node, buffer := s.table.execution, s.table.node, s.table.buffer
	var keys []*expr.Expr
	if x.partitionLevel <= maxPartitionLevel && node.HasPartitionKeys() {
		keys = node.Join.RightKeys
	}
	s.spilled = x.newSpilledInput(node, 1, keys)
	s.writer = s.spilled.newWriter()
	rows := buffer.rows
	buffer.rows = vector.NewBatch(node.Inputs[1].Types)
	buffer.release()
	return x.emitAll(rows, s.writer.add)
}

// runSpilledJoin joins by partitions if right has keys, and otherwise by blocks. Neither keeps the order
// of the left input, so its rows get numbers by which the output is sorted.
func (x *execution) runSpilledJoin(node *plan.Node, right partitionedRows, out consumer, runLeft producer) error {
	isPartitioned := len(right.partitioning.Keys) > 0
	if isPartitioned {
		x.statistics.addNote(node, "Partitioned to stay within the memory budget")
	} else {
		x.statistics.addNote(node, "Joined in blocks to stay within the memory budget")
	}
	if isPartitioned && node.Kind == plan.KindJoin && node.CanPartitionJoin() {
		return x.joinByPartitions(node, right, out, runLeft)
	}
	numbered := newNumberedJoin(node)
	join := func(out consumer) error {
		if isPartitioned {
			return x.joinByPartitions(numbered, right, out, numberRows(runLeft))
		}
		return x.joinInBlocks(numbered, right, out.newSink(), numberRows(runLeft))
	}
	next := out.newSink()
	dropNumber := func(batch *vector.Batch) error {
		return next(&vector.Batch{Columns: batch.Columns[1:], RowCount: batch.RowCount})
	}
	if node.Inputs[0].IsUnordered() {
		return join(newSerialConsumer(dropNumber))
	}
	sorter := x.newSorter(numbered, []plan.SortKey{{Expr: expr.NewColumn(0, types.Int8)}})
	defer sorter.release()
	if err := join(sorter.asConsumer()); err != nil {
		return err
	}
	return sorter.emit(dropNumber)
}

// newNumberedJoin returns the hash join that equals node, except for a first left column with the number of the row.
func newNumberedJoin(node *plan.Node) *plan.Node {
	shift := func(e *expr.Expr) *expr.Expr { return e.MapColumns(func(index int) int { return index + 1 }) }
	join := *node.Join
	shiftAll := func(keys []*expr.Expr) (shifted []*expr.Expr) {
		for _, key := range keys {
			shifted = append(shifted, shift(key))
		}
		return shifted
	}
	join.LeftKeys, join.Alternatives, join.UnusedColumns, join.LookupKeyCount, join.IsBatched = shiftAll(join.LeftKeys), nil, nil, 0, false
	for _, alternative := range node.Join.Alternatives {
		join.Alternatives = append(join.Alternatives, plan.KeyPairs{LeftKeys: shiftAll(alternative.LeftKeys), RightKeys: alternative.RightKeys})
	}
	for _, index := range node.Join.UnusedColumns {
		join.UnusedColumns = append(join.UnusedColumns, index+1)
	}
	join.Condition, join.MarkCondition = shift(join.Condition), shift(join.MarkCondition)
	left := &plan.Node{Kind: plan.KindExchange, Types: slices.Concat([]types.Type{types.Int8}, node.Inputs[0].Types)}
	return plan.NewJoin(left, node.Inputs[1], join)
}

// numberRows returns the rows of produce, each after its index.
func numberRows(produce producer) producer {
	return func(out consumer) error {
		next, numbers, rowCount := out.newSink(), vector.New(types.Int8), 0
		return produce(newSerialConsumer(func(batch *vector.Batch) error {
			numbers.Resize(batch.RowCount)
			for row := range batch.RowCount {
				numbers.Ints[row] = int64(rowCount + row)
			}
			rowCount += batch.RowCount
			return next(&vector.Batch{Columns: slices.Concat([]*vector.Vector{numbers}, batch.Columns), RowCount: batch.RowCount})
		}))
	}
}

// joinByPartitions is a Grace hash join: it partitions the left input as right is, and joins each pair of partitions.
func (x *execution) joinByPartitions(node *plan.Node, right partitionedRows, out consumer, runLeft producer) error {
	left := x.newSpilledInput(node, 0, node.Join.LeftKeys)
	defer left.rows.Release()
	if err := left.addAll(runLeft); err != nil {
		return err
	}
	return x.runOnSpilledInputs(node, out, left, right)
}
