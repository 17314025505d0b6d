package exec

import (
	"slices"
	"sync"
	"sync/atomic"

	"tessel/internal/exec/rowsort"
	"tessel/internal/expr"
	"tessel/internal/plan"
	"tessel/internal/types"
	"tessel/internal/vector"
)

const (
	// sortEntrySize is the memory per row that sorting takes.
	sortEntrySize = 36
	// minSurplusRowCount is how many rows beyond its limit a top-N collects at least
	// before it discards some.
	minSurplusRowCount = 64
	firstSliceLength   = 256
)

// topN sorts rows and retains the first selected.end of them, which may be all.
//
// Whenever it has twice that many rows, it discards the surplus and publishes the
// keys of the last retained row as a threshold. The sinks, which share one topN,
// drop rows that are not before the threshold without taking the mutex.
type topN struct {
	execution *execution
	keys      []plan.SortKey
	selected  rowRange
	// layout has the input columns, and then the keys that are not among them.
	layout     *plan.Node
	keyColumns []int

	mutex sync.Mutex
	// buffer, runs and file are guarded by mutex. The rows are those of buffer and of runs.
	buffer    *rowBuffer
	runs      []*sortedRun
	file      spillFile
	threshold atomic.Pointer[[]types.Datum]
	// retainedSize estimates the bytes of the rows, including those of runs.
	retainedSize atomic.Int64
}

// newSorter returns a topN that retains all rows of input, with additional columns.
func (x *execution) newSorter(input *plan.Node, keys []plan.SortKey) *topN {
	t := &topN{execution: x, keys: keys, selected: rowRange{end: noLimit}}
	columns := input.ListColumns()
	for _, key := range keys {
		index := key.Expr.Index
		if key.Expr.Kind != expr.KindColumn {
			index, columns = len(columns), append(columns, key.Expr)
		}
		t.keyColumns = append(t.keyColumns, index)
	}
	t.layout = plan.NewProject(input, columns)
	t.buffer = x.newRowBuffer(t.layout, "sort")
	return t
}

func (x *execution) newTopN(node *plan.Node) (t *topN, err error) {
	t = x.newSorter(node.Inputs[0], node.SortKeys)
	t.selected, err = x.evaluateLimit(node.Limit)
	return t, err
}

func (x *execution) runSort(node *plan.Node, out consumer) error {
	t, err := x.newTopN(node)
	if err != nil || t.selected.start == t.selected.end {
		return err
	}
	defer t.release()
	if err := x.run(node.Inputs[0], t.asConsumer()); err != nil {
		return err
	}
	return t.emit(out.newSink())
}

func (t *topN) release() {
	t.buffer.release()
	t.file.Close()
}

func (t *topN) asConsumer() consumer {
	return consumer{newSink: t.newSink, isConcurrent: t.layout.IsSerializable()}
}

func (t *topN) newSink() sink {
	add := t.add
	if t.selected.end != noLimit {
		add = (&candidateFilter{topN: t, scratch: vector.NewBatch(t.layout.Types), sliceLength: firstSliceLength}).push
	}
	if len(t.layout.Types) == len(t.layout.Inputs[0].Types) {
		return add
	}
	return t.execution.newProjectStage(t.layout)(add)
}

// candidateFilter passes to a topN the rows of one goroutine that precede the threshold.
type candidateFilter struct {
	*topN
	candidates []uint32
	scratch    *vector.Batch
	// sliceLength is the number of rows that are filtered with one threshold. It starts
	// small, because the first rows improve the threshold most.
	sliceLength int
}

func (f *candidateFilter) push(batch *vector.Batch) (err error) {
	for start := 0; start < batch.RowCount && err == nil; {
		end := min(start+f.sliceLength, batch.RowCount)
		f.sliceLength = min(2*f.sliceLength, vector.BatchSize)
		rows, threshold := batch.Slice(start, end), f.threshold.Load()
		if start = end; threshold == nil {
			err = f.add(rows)
			continue
		}
		f.candidates = f.selectCandidates(f.candidates[:0], rows, *threshold)
		err = emitSelected(rows, f.candidates, f.scratch, f.add)
	}
	return err
}

// selectCandidates appends to rows the rows of batch that sort before threshold.
func (t *topN) selectCandidates(rows []uint32, batch *vector.Batch, threshold []types.Datum) []uint32 {
	first := batch.Columns[t.keyColumns[0]]
	if bound, isComparable := convertToWord(threshold[0], first); isComparable {
		rows = appendRowsUpTo(rows, first.Ints, bound, t.keys[0].IsDescending)
	} else {
		rows = vector.ListRows(rows, batch.RowCount)
	}
	return slices.DeleteFunc(rows, func(row uint32) bool { return t.compareToKeys(batch, int(row), threshold) >= 0 })
}

// compareToKeys orders a row with the columns of layout, and a result of getKeys.
func (t *topN) compareToKeys(batch *vector.Batch, row int, values []types.Datum) int {
	for i, key := range t.keys {
		if order := key.Compare(batch.Columns[t.keyColumns[i]].Get(row), values[i]); order != 0 {
			return order
		}
	}
	return 0
}

func (t *topN) getKeys(batch *vector.Batch, row int) []types.Datum {
	values := make([]types.Datum, len(t.keys))
	for i, column := range t.keyColumns {
		values[i] = batch.Columns[column].Get(row)
	}
	return values
}

// convertToWord returns value in the representation of column.Ints, if that slice
// alone holds the values of column.
func convertToWord(value types.Datum, column *vector.Vector) (word int64, ok bool) {
	switch {
	case value.IsNull() || !column.IsFlat() || column.Nulls != nil || column.Storage() != vector.StorageInts:
		return 0, false
	case column.Type.Class() == types.ClassNumeric:
		return value.Numeric().ToFixed(column.Scale)
	}
	return value.Int(), true
}

// appendRowsUpTo appends the indexes of the values that do not sort after bound.
func appendRowsUpTo(rows []uint32, values []int64, bound int64, isDescending bool) []uint32 {
	var inversion int64
	if isDescending {
		inversion = -1
	}
	bound ^= inversion
	for row, value := range values {
		if value^inversion <= bound {
			rows = append(rows, uint32(row))
		}
	}
	return rows
}

func (t *topN) add(batch *vector.Batch) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.selected.end == 0 {
		return nil
	}
	// The memory that sorting will take is reserved together with the rows.
	previousSize := t.buffer.size
	err := t.buffer.add(batch)
	t.retainedSize.Add(t.buffer.size - previousSize)
	err = getFirstError(err, t.buffer.grow(sortEntrySize*int64(batch.RowCount)))
	if t.buffer.shouldSpill(err) {
		return t.spillRun()
	}
	if err != nil {
		return err
	}
	if int64(t.buffer.rows.RowCount)-t.selected.end < max(t.selected.end, minSurplusRowCount) {
		return nil
	}
	return t.sortRows(t.buffer.rows, t.discardSurplus)
}

func (t *topN) discardSurplus(rows *vector.Batch, order []uint32) error {
	retained := vector.NewBatch(t.layout.Types)
	retained.AppendRows(rows, order[:t.selected.end])
	t.buffer.rows = retained
	threshold := t.getKeys(retained, retained.RowCount-1)
	t.threshold.Store(&threshold)
	t.retainedSize.Store(retained.MemorySize())
	return t.buffer.resize(t.retainedSize.Load() + sortEntrySize*int64(retained.RowCount))
}

func (t *topN) listKeyColumns(rows *vector.Batch) []*vector.Vector {
	columns := make([]*vector.Vector, len(t.keyColumns))
	for i, index := range t.keyColumns {
		columns[i] = rows.Columns[index]
	}
	return columns
}

// sortRows passes rows, which have the columns of layout, to visit with their indexes in order.
func (t *topN) sortRows(rows *vector.Batch, visit func(rows *vector.Batch, order []uint32) error) error {
	order := vector.ListRows(nil, rows.RowCount)
	if err := rowsort.SortRows(order, t.listKeyColumns(rows), t.keys, new(t.execution.newWorkMeter())); err != nil {
		return err
	}
	return visit(rows, order)
}

// visitSorted passes all rows to visit, in parts and in order. order indexes rows,
// which have the columns of layout.
func (t *topN) visitSorted(visit func(rows *vector.Batch, order []uint32) error) error {
	if len(t.runs) == 0 {
		return t.sortRows(t.buffer.rows, visit)
	}
	if err := t.spillRun(); err != nil {
		return err
	}
	return t.mergeRuns(visit)
}

// emit outputs the selected rows after the whole input.
func (t *topN) emit(next sink) error {
	output := vector.NewBatch(t.layout.Inputs[0].Types)
	var offset int64
	return t.visitSorted(func(rows *vector.Batch, order []uint32) error {
		start, end := t.selected.intersect(offset, len(order))
		offset += int64(len(order))
		return t.execution.emitRows(rows, order[start:end], output, next)
	})
}
