package exec

import (
	"slices"

	"tessel/internal/expr"
	"tessel/internal/plan"
	"tessel/internal/types"
	"tessel/internal/vector"
)

// blockStepRowCount is the number of right rows by which a block grows.
const blockStepRowCount = 256

// rowMark is the result of a left row over the right rows so far. The three-valued OR of two is their maximum.
type rowMark uint8

const (
	markFalse rowMark = iota
	markNull
	markTrue
)

// blockJoin runs a join that partitioning cannot divide: one without an equality, a NOT IN, or the rows of one key.
// It reads the left rows once for each block of right rows that fits in memory.
type blockJoin struct {
	*execution
	// node is a result of newNumberedJoin.
	node *plan.Node
	left partitionedRows
	// marks has an element for each left row.
	marks []rowMark
	next  sink
}

// joinInBlocks passes to next the join node of the numbered rows of runLeft with right.
func (x *execution) joinInBlocks(node *plan.Node, right partitionedRows, next sink, runLeft producer) error {
	j := &blockJoin{execution: x, node: node, left: x.newSpilledInput(node, 0, nil), next: next}
	defer j.left.rows.Release()
	writer := j.left.newWriter()
	if err := getFirstError(runLeft(newSerialConsumer(writer.add)), writer.close()); err != nil {
		return err
	}
	memory := x.budget.newReservation("list of matched rows")
	defer memory.release()
	if err := memory.resize(int64(writer.rowCount)); err != nil {
		return err
	}
	j.marks = make([]rowMark, writer.rowCount)

	table := x.newJoinTable(j.newBlockNode())
	defer table.release()
	// Every block reads all left rows, so the blocks get the memory.
	if err := getFirstError(j.left.rows.spill(), right.rows.spill()); err != nil {
		return err
	}
	err := right.visit(func(batch *vector.Batch) (err error) {
		for start := 0; start < batch.RowCount && err == nil; start += blockStepRowCount {
			err = table.buffer.add(batch.Slice(start, min(start+blockStepRowCount, batch.RowCount)))
			// Each index may copy the keys, and needs room to grow.
			if err == nil && int64(3+2*len(node.Join.Alternatives))*(table.buffer.size+indexSizePerRow*int64(table.buffer.rows.RowCount)) > x.budget.getAvailable() {
				err = j.joinBlock(table)
			}
		}
		return err
	})
	if err != nil {
		return err
	}
	if err := j.joinBlock(table); err != nil || node.Join.Kind == plan.InnerJoin || node.Join.Kind == plan.RightJoin {
		return err
	}
	return j.left.visit(j.emitByMarks)
}

// newBlockNode returns the join with one block. It leaves out what depends on the other blocks.
func (j *blockJoin) newBlockNode() *plan.Node {
	join := *j.node.Join
	switch {
	case !join.Kind.HasRightColumns():
		join.Kind = plan.MarkJoin
	case join.Kind.CanBroadcast():
		join.Kind = plan.InnerJoin
	default:
		join.Kind = plan.RightJoin
	}
	return plan.NewJoin(j.node.Inputs[0], j.node.Inputs[1], join)
}

// joinBlock joins all left rows with the rows in table, and empties that.
func (j *blockJoin) joinBlock(table *joinTable) error {
	defer table.release()
	if err := table.build(); err != nil {
		return err
	}
	record := j.recordMatches
	if !j.node.Join.Kind.HasRightColumns() {
		record = j.recordMarks
	}
	return j.probeAll(table, newSerialConsumer(record), func(probers consumer) error { return j.left.visit(probers.newSink()) })
}

func (j *blockJoin) recordMarks(batch *vector.Batch) error {
	for row := range batch.RowCount {
		mark := &j.marks[batch.Columns[0].Get(row).Int()]
		if value := batch.Columns[len(batch.Columns)-1].Get(row); value.IsNull() {
			*mark = max(*mark, markNull)
		} else if value.Bool() {
			*mark = markTrue
		}
	}
	return nil
}

func (j *blockJoin) recordMatches(pairs *vector.Batch) error {
	for row := range pairs.RowCount {
		number := pairs.Columns[0].Get(row)
		if number.IsNull() {
			continue // A right row without a match.
		}
		if j.marks[number.Int()] == markTrue && j.node.Join.Kind == plan.SingleJoin {
			return expr.NewCardinalityError()
		}
		j.marks[number.Int()] = markTrue
	}
	return j.next(pairs)
}

// emitByMarks outputs what the final marks of a batch of left rows yield.
func (j *blockJoin) emitByMarks(left *vector.Batch) error {
	kind, output := j.node.Join.Kind, &vector.Batch{Columns: slices.Clone(left.Columns), RowCount: left.RowCount}
	for _, columnType := range j.node.Types[len(left.Columns):] {
		column := vector.New(columnType)
		if kind != plan.MarkJoin {
			column.SetConstant(types.Null, left.RowCount)
		}
		output.Columns = append(output.Columns, column)
	}
	var rows []uint32
	for row := range left.RowCount {
		mark := j.marks[left.Columns[0].Get(row).Int()]
		if kind == plan.MarkJoin {
			output.Columns[len(left.Columns)].AppendDatum([]types.Datum{types.NewBool(false), types.Null, types.NewBool(true)}[mark])
		}
		if kind == plan.MarkJoin || kind == plan.SemiJoin && mark == markTrue || kind != plan.SemiJoin && mark == markFalse {
			rows = append(rows, uint32(row))
		}
	}
	return emitSelected(output, rows, vector.NewBatch(j.node.Types), j.next)
}
