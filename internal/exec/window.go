package exec

import (
	"slices"
	"sort"

	"tessel/internal/exec/keytable"
	"tessel/internal/exec/rowsort"
	"tessel/internal/exec/window"
	"tessel/internal/plan"
	"tessel/internal/types"
	"tessel/internal/vector"
)

// windowPartitioner cuts sorted rows into partitions, and outputs each with its results.
type windowPartitioner struct {
	sorter *topN
	// partitionKeys are the leading keys of sorter.
	partitionKeys []plan.SortKey
	evaluator     *window.Evaluator
	// partition has the rows of the current partition, in the layout of sorter.
	partition *vector.Batch
	memory    reservation
	writer    rowWriter
	// resultBytes is the memory of the aggregates' results in writer.
	resultBytes int64
}

// Report implements types.Monitor for the evaluator.
func (p *windowPartitioner) Report(growth int64) error {
	p.resultBytes += growth
	if err := p.memory.budget.AddBuffer(growth); err != nil {
		return err.WithDetail("The results of a window hold %d bytes.", p.resultBytes)
	}
	return p.sorter.execution.checkCanceled()
}

func (p *windowPartitioner) releaseResults() { _ = p.Report(-p.resultBytes) } // The next check reports a cancellation.

func (x *execution) runWindow(node *plan.Node, out consumer) (err error) {
	keys := make([]plan.SortKey, len(node.Window.PartitionBy))
	for i, expression := range node.Window.PartitionBy {
		keys[i].Expr = expression
	}
	sorter := x.newSorter(node.Inputs[0], slices.Concat(keys, node.Window.OrderBy))
	defer sorter.release()
	sorter.buffer = reuseOperator(x, node, func() *rowBuffer { return sorter.buffer })
	sorter.buffer.clear()
	p := &windowPartitioner{
		sorter: sorter, partitionKeys: keys, partition: vector.NewBatch(sorter.layout.Types),
		memory: x.budget.newReservation("partition of a window"), writer: x.newRowWriter(node, out),
	}
	defer p.memory.release()
	defer p.releaseResults()
	if p.evaluator, err = window.NewEvaluator(x.ctx, node.Window, x.environment, p); err != nil {
		return err
	}
	if err := x.run(node.Inputs[0], sorter.asConsumer()); err != nil {
		return err
	}
	if err := p.addAll(node); err != nil {
		return err
	}
	if err := p.finishPartition(); err != nil {
		return err
	}
	return p.writer.flush()
}

// addAll passes the rows of the sorter to add. Unless they have spilled, it omits those
// that the RankLimit of node allows to omit before it sorts the others.
func (p *windowPartitioner) addAll(node *plan.Node) error {
	sorter, keyCount := p.sorter, len(p.partitionKeys)
	x, rows := sorter.execution, sorter.buffer.rows
	if node.Window.RankLimit == nil || len(sorter.runs) > 0 || rows.RowCount == 0 {
		return sorter.visitSorted(p.add)
	}
	limit, err := node.Window.RankLimit.Evaluate(x.environment, nil)
	if err != nil {
		return err
	}
	groups, groupCount, err := p.numberPartitions(node)
	if err != nil {
		return err
	} else if groups == nil {
		return sorter.visitSorted(p.add)
	}
	keyColumns := sorter.listKeyColumns(rows)
	order := rowsort.SelectLeadingRows(keyColumns[keyCount], sorter.keys[keyCount], groups, groupCount, int(max(limit.Int(), 1)))
	if err := rowsort.SortRows(order, keyColumns, sorter.keys, new(x.newWorkMeter())); err != nil {
		return err
	}
	return p.add(rows, order)
}

// numberPartitions returns an ID of the partition of each buffered row, and the number of IDs. It
// returns nil if the budget has no memory for that, or if most rows are the only ones of their partitions.
func (p *windowPartitioner) numberPartitions(node *plan.Node) (ids []uint32, count int, err error) {
	defer p.memory.release()
	table := reuseOperator(p.sorter.execution, node, func() *keytable.Table { return keytable.New(plan.ListTypes(node.Window.PartitionBy)) })
	table.Reset()
	rows := p.sorter.buffer.rows
	for ids = make([]uint32, 0, rows.RowCount); len(ids) < rows.RowCount; {
		batch := rows.Slice(len(ids), min(len(ids)+vector.BatchSize, rows.RowCount))
		batchIDs, err := table.Insert(p.sorter.listKeyColumns(batch)[:len(p.partitionKeys)], batch.RowCount, p.sorter.execution.environment.Monitor)
		if err != nil {
			return nil, 0, err
		}
		ids = append(ids, batchIDs...)
		if size := table.MemorySize(); 2*table.Count() > rows.RowCount || size > p.memory.budget.getAvailable()/2 || p.memory.resize(size) != nil {
			return nil, 0, nil
		}
	}
	return ids, table.Count(), nil
}

// add receives the next rows. Its last partition may continue in the next call.
func (p *windowPartitioner) add(rows *vector.Batch, order []uint32) error {
	keyColumns := p.sorter.listKeyColumns(rows)
	for isFirst := true; len(order) > 0; isFirst = false {
		if !isFirst || !p.continuesPartition(keyColumns, int(order[0])) {
			if err := p.finishPartition(); err != nil {
				return err
			}
		}
		length := findFirst(len(order), func(i int) bool {
			return rowsort.CompareRows(keyColumns, p.partitionKeys, int(order[0]), int(order[i])) != 0
		})
		p.partition.AppendRows(rows, order[:length])
		order = order[length:]
	}
	if len(p.sorter.runs) == 0 {
		return nil // The rows are still charged to the sorter.
	}
	return p.memory.resize(p.partition.MemorySize())
}

// findFirst is sort.Search in time logarithmic in the result. isPast(0) is false.
func findFirst(length int, isPast func(index int) bool) int {
	end := 1
	for end < length && !isPast(end) {
		end *= 2
	}
	return end/2 + sort.Search(min(end, length)-end/2, func(i int) bool { return isPast(end/2 + i) })
}

func (p *windowPartitioner) continuesPartition(keyColumns []*vector.Vector, row int) bool {
	for i := 0; i < len(p.partitionKeys) && p.partition.RowCount > 0; i++ {
		if types.Compare(p.partition.Columns[p.sorter.keyColumns[i]].Get(0), keyColumns[i].Get(row)) != 0 {
			return false
		}
	}
	return true
}

func (p *windowPartitioner) finishPartition() error {
	if p.partition.RowCount == 0 {
		return nil
	}
	defer p.partition.Reset()
	orderColumns := p.sorter.listKeyColumns(p.partition)[len(p.partitionKeys):]
	err := p.evaluator.LoadPartition(p.partition, orderColumns)
	for start := 0; start < p.partition.RowCount && err == nil; start += windowRowsPerStep {
		err = p.writeResults(start, min(start+windowRowsPerStep, p.partition.RowCount))
	}
	return err
}

// windowRowsPerStep bounds the rows whose results are in memory together if they are long.
const windowRowsPerStep = 256

func (p *windowPartitioner) writeResults(start, end int) error {
	output, inputCount := p.writer.batch, len(p.sorter.layout.Inputs[0].Types)
	for i, column := range output.Columns[:inputCount] {
		column.AppendRange(p.partition.Columns[i], start, end)
	}
	output.RowCount += end - start
	if err := p.evaluator.AppendResults(output.Columns[inputCount:], start, end); err != nil {
		return err
	}
	if output.RowCount < vector.BatchSize && p.resultBytes == 0 {
		return nil
	}
	defer p.releaseResults()
	return p.writer.flush()
}
