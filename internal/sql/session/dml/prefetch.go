package dml

import (
	"bytes"
	"context"
	"slices"

	"tessel/internal/admission"
	"tessel/internal/expr"
	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/schema"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/planner"
	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

const (
	// maxLockRoundCount is the longest chain of keys that each follow from the row of the previous one: an entry, its row, and the entries of that.
	maxLockRoundCount = 3
	// upsertChunkLength is the number of proposed rows of one statement whose conflicts are prefetched together.
	upsertChunkLength = 256
	// MaxPrefetchedBytes bounds the rows of one prefetch.
	MaxPrefetchedBytes = 8 << 20
)

// Prediction is the write of one row, whose locks can be prefetched.
type Prediction struct {
	writer *Writer
	// row is nil for a write by primary key. Otherwise it has the form of a row of planner.Statement.Query.
	row []types.Datum
}

// predictedUser lets a prediction route rows without becoming a writer of their partitions.
type predictedUser struct{}

func (predictedUser) UsePartition(*catalog.Relation) error { return nil }

func (predictedUser) NextRowID() (int64, error) { return 0, nil }

func (predictedUser) BindChecks(_, _ *catalog.Relation, _ *schema.Table) ([]planner.Check, error) {
	return nil, nil
}

// AppendPredictions appends the writes of a statement that has not begun. queryRows has the rows of its query, if it has one.
func (w *Writer) AppendPredictions(predictions []Prediction, queryRows [][]types.Datum) []Prediction {
	predictor := &Writer{Buffer: w.Buffer, Write: w.Write, Table: w.Table, Environment: w.Environment, IsNewTable: w.IsNewTable}
	predictor.CanRead = func() bool { return false }
	if predictor.Partitioned = w.Partitioned; w.isRouted() {
		predictor.User = predictedUser{}
	}
	if w.Write.Point != nil {
		return append(predictions, Prediction{writer: predictor})
	}
	if predictor.defersConflict = w.mayDeferConflict(); w.Write.Kind == planner.Insert && !predictor.checksAnyKey() {
		return predictions
	}
	for i := 0; queryRows == nil && i < len(w.Write.Rows); i++ {
		predictions = append(predictions, Prediction{predictor, predictor.predictValues(w.Write.Rows[i], nil)})
	}
	for _, row := range queryRows {
		predictions = append(predictions, Prediction{predictor, row})
	}
	return predictions
}

// predictValues evaluates expressions over input. The result is NULL where one fails, or must run only once.
func (w *Writer) predictValues(expressions []*expr.Expr, input []types.Datum) []types.Datum {
	values := make([]types.Datum, len(expressions))
	for i, expression := range expressions {
		if expression.IsSerializable() && !expression.IsVolatile() {
			if value, err := expression.Evaluate(w.Environment, input); err == nil {
				values[i] = value
			}
		}
	}
	return values
}

// PrefetchLocks takes the free locks that predictions will need, with one request per store and round. It takes ownership of predictions.
// After a lack of memory, which is no error, it has prefetched nothing and isComplete is false.
func (b *Buffer) PrefetchLocks(ctx context.Context, predictions []Prediction) (isComplete bool, err error) {
	isComplete = true
	for round := 0; round < maxLockRoundCount && len(predictions) > 0 && isComplete; round++ {
		var needed neededLocks
		predictions = slices.DeleteFunc(predictions, func(p Prediction) bool { return needed.addPrediction(p.writer, p.row) })
		if isComplete, err = b.Transaction.PrefetchLocks(ctx, needed.exclusiveKeys, protocol.RowLockExclusive, b.getPrefetchMemory()); isComplete {
			isComplete, err = b.Transaction.PrefetchLocks(ctx, needed.incrementedKeys, protocol.RowLockIncrement, b.getPrefetchMemory())
		}
	}
	if !isComplete {
		b.DropPrefetched()
	}
	return isComplete, err
}

// PrefetchRows is PrefetchLocks for the stored rows of spans.
func (b *Buffer) PrefetchRows(ctx context.Context, spans []keys.Span) (isComplete bool, err error) {
	if err = b.Transaction.PrefetchRows(ctx, spans, b.getPrefetchMemory()); sqlerror.GetCode(err) == sqlerror.OutOfMemory {
		b.DropPrefetched()
		return false, nil
	}
	return err == nil, err
}

func (b *Buffer) getPrefetchMemory() *admission.MemoryAccount {
	if b.resources == nil {
		return nil
	}
	return &b.resources.prefetched
}

// DropPrefetched ends all prefetches, and returns the bytes of their rows.
func (b *Buffer) DropPrefetched() (sizeBytes int64) {
	if b.Transaction != nil {
		b.Transaction.DropPrefetched()
	}
	if b.resources != nil {
		sizeBytes = b.resources.prefetched.GetUsed()
		b.resources.prefetched.Clear()
	}
	return sizeBytes
}

// peekRow is the transaction's PeekRow, and also knows the rows that were locked ahead.
func (b *Buffer) peekRow(key keys.Key) (value []byte, isKnown bool) {
	if row, isLocked := b.lockedAhead[string(key)]; isLocked {
		return row.Value, true
	}
	return b.Transaction.PeekRow(key)
}

// neededLocks collects the keys of one round. A prediction that fails is left for its statement to report.
type neededLocks struct{ exclusiveKeys, incrementedKeys []keys.Key }

// addPrediction returns false if further keys follow from the rows of the added ones.
func (n *neededLocks) addPrediction(w *Writer, row []types.Datum) (isDone bool) {
	switch columnCount := len(w.Write.Table.Columns); {
	case row == nil:
		return n.addPointWrite(w, w.Write.Point)
	case w.Write.Kind == planner.Insert:
		return n.addInsert(w, row)
	case w.routeRow(row) == nil:
		n.exclusiveKeys = append(n.exclusiveKeys, w.Table.Codec().AppendKey(nil, row))
		n.addChangedEntries(w, row[:columnCount], row[columnCount:])
	}
	return true
}

func (n *neededLocks) addPointWrite(w *Writer, point *planner.PointWrite) (isDone bool) {
	values := w.predictValues(point.Key, nil)
	if slices.ContainsFunc(values, types.Datum.IsNull) {
		return true
	}
	key := w.getFormat().AppendKey(nil, values)
	if key == nil || w.routeKey(key) != nil {
		return true
	}
	if deltas, _ := w.encodeDeltas(key); deltas != nil {
		if !w.Buffer.DefersChecks {
			n.incrementedKeys = append(n.incrementedKeys, key)
		}
		return true
	}
	return n.addModification(w, key, w.Write.AssignedColumns, point.Values, nil)
}

// addModification adds the row of key, and once that is known the entries that the assignments change. Without any, the row is deleted. proposed is that of ON CONFLICT.
func (n *neededLocks) addModification(w *Writer, key keys.Key, ordinals []int, assignments []*expr.Expr, proposed []types.Datum) (isDone bool) {
	hasUniqueIndex := slices.ContainsFunc(w.Table.Table.Indexes, func(index schema.Index) bool {
		return index.IsUnique && (len(ordinals) == 0 || index.IsComputed() || slices.ContainsFunc(ordinals, index.StoresColumn))
	})
	value, isKnown := w.Buffer.peekRow(key)
	if !isKnown {
		n.exclusiveKeys = append(n.exclusiveKeys, key)
		return !hasUniqueIndex
	} else if value == nil || !hasUniqueIndex {
		return true
	}
	oldRow, err := w.getFormat().DecodeRow(key, value)
	if err != nil {
		return true
	}
	var newRow []types.Datum
	if len(ordinals) > 0 {
		newRow = slices.Clone(oldRow)
		for i, assigned := range w.predictValues(assignments, slices.Concat(oldRow, proposed)) {
			newRow[ordinals[i]] = assigned
		}
	}
	n.addChangedEntries(w, oldRow, newRow)
	return true
}

// addChangedEntries adds the unique entries in which the rows differ. newRow is empty for a deletion.
func (n *neededLocks) addChangedEntries(w *Writer, oldRow, newRow []types.Datum) {
	for _, index := range w.Table.Indexes() {
		if !index.Index.IsUnique || w.Buffer.entryReaders[index.Index.ID] != nil {
			continue
		}
		oldEntry, _ := index.ComputeEntry(w.Environment, oldRow)
		if len(newRow) > 0 {
			newEntry, _ := index.ComputeEntry(w.Environment, newRow)
			if bytes.Equal(oldEntry.Key, newEntry.Key) && bytes.Equal(oldEntry.Value, newEntry.Value) {
				continue
			} else if newEntry.IsUnique && w.needsCheck(index.Index.ID) {
				n.exclusiveKeys = append(n.exclusiveKeys, newEntry.Key)
			}
		}
		if oldEntry.IsUnique {
			n.exclusiveKeys = append(n.exclusiveKeys, oldEntry.Key)
		}
	}
}

func (n *neededLocks) addInsert(w *Writer, proposed []types.Datum) (isDone bool) {
	if _, err := w.prepareInserts([][]types.Datum{proposed}); err != nil {
		return true
	}
	uniqueKeys, isKnown := w.AppendUniqueKeys(nil, proposed), true
	if slices.ContainsFunc(w.Write.Table.PrimaryKey, func(ordinal int) bool { return proposed[ordinal].IsNull() }) {
		uniqueKeys = uniqueKeys[1:]
	}
	for _, key := range uniqueKeys {
		if id := keys.DecodeTableID(key); w.needsCheck(id) && w.Buffer.entryReaders[id] == nil {
			if _, isKeyKnown := w.Buffer.peekRow(key); !isKeyKnown {
				n.exclusiveKeys, isKnown = append(n.exclusiveKeys, key), false
			}
		}
	}
	clause := w.Write.OnConflict
	if updates := w.updatesConflicts(); !updates || !isKnown {
		return !updates
	}
	for _, key := range uniqueKeys {
		value, _ := w.Buffer.peekRow(key)
		index := w.Table.FindIndex(keys.DecodeTableID(key))
		if value == nil {
			continue
		} else if index == nil && w.isArbiter(nil) {
			return n.addModification(w, key, clause.AssignedColumns, clause.Values, proposed)
		} else if index != nil && w.isArbiter(index.Index) {
			rowKey, err := index.DecodeRowKey(key, value)
			return err != nil || n.addModification(w, rowKey, clause.AssignedColumns, clause.Values, proposed)
		}
	}
	return true
}

func (w *Writer) updatesConflicts() bool {
	return w.Write.OnConflict != nil && len(w.Write.OnConflict.AssignedColumns) > 0
}

// omitUnneededKeys returns those of uniqueKeys to lock ahead. If rows is one row with ON CONFLICT, and one of its keys is known to be taken, it omits
// those that are not prefetched, such as one from a sequence. The statement locks them if it gets to them.
func (w *Writer) omitUnneededKeys(rows [][]types.Datum, uniqueKeys []keys.Key) []keys.Key {
	if !w.Buffer.IsPrefetching || len(rows) > 1 || !w.resolvesConflicts() || !slices.ContainsFunc(uniqueKeys, func(key keys.Key) bool {
		value, _ := w.Buffer.peekRow(key)
		return value != nil
	}) {
		return uniqueKeys
	}
	return slices.DeleteFunc(uniqueKeys, func(key keys.Key) bool {
		_, isKnown := w.Buffer.peekRow(key)
		return !isKnown
	})
}

// conflictPrefetcher prefetches the rows and entries that an ON CONFLICT DO UPDATE of several rows will change.
type conflictPrefetcher struct {
	// end is the first row after the current chunk. lockTS tells whether a wait has ended its locks.
	end    int
	lockTS protocol.Timestamp
	// isDisabled is set after a lack of memory.
	isDisabled bool
}

// prefetchBefore precedes the insert of rows[index].
func (p *conflictPrefetcher) prefetchBefore(ctx context.Context, w *Writer, rows [][]types.Datum, index int) error {
	transaction := w.Buffer.Transaction
	if p.isDisabled || index < p.end && (p.lockTS == transaction.GetLockTS() || transaction.HasPrefetchedLocks()) {
		return nil
	}
	w.Buffer.DropPrefetched()
	p.end, p.lockTS = min(index+upsertChunkLength, len(rows)), transaction.GetLockTS()
	isComplete, err := w.Buffer.PrefetchLocks(ctx, w.AppendPredictions(nil, rows[index:p.end]))
	p.isDisabled = !isComplete
	return err
}
