package exec

import (
	"slices"

	"tessel/internal/exec/rowsort"
	"tessel/internal/exec/window"
	"tessel/internal/plan"
	"tessel/internal/vector"
)

// runWindow sorts the whole input, and then computes one partition at a time.
func (x *execution) runWindow(node *plan.Node, out consumer) error {
	input, partitionKeyCount := node.Inputs[0], len(node.Window.PartitionBy)
	keys := make([]plan.SortKey, partitionKeyCount)
	for i, expression := range node.Window.PartitionBy {
		keys[i].Expr = expression
	}
	sorter := x.newSorter(input, append(keys, node.Window.OrderBy...))
	defer sorter.buffer.release()
	if err := x.run(input, sorter.asConsumer()); err != nil {
		return err
	}
	order, err := sorter.sortRows()
	if err != nil {
		return err
	}
	evaluator, err := window.NewEvaluator(x.ctx, node.Window, x.environment)
	if err != nil {
		return err
	}
	rows, keyColumns := sorter.buffer.rows, sorter.listKeyColumns(sorter.buffer.rows)
	writer, partition := x.newRowWriter(node, out), vector.NewBatch(sorter.layout.Types)
	for len(order) > 0 {
		length := slices.IndexFunc(order, func(row uint32) bool {
			return rowsort.CompareRows(keyColumns, keys, int(order[0]), int(row)) != 0
		})
		if length < 0 {
			length = len(order)
		}
		partition.Gather(rows, order[:length])
		order = order[length:]
		for i, column := range writer.batch.Columns[:len(input.Types)] {
			column.Append(partition.Columns[i])
		}
		writer.batch.RowCount += length
		orderColumns := sorter.listKeyColumns(partition)[partitionKeyCount:]
		if err := evaluator.AppendResults(writer.batch.Columns[len(input.Types):], partition, orderColumns); err != nil {
			return err
		}
		if writer.batch.RowCount >= vector.BatchSize {
			if err := writer.flush(); err != nil {
				return err
			}
		}
	}
	return writer.flush()
}
