package dml

import (
	"bytes"
	"context"
	"slices"

	"tessel/internal/expr"
	"tessel/internal/keys"
	"tessel/internal/plan"
	"tessel/internal/rowcodec"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/planner"
	"tessel/internal/txn"
	"tessel/internal/types"
	"tessel/internal/vector"
)

// Writer runs one execution of a write. The caller supplies its rows through WriteDirect,
// WriteBatch or InsertRows, and then calls Finish.
type Writer struct {
	Buffer      *Buffer
	Write       *planner.Write
	Table       *catalog.Relation
	Environment *expr.Environment
	// IsNewTable is set if only this transaction can have written the table.
	IsNewTable bool
	// CanRead reports whether errors may show row values to the role.
	CanRead func() bool
	// Emit receives the rows of RETURNING.
	Emit func(*vector.Batch) error
	// RowCount is the number of rows written so far.
	RowCount int64

	returned      *vector.Batch
	returnedBytes int
	// deferred holds the rows and index entries whose keys an UPDATE has changed. They are inserted after
	// every old key is deleted, so that SET id = id + 1 succeeds in any row order.
	deferred      []rowcodec.Entry
	deferredBytes int
	// upsertedKeys holds the keys that ON CONFLICT DO UPDATE has written.
	upsertedKeys map[string]bool
	// key and value are scratch space.
	key, value []byte
}

// AppendReadKeys appends the keys that WriteDirect will read, as far as they are known in advance.
// An expression that fails is left for WriteDirect to report.
func (w *Writer) AppendReadKeys(rowKeys []keys.Key) []keys.Key {
	hasLongKey := false // Its write will fail, and all rows may repeat it.
	appendKey := func(keyExpressions []*expr.Expr) {
		if hasLongKey || slices.ContainsFunc(keyExpressions, (*expr.Expr).IsVolatile) {
			return
		}
		if key, _ := w.evaluateKey(keyExpressions); key != nil {
			rowKeys, hasLongKey = append(rowKeys, key), len(key) > txn.MaxKeyBytes
		}
	}
	if w.Write.Point != nil {
		appendKey(w.Write.Point.Key)
	} else if w.needsCheck(w.Write.Table.ID) {
		keyExpressions := make([]*expr.Expr, len(w.Write.Table.PrimaryKey))
		for _, row := range w.Write.Rows {
			for i, ordinal := range w.Write.Table.PrimaryKey {
				keyExpressions[i] = row[ordinal]
			}
			appendKey(keyExpressions)
		}
	}
	return rowKeys
}

// evaluateKey returns nil if a key column is NULL.
func (w *Writer) evaluateKey(keyExpressions []*expr.Expr) (keys.Key, error) {
	values, err := w.evaluateAll(keyExpressions, nil)
	if err != nil || slices.ContainsFunc(values, types.Datum.IsNull) {
		return nil, err
	}
	return w.Table.Codec().AppendKeyPrefix(make([]byte, 0, typicalKeyBytes), values), nil
}

// Initial capacities that most keys and values fit in.
const (
	typicalKeyBytes   = 48
	typicalValueBytes = 208
)

func (w *Writer) evaluateAll(expressions []*expr.Expr, input []types.Datum) (values []types.Datum, err error) {
	values = make([]types.Datum, len(expressions))
	for i, expression := range expressions {
		if values[i], err = expression.Evaluate(w.Environment, input); err != nil {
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
	if w.Write.EvaluationOrder == nil {
		return w.evaluateAll(expressions, nil)
	}
	row = make([]types.Datum, len(expressions))
	for _, ordinal := range w.Write.EvaluationOrder {
		if row[ordinal], err = expressions[ordinal].Evaluate(w.Environment, nil); err != nil {
			return nil, err
		}
	}
	return row, nil
}

func (w *Writer) writePoint(ctx context.Context, point *planner.PointWrite) error {
	key, err := w.evaluateKey(point.Key)
	if key == nil {
		return err
	}
	if deltas := w.encodeDeltas(); deltas != nil {
		return w.incrementRow(ctx, key, deltas)
	}
	value, err := w.Buffer.get(ctx, key)
	if value == nil {
		return err
	}
	oldRow, err := w.Table.Codec().DecodeRow(key, value)
	if err != nil {
		return err
	}
	if passes, err := w.passesFilter(point.Filter, oldRow); !passes {
		return err
	}
	if w.Write.Kind == planner.Delete {
		return w.deleteRow(ctx, oldRow)
	}
	newRow, err := w.assignColumns(oldRow, w.Write.AssignedColumns, point.Values)
	if err != nil {
		return err
	}
	return w.updateRow(ctx, oldRow, newRow)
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

// WriteBatch writes rows of the statement's query.
func (w *Writer) WriteBatch(ctx context.Context, batch *vector.Batch) (err error) {
	if w.Write.Kind == planner.Insert {
		rows := NewRows(batch.RowCount, len(batch.Columns))
		for i := range rows {
			rows[i] = batch.GetRow(i, rows[i])
		}
		_, err = w.InsertRows(ctx, rows)
		return err
	}
	defer w.Buffer.releaseReads()
	columnCount := len(w.Write.Table.Columns)
	var row []types.Datum
	for i := 0; err == nil && i < batch.RowCount; i++ {
		if row = batch.GetRow(i, row); w.Write.Kind == planner.Delete {
			err = w.deleteRow(ctx, row)
		} else {
			err = w.updateRow(ctx, row[:columnCount], row[columnCount:])
		}
	}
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

func (w *Writer) deleteRow(ctx context.Context, row []types.Datum) error {
	w.key = w.Table.Codec().AppendKey(w.key[:0], row)
	if err := w.Buffer.beginWrite(w.key).Delete(w.key); err != nil {
		return err
	}
	for _, index := range w.Table.IndexCodecs() {
		if err := w.deleteEntry(ctx, index, index.EncodeEntry(row), row); err != nil {
			return err
		}
	}
	return w.countRow(row)
}

func (w *Writer) updateRow(ctx context.Context, oldRow, newRow []types.Datum) (err error) {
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
	if err := w.updateEntries(ctx, oldRow, newRow); err != nil {
		return err
	}
	return w.countRow(newRow)
}

// moveRow deletes oldKey, and keeps w.key and w.value for Finish.
func (w *Writer) moveRow(oldKey keys.Key) error {
	if err := w.deferInsert(rowcodec.Entry{Key: bytes.Clone(w.key), Value: bytes.Clone(w.value), IsUnique: true}); err != nil {
		return err
	}
	return w.Buffer.beginWrite(oldKey).Delete(oldKey)
}

// countRow counts a written row and adds it to the result of RETURNING.
func (w *Writer) countRow(row []types.Datum) error {
	w.RowCount++
	if err := w.Buffer.chargeMemory(w.deferredBytes); err != nil || w.Write.Returning == nil {
		return err
	}
	values, err := w.evaluateAll(w.Write.Returning, row)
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
	if err := w.insertDeferred(ctx); err != nil {
		return err
	}
	if w.returned == nil || w.returned.RowCount == 0 {
		return nil
	}
	return w.Emit(w.returned)
}

// GetLockedKey returns the key that lock names in a row of batch, or nil on the unmatched side of an outer join.
func GetLockedKey(codec *rowcodec.Codec, lock planner.Lock, batch *vector.Batch, row int) keys.Key {
	keyValues := make([]types.Datum, len(lock.KeyColumns))
	for i, column := range lock.KeyColumns {
		keyValues[i] = batch.Columns[column].Get(row)
	}
	if keyValues[0].IsNull() {
		return nil
	}
	return codec.AppendKeyPrefix(nil, keyValues)
}

// LockRows makes the rows that lock names in batch conflict like written ones.
func LockRows(ctx context.Context, buffer *Buffer, codec *rowcodec.Codec, lock planner.Lock, batch *vector.Batch) error {
	var rowKeys []keys.Key
	for row := range batch.RowCount {
		if key := GetLockedKey(codec, lock, batch, row); key != nil {
			rowKeys = append(rowKeys, key)
		}
	}
	if err := buffer.Transaction.Lock(ctx, rowKeys); err != nil {
		return err
	}
	buffer.releaseReads()
	return buffer.chargeMemory(0)
}
