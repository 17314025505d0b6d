package dml

import (
	"bytes"
	"context"
	"slices"

	"tessel/internal/exec/spill"
	"tessel/internal/expr"
	"tessel/internal/keys"
	"tessel/internal/plan"
	"tessel/internal/rowcodec"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/planner"
	"tessel/internal/syncutil"
	"tessel/internal/txn"
	"tessel/internal/types"
	"tessel/internal/vector"
)

// Writer runs one execution of a write. The caller supplies its rows through WriteDirect,
// WriteBatch or InsertRows, and then calls Finish.
type Writer struct {
	Buffer *Buffer
	Write  *planner.Write
	// Table is the target. If that is partitioned, it becomes the aligned partition of each row.
	Table       *catalog.Relation
	Environment *expr.Environment
	Routing
	// IsNewTable is set if all rows of the table are in the write buffer.
	IsNewTable bool
	// IsRerunnable is set if a conflict at the commit is certain to run the statement again, with IsRerunnable unset.
	IsRerunnable bool
	// StagingThreshold, unless 0, is the memory of the transaction's writes from which the statement's are staged on the stores.
	StagingThreshold int64
	// SpillDirectory, unless nil, takes the deferred entries of such a statement.
	SpillDirectory *spill.Directory
	// Lines is nil unless the rows come from a file.
	Lines *Lines
	// CanRead reports whether errors may show row values to the role.
	CanRead func() bool
	// Emit receives the rows of RETURNING.
	Emit func(*vector.Batch) error
	// StatementRows is set for a part of a statement with several writes, to the view from before them all. It skips a row that another has written.
	StatementRows *txn.Transaction
	// RecordChange, unless nil, receives each written row. oldRow is nil for an insert, and newRow for a deletion.
	RecordChange func(oldRow, newRow []types.Datum) error
	// References has the keys that VerifyReferences will get. It looks for their changes in the buffer, so those are not staged.
	References []keys.Key
	// RowCount is the number of rows written so far.
	RowCount int64
	// ChangedRows holds the newest versions of the query's rows that have changed since the snapshot. The caller
	// passes the result of their recheck to WriteUnchecked.
	ChangedRows [][]types.Datum

	returned      *vector.Batch
	returnedBytes int
	// deferred holds the rows and index entries whose keys an UPDATE has changed. They are inserted after
	// every old key is deleted, so that SET id = id + 1 succeeds in any row order.
	deferred []rowcodec.Entry
	// deferredBytes counts those, removed, and the keptBytes of ChangedRows and upsertedKeys.
	deferredBytes, keptBytes int
	// removed holds the unique entries that are deleted before that, once they are locked.
	removed []removedEntry
	// lockMark precedes the locks of the rows that InsertRows is inserting.
	lockMark txn.LockMark
	// defersConflict is set if ON CONFLICT DO NOTHING is left to the commit.
	defersConflict bool
	// upsertedKeys finds a row that ON CONFLICT DO UPDATE affects twice.
	upsertedKeys upsertedKeys
	// staging is nil until the transaction's writes, which took initialBytes before the statement, have reached StagingThreshold.
	staging         *txn.Staging
	initialBytes    int64
	hasInitialBytes bool
	hasStaged       bool
	// stagingBytes is the memory that was last charged for staging.
	stagingBytes int
	// changes is nil unless the statement is one that flushes its buffered writes when they are large.
	changes *changeStaging
	// position is the line of the row that is being inserted, or 0.
	position int64
	// key and value are scratch space.
	key, value []byte
	// scratch is nil unless the writer is from OpenWriter. unusedValues is the rest of its values.
	scratch      *writerScratch
	unusedValues []types.Datum
}

// writerScratch is all the memory of a small write.
type writerScratch struct {
	writer Writer
	key    [typicalKeyBytes]byte
	value  [typicalValueBytes]byte
	values [typicalValueCount]types.Datum
}

var writerScratches syncutil.Recycler[writerScratch]

// OpenWriter returns a copy of initial, which must be unused, in memory that Recycle may have returned.
func OpenWriter(initial Writer) *Writer {
	scratch := writerScratches.Get()
	w := &scratch.writer
	*w = initial
	w.scratch, w.key, w.value, w.unusedValues = scratch, scratch.key[:0], scratch.value[:0], scratch.values[:]
	return w
}

// Recycle may follow Close if the writer is from OpenWriter, and WriteDirect and Finish have succeeded.
func (w *Writer) Recycle() {
	if scratch := w.scratch; w.RecordChange == nil && !w.hasStaged {
		clear(scratch.values[:len(scratch.values)-len(w.unusedValues)])
		*w = Writer{}
		writerScratches.Put(scratch)
	}
}

// newRow returns columnCount NULLs, which are valid until Recycle.
func (w *Writer) newRow(columnCount int) (row []types.Datum) {
	if columnCount > len(w.unusedValues) {
		return make([]types.Datum, columnCount)
	}
	row, w.unusedValues = w.unusedValues[:columnCount:columnCount], w.unusedValues[columnCount:]
	return row
}

// AppendLockedKeys appends the keys that WriteDirect will lock. isComplete is false if one of them is not known in advance.
// An expression that fails is left for WriteDirect to report.
func (w *Writer) AppendLockedKeys(rowKeys []keys.Key) (_ []keys.Key, isComplete bool) {
	appendKey := func(keyExpressions []*expr.Expr) bool {
		if slices.ContainsFunc(keyExpressions, (*expr.Expr).HasStatefulCall) || slices.ContainsFunc(keyExpressions, (*expr.Expr).IsVolatile) {
			return false
		}
		key, _ := EvaluateKey(w.getFormat(), keyExpressions, w.Environment)
		if key == nil || len(key) > txn.MaxKeyBytes {
			return false
		}
		rowKeys = append(rowKeys, key)
		return true
	}
	isComplete = true
	if point := w.Write.Point; point != nil && (point.Increments == nil || w.Buffer.Transaction.IsRepeatableRead) {
		isComplete = appendKey(point.Key)
	} else if point == nil && w.needsCheck(w.Write.Table.ID) && !w.mayDeferConflict() {
		keyExpressions := make([]*expr.Expr, len(w.Write.Table.PrimaryKey))
		for i := 0; i < len(w.Write.Rows) && isComplete; i++ {
			for j, ordinal := range w.Write.Table.PrimaryKey {
				keyExpressions[j] = w.Write.Rows[i][ordinal]
			}
			isComplete = appendKey(keyExpressions)
		}
	}
	return rowKeys, isComplete
}

// EvaluateKey returns a key of table, or nil if a key column is NULL or no partition can have the row.
func EvaluateKey(table catalog.RowFormat, keyExpressions []*expr.Expr, environment *expr.Environment) (keys.Key, error) {
	values, err := evaluateAll(environment, keyExpressions, nil)
	if err != nil || slices.ContainsFunc(values, types.Datum.IsNull) {
		return nil, err
	}
	return table.AppendKey(make([]byte, 0, typicalKeyBytes), values), nil
}

// Initial capacities that most keys and values fit in.
const (
	typicalKeyBytes   = 48
	typicalValueBytes = 208
	typicalValueCount = 32
)

func evaluateAll(environment *expr.Environment, expressions []*expr.Expr, input []types.Datum) ([]types.Datum, error) {
	return evaluateInto(make([]types.Datum, len(expressions)), environment, expressions, input)
}

func evaluateInto(values []types.Datum, environment *expr.Environment, expressions []*expr.Expr, input []types.Datum) (_ []types.Datum, err error) {
	for i, expression := range expressions {
		if values[i], err = expression.Evaluate(environment, input); err != nil {
			return nil, err
		}
	}
	return values, nil
}

// passesFilter evaluates filter, which may be nil.
func (w *Writer) passesFilter(filter *expr.Expr, input []types.Datum) (bool, error) {
	if filter == nil {
		return true, nil
	}
	value, err := filter.Evaluate(w.Environment, input)
	return err == nil && value.Bool(), err
}

// WriteDirect runs a write that has no query: INSERT ... VALUES, or an UPDATE or DELETE by primary key.
func (w *Writer) WriteDirect(ctx context.Context) (err error) {
	if w.Write.Point != nil {
		return w.writePoint(ctx, w.Write.Point)
	}
	if len(w.Write.Rows) == 1 || !slices.ContainsFunc(w.Write.ListFinalExpressions(), (*expr.Expr).HasStatefulCall) {
		return w.insertValues(ctx, w.Write.Rows)
	}
	for i := 0; i < len(w.Write.Rows) && err == nil; i++ {
		err = w.insertValues(ctx, w.Write.Rows[i:i+1])
	}
	return err
}

func (w *Writer) insertValues(ctx context.Context, values [][]*expr.Expr) (err error) {
	rows := make([][]types.Datum, len(values))
	for i, expressions := range values {
		if rows[i], err = w.evaluateRow(expressions); err != nil {
			return err
		}
	}
	_, err = w.InsertRows(ctx, rows)
	return err
}

// evaluateRow evaluates one of Write.Rows.
func (w *Writer) evaluateRow(expressions []*expr.Expr) (row []types.Datum, err error) {
	if row = w.newRow(len(expressions)); w.Write.EvaluationOrder == nil {
		return evaluateInto(row, w.Environment, expressions, nil)
	}
	for _, ordinal := range w.Write.EvaluationOrder {
		if row[ordinal], err = expressions[ordinal].Evaluate(w.Environment, nil); err != nil {
			return nil, err
		}
	}
	return row, nil
}

// assignColumns returns the table row at the start of input, with the values of expressions at ordinals.
func (w *Writer) assignColumns(input []types.Datum, ordinals []int, expressions []*expr.Expr) (row []types.Datum, err error) {
	row = slices.Clone(input[:len(w.Write.Table.Columns)])
	for i, ordinal := range ordinals {
		if row[ordinal], err = expressions[i].Evaluate(w.Environment, input); err != nil {
			return nil, err
		}
	}
	return row, nil
}

// WriteBatch writes rows of the statement's query, except those that it adds to ChangedRows.
func (w *Writer) WriteBatch(ctx context.Context, batch *vector.Batch) error {
	if w.Write.Kind != planner.Insert {
		w.prepareFlushes()
		if err := w.modifyBatch(ctx, batch); err != nil {
			return err
		}
		return w.flushIfLarge(ctx)
	}
	rows := NewRows(batch.RowCount, len(batch.Columns))
	for i := range rows {
		rows[i] = batch.GetRow(i, rows[i])
	}
	_, err := w.InsertRows(ctx, rows)
	return err
}

// NewRows returns rows of NULLs that share one allocation.
func NewRows(rowCount, columnCount int) [][]types.Datum {
	return slices.Collect(slices.Chunk(make([]types.Datum, rowCount*columnCount), columnCount))
}

// encodeRow sets w.key and w.value.
func (w *Writer) encodeRow(row []types.Datum) {
	if w.key == nil {
		scratch := make([]byte, typicalKeyBytes+typicalValueBytes)
		w.key, w.value = scratch[:0:typicalKeyBytes], scratch[typicalKeyBytes:]
	}
	w.key, w.value = w.Table.Codec().AppendKey(w.key[:0], row), w.Table.Codec().AppendValue(w.value[:0], row)
}

func (w *Writer) deleteRow(row []types.Datum) error {
	w.key = w.Table.Codec().AppendKey(w.key[:0], row)
	if err := w.Buffer.beginWrite(w.key).Delete(w.key); err != nil {
		return err
	}
	if err := w.deleteEntries(row); err != nil {
		return err
	}
	return w.countRow(row, nil)
}

func (w *Writer) updateRow(oldRow, newRow []types.Datum) (err error) {
	if err := w.Table.GenerateColumns(w.Environment, newRow); err != nil {
		return w.hideRowValues(err)
	}
	if w.changesPartition(oldRow, newRow) {
		return w.moveToPartition(oldRow, newRow)
	}
	if err := w.checkRow(newRow); err != nil {
		return err
	}
	w.encodeRow(newRow)
	isMoved := slices.ContainsFunc(w.Write.Table.PrimaryKey, func(ordinal int) bool {
		return types.CompareWithoutPadding(w.Write.Table.Columns[ordinal].Type, oldRow[ordinal], newRow[ordinal]) != 0
	})
	if isMoved {
		err = w.moveRow(w.Table.Codec().AppendKey(nil, oldRow))
	} else {
		err = w.Buffer.beginWrite(w.key).Put(w.key, w.value)
	}
	if err != nil {
		return err
	}
	if err := w.updateEntries(oldRow, newRow); err != nil {
		return err
	}
	return w.countRow(oldRow, newRow)
}

// moveRow deletes oldKey, and keeps w.key and w.value for Finish.
func (w *Writer) moveRow(oldKey keys.Key) error {
	if err := w.deferInsert(rowcodec.Entry{Key: bytes.Clone(w.key), Value: bytes.Clone(w.value), IsUnique: true}); err != nil {
		return err
	}
	return w.Buffer.beginWrite(oldKey).MoveAway(oldKey)
}

// countRow counts a written row and adds it to the result of RETURNING.
func (w *Writer) countRow(oldRow, newRow []types.Datum) error {
	if w.RowCount++; w.RecordChange != nil {
		if err := w.RecordChange(oldRow, newRow); err != nil {
			return err
		}
	}
	row := newRow
	if row == nil {
		row = oldRow
	}
	var err error
	if w.staging == nil {
		err = w.Buffer.chargeMemory(w.deferredBytes)
	} else if w.RowCount%stagedRowsPerCharge == 0 {
		err = w.chargeStaging()
	}
	if err != nil || w.Write.Returning == nil {
		return err
	}
	values, err := evaluateAll(w.Environment, w.Write.Returning, row)
	if err != nil {
		return err
	}
	if w.returned == nil {
		w.returned = vector.NewBatch(plan.ListTypes(w.Write.Returning))
	}
	for _, value := range values {
		w.returnedBytes += value.MemorySize()
	}
	if w.returned.AppendRow(values); w.returned.RowCount < vector.BatchSize && w.returnedBytes < vector.MaxBatchBytes {
		return nil
	}
	w.returnedBytes = 0
	defer w.returned.Reset()
	return w.Emit(w.returned)
}

// Finish completes the statement.
func (w *Writer) Finish(ctx context.Context) error {
	defer w.Buffer.releaseReads()
	if err := w.FinishStaging(); err != nil {
		return err
	}
	if err := w.insertDeferred(ctx); err != nil {
		return err
	}
	if err := w.insertSpilled(ctx); err != nil {
		return err
	}
	if err := w.checkSpilledUpserts(); err != nil {
		return err
	}
	if w.returned == nil || w.returned.RowCount == 0 {
		return nil
	}
	return w.Emit(w.returned)
}
