package dml

import (
	"context"
	"errors"
	"slices"

	"tessel/internal/keys"
	"tessel/internal/sqlerror"
	"tessel/internal/txn"
	"tessel/internal/types"
)

// readsInsertedKeys reports whether the statement itself looks for stored rows with the keys that it inserts.
func (w *Writer) readsInsertedKeys() bool {
	table := w.Write.Table
	isKeyGenerated := table.Columns[table.PrimaryKey[0]].IsHidden
	return w.Write.OnConflict != nil || !(w.Buffer.DefersChecks || w.IsNewTable || isKeyGenerated)
}

func (w *Writer) prefetchInsertedKeys(ctx context.Context, count int, getKey func(index int) keys.Key) error {
	if !w.readsInsertedKeys() {
		return nil
	}
	rowKeys := make([]keys.Key, count)
	for i := range rowKeys {
		rowKeys[i] = getKey(i)
	}
	return w.Buffer.Prefetch(ctx, rowKeys)
}

// InsertRows inserts table rows. On an error, failedIndex is the row that caused it.
func (w *Writer) InsertRows(ctx context.Context, rows [][]types.Datum) (failedIndex int, err error) {
	if err := w.prefetchInsertedKeys(ctx, len(rows), func(i int) keys.Key { return w.Codec.AppendKey(nil, rows[i]) }); err != nil {
		return 0, err
	}
	for i, row := range rows {
		if err := w.insertRow(ctx, row); err != nil {
			return i, err
		}
	}
	return 0, nil
}

func (w *Writer) insertRow(ctx context.Context, row []types.Datum) error {
	if err := w.checkRow(row); err != nil {
		return err
	}
	w.encodeRow(row)
	if w.Write.OnConflict != nil {
		return w.upsertRow(ctx, row)
	}
	if err := w.insertEncoded(ctx, w.key, w.value); err != nil {
		return err
	}
	return w.countRow(row)
}

func (w *Writer) insertEncoded(ctx context.Context, key keys.Key, value []byte) error {
	if w.readsInsertedKeys() {
		isPresent, err := w.Buffer.checkPresence(ctx, key, false)
		if err != nil {
			return err
		}
		if isPresent {
			return NewUniqueViolation(w.Codec, key)
		}
	}
	err := w.Buffer.beginWrite(key).Insert(key, value)
	if _, isDuplicate := errors.AsType[*txn.DuplicateKeyError](err); isDuplicate {
		return NewUniqueViolation(w.Codec, key)
	}
	return err
}

// upsertRow applies ON CONFLICT to the proposed row, which is encoded in w.key and w.value.
func (w *Writer) upsertRow(ctx context.Context, proposed []types.Datum) error {
	clause := w.Write.OnConflict
	stored, err := w.Buffer.get(ctx, w.key)
	if err != nil {
		return err
	}
	if stored == nil {
		w.markUpserted()
		// With Put instead of Insert, a concurrent insert is a conflict and not a unique violation.
		if err := w.Buffer.beginWrite(w.key).Put(w.key, w.value); err != nil {
			return err
		}
		return w.countRow(proposed)
	}
	if len(clause.AssignedColumns) == 0 {
		return nil
	}
	if w.upsertedKeys[string(w.key)] {
		return sqlerror.New(sqlerror.CardinalityViolation, "ON CONFLICT DO UPDATE command cannot affect row a second time").
			WithHint("Ensure that no rows proposed for insertion within the same command have duplicate constrained values.")
	}
	existing, err := w.Codec.DecodeRow(w.key, stored)
	if err != nil {
		return err
	}
	input := slices.Concat(existing, proposed)
	if passes, err := w.passesFilter(clause.Filter, input); !passes {
		return err
	}
	updated, err := w.assignColumns(input, clause.AssignedColumns, clause.Values)
	if err != nil {
		return err
	}
	w.markUpserted()
	return w.updateRow(existing, updated)
}

func (w *Writer) markUpserted() {
	if len(w.Write.OnConflict.AssignedColumns) == 0 {
		return
	}
	if w.upsertedKeys == nil {
		w.upsertedKeys = map[string]bool{}
	}
	w.upsertedKeys[string(w.key)] = true
}
