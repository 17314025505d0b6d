package exec

import (
	"slices"
	"unsafe"

	"tessel/internal/exec/keytable"
	"tessel/internal/exec/rowsort"
	"tessel/internal/expr"
	"tessel/internal/kernel"
	"tessel/internal/plan"
	"tessel/internal/types"
	"tessel/internal/vector"
)

const (
	// A string column of the right input is dictionary-encoded if it has at least
	// minEncodedRowCount rows, and each of its leading parts minRowsPerEntry per value.
	minEncodedRowCount = 64
	minRowsPerEntry    = 2
)

// joinTable indexes the right input of a join. It is immutable once built, except
// for isMatched, and must be released.
type joinTable struct {
	execution *execution
	node      *plan.Node
	buffer    *rowBuffer
	// rowCount is the number of right rows. Each of columns has one more row, of
	// NULLs, if the join returns left rows without a match.
	rowCount int
	columns  vector.Batch

	keys *keytable.Table
	// isBroadcast is set if the table serves a whole fragment, so that a slower build pays.
	isBroadcast bool
	hasNullKey  bool
	// hasLongValue is that of columns.
	hasLongValue bool
	// offsets is nil if the keys are unique; an ID is then also a row. Otherwise the
	// rows of an ID are rowsByKey[offsets[id]:offsets[id+1]].
	offsets, rowsByKey []uint32
	// alternatives is nil, or has an element for each of Join.Alternatives. offsets is then not nil.
	alternatives []alternativeIndex
	// isMatched is nil unless the join returns right rows without a match.
	isMatched []bool

	// The remaining fields are reused by the next build.
	rightKeys         expr.Evaluators
	ids, offsetBuffer []uint32
}

func (x *execution) newJoinTable(node *plan.Node) *joinTable {
	buffer := x.newRowBuffer(node.Inputs[1], "hash table of a join")
	buffer.keepsDictionaries = !retainsUnmatchedLeft(node.Join.Kind)
	return &joinTable{
		execution: x, node: node, buffer: buffer,
		keys: keytable.New(plan.ListTypes(node.Join.RightKeys)), rightKeys: expr.CompileAll(node.Join.RightKeys, x.environment),
	}
}

func (x *execution) newBroadcastTable(node *plan.Node) *joinTable {
	table := x.newJoinTable(node)
	table.isBroadcast = true
	return table
}

// release empties the table, which may then be loaded again.
func (t *joinTable) release() {
	t.buffer.clear()
	t.alternatives = nil
}

// load builds the table from the rows that runRight passes to its consumer.
func (t *joinTable) load(runRight producer) error {
	if err := runRight(newConcurrentConsumer(t.buffer.add)); err != nil {
		return err
	}
	return t.build()
}

func retainsUnmatchedLeft(kind plan.JoinKind) bool {
	return kind == plan.LeftJoin || kind == plan.FullJoin || kind == plan.SingleJoin
}

// build indexes the rows in buffer.
func (t *joinTable) build() error {
	join, rows := t.node.Join, t.buffer.rows
	if t.keys.Count() > 0 {
		t.keys.Reset()
	}
	t.rowCount, t.hasNullKey, t.offsets, t.ids = rows.RowCount, false, nil, slices.Grow(t.ids[:0], rows.RowCount)
	if err := t.insertKeys(); err != nil {
		return err
	}
	readsRows := join.Kind.HasRightColumns() || join.Condition != nil || join.MarkCondition != nil
	if t.keys.BuildFilter(); !readsRows {
		return nil
	}
	if t.keys.Count() < t.rowCount {
		t.offsetBuffer = vector.ResizeSlice(t.offsetBuffer, t.keys.Count()+1)
		clear(t.offsetBuffer)
		t.offsets, t.rowsByKey = t.offsetBuffer, rowsort.SortByBucket(t.rowsByKey, t.offsetBuffer, t.ids)
		if err := t.indexAlternatives(); err != nil {
			return err
		}
	}
	if !join.Kind.CanBroadcast() {
		t.isMatched = make([]bool, t.rowCount+1)
	}
	if retainsUnmatchedLeft(join.Kind) {
		rows.AppendRow(make([]types.Datum, len(rows.Columns)))
	}
	t.columns = vector.Batch{Columns: slices.Clone(rows.Columns), RowCount: rows.RowCount}
	for i, column := range t.columns.Columns {
		t.columns.Columns[i] = encodeIfRepetitive(column)
	}
	t.hasLongValue = t.columns.HasLongValue()
	return nil
}

// insertKeys sets ids and hasNullKey.
func (t *joinTable) insertKeys() error {
	keys, rows, rowsSize := t.node.Join.RightKeys, t.buffer.rows, t.buffer.size
	if len(keys) == 1 && keys[0].Kind == expr.KindColumn {
		var isInserted bool
		if t.ids, isInserted = t.keys.InsertSparse(t.ids, rows.Columns[keys[0].Index], t.isBroadcast); isInserted {
			return t.buffer.resize(rowsSize + t.keys.MemorySize())
		}
	}
	t.keys.Reserve(rows.RowCount)
	for i, key := range keys {
		if key.Kind == expr.KindColumn && rows.RowCount > vector.BatchSize {
			t.keys.ReserveRange(i, rows.Columns[key.Index].Values())
		}
	}
	return t.execution.emitAll(rows, func(batch *vector.Batch) error {
		keys, err := t.rightKeys.Evaluate(batch)
		if err != nil {
			return err
		}
		ids, err := t.keys.Insert(keys, batch.RowCount, t.execution.environment.Monitor)
		if err != nil {
			return err
		}
		t.ids = append(t.ids, ids...)
		for _, key := range keys {
			t.hasNullKey = t.hasNullKey || key.Values().Nulls != nil && len(key.SelectNotNull(nil)) < key.Length
		}
		return t.buffer.resize(rowsSize + t.keys.MemorySize())
	})
}

// encodeIfRepetitive returns column with a dictionary if it has few distinct strings.
// The output of the join then carries codes, which are cheap to copy and to group.
func encodeIfRepetitive(column *vector.Vector) *vector.Vector {
	if column.Type.Class() != types.ClassString || column.Dictionary != nil || column.Length < minEncodedRowCount {
		return column
	}
	distinct, codes := keytable.New([]types.Type{column.Type}), make([]uint32, column.Length)
	var representatives vector.Vector
	var rows []uint32
	for start := 0; start < column.Length; start += vector.BatchSize {
		part := column.Slice(start, min(start+vector.BatchSize, column.Length))
		partCodes := codes[start:][:part.Length]
		rows = findSharedStrings(rows[:0], partCodes, &part)
		representatives.Gather(&part, rows)
		ids, _ := distinct.Insert([]*vector.Vector{&representatives}, len(rows), nil) // Only a monitor fails.
		kernel.GatherCodes(partCodes, ids, partCodes, 0)
		if distinct.Count()*minRowsPerEntry > start+part.Length {
			return column
		}
	}
	dictionary := vector.New(column.Type)
	distinct.ReadKeys([]*vector.Vector{dictionary}, 0, distinct.Count())
	return &vector.Vector{Type: column.Type, Length: column.Length, Codes: codes, Dictionary: dictionary}
}

// findSharedStrings appends representative rows of the flat column to rows, and sets indexes[row] to the element
// of rows that has the same value. Strings that were copied from one dictionary entry share their address,
// by which they are found without reading them.
func findSharedStrings(rows, indexes []uint32, column *vector.Vector) []uint32 {
	const slotBitCount = 10
	var slots [1 << slotBitCount]struct {
		text      string
		reference uint32
	}
	for row, text := range column.Strings {
		address := unsafe.StringData(text)
		slot := &slots[uint64(uintptr(unsafe.Pointer(address)))*0x9E3779B97F4A7C15>>(64-slotBitCount)]
		if column.Nulls != nil && column.Nulls[row] {
			indexes[row], rows = uint32(len(rows)), append(rows, uint32(row))
			continue
		}
		if slot.reference == 0 || unsafe.StringData(slot.text) != address || len(slot.text) != len(text) {
			rows = append(rows, uint32(row))
			slot.text, slot.reference = text, uint32(len(rows))
		}
		indexes[row] = slot.reference - 1
	}
	return rows
}

// emitUnmatched outputs the right rows without a match, after the whole left input.
func (t *joinTable) emitUnmatched(next sink) error {
	var rows []uint32
	for row, isMatched := range t.isMatched[:t.rowCount] {
		if !isMatched {
			rows = append(rows, uint32(row))
		}
	}
	left, right := vector.NewBatch(t.node.Inputs[0].Types), vector.NewBatch(t.node.Inputs[1].Types)
	output := vector.Batch{Columns: slices.Concat(left.Columns, right.Columns)}
	return t.execution.emitRows(&t.columns, rows, right, func(*vector.Batch) error {
		for _, column := range left.Columns {
			column.SetConstant(types.Null, right.RowCount)
		}
		output.RowCount = right.RowCount
		return next(&output)
	})
}
