package dml

import (
	"context"
	"errors"

	"tessel/internal/admission"
	"tessel/internal/expr"
	"tessel/internal/keys"
	"tessel/internal/rowcodec"
	"tessel/internal/sqlerror"
	"tessel/internal/txn"
	"tessel/internal/types"
)

// minStagedFraction is the part of Writer.StagingThreshold that a statement buffers even in a large transaction.
const minStagedFraction = 32

// stagedRowsPerCharge is the interval at which a staging, whose memory rarely changes, is charged and may yield its processor.
const stagedRowsPerCharge = 64

// Lines names the input lines of rows in errors.
type Lines struct {
	// Numbers has one element for each row of the next InsertRows.
	Numbers       []int
	AnnotateError func(err error, lineNumber int) error
}

// IsStaging reports whether the statement's further inserts bypass the write buffer, or will leave it.
func (w *Writer) IsStaging() bool {
	return w.staging != nil || w.changes != nil && w.changes.HasFlushed()
}

// HasStaged reports whether the statement has staged rows.
func (w *Writer) HasStaged() bool { return w.hasStaged }

// stageIfLarge precedes each inserted row. It starts the staging once the transaction's writes take StagingThreshold.
func (w *Writer) stageIfLarge(ctx context.Context) (err error) {
	// The stores cannot check an entry against those under another key prefix.
	if w.StagingThreshold == 0 || w.staging != nil || len(w.Buffer.entryReaders) > 0 {
		return nil
	}
	sizeBytes := int64(w.Buffer.Transaction.EstimateMemory())
	if !w.hasInitialBytes {
		w.initialBytes, w.hasInitialBytes = sizeBytes, true
	}
	if sizeBytes >= w.StagingThreshold && sizeBytes-w.initialBytes >= w.StagingThreshold/minStagedFraction {
		// The admission comes first, because the staging adapts to what the pool then has. chargeStaging reports a refusal.
		if err := w.Buffer.chargeMemory(admission.MaxUnadmittedSize); err != nil && sqlerror.GetCode(err) != sqlerror.OutOfMemory {
			return err
		}
		w.staging, err = w.Buffer.Transaction.BeginStaging(ctx, w.Buffer.getStagingMemory())
		if w.hasStaged = err == nil; w.hasStaged {
			err = w.chargeStaging()
		}
	}
	return err
}

// chargeStaging charges the statement's memory. A staging grows by at most a third of what the pool has left, so that any number
// of concurrent imports only become slower.
func (w *Writer) chargeStaging() error {
	const availableDivisor = 3
	if r := w.Buffer.resources; r != nil && r.writes.Pool != nil && w.staging.EstimateMemory() > w.stagingBytes {
		w.staging.LimitMemory(max(w.stagingBytes, int(r.writes.GetAvailable()/availableDivisor)))
	}
	for {
		w.stagingBytes = w.staging.EstimateMemory()
		err := w.Buffer.chargeMemory(w.deferredBytes + w.stagingBytes)
		if err == nil {
			return nil
		} else if w.staging.LimitMemory(w.stagingBytes / 2); w.staging.EstimateMemory() == w.stagingBytes {
			return err
		}
	}
}

// getStagingMemory returns a staging's share of the gateway's pool, or 0 if the buffer has none.
func (b *Buffer) getStagingMemory() int {
	const stagingsPerPool = 8
	if b.resources == nil || b.resources.writes.Pool == nil {
		return 0
	}
	return int(b.resources.writes.Pool.GetLimit() / stagingsPerPool)
}

// stageInsert inserts a row or an index entry whose key must be unused.
func (w *Writer) stageInsert(key keys.Key, value []byte) error {
	w.Buffer.beginWrite(key)
	return w.describeDuplicate(w.staging.Insert(key, value, w.position))
}

// stageEntries is Backfill for an index that has no entry of rows yet.
func (w *Writer) stageEntries(index *expr.IndexEncoder, rows [][]types.Datum) (err error) {
	for i := 0; i < len(rows) && err == nil; i++ {
		var entry rowcodec.Entry
		if entry, err = w.computeEntry(index, rows[i]); err == nil && entry.Key != nil {
			err = w.stageInsert(entry.Key, entry.Value)
		}
	}
	return err
}

// describeDuplicate turns a duplicate key of the staging into a unique violation.
func (w *Writer) describeDuplicate(err error) error {
	if err == nil {
		return nil
	}
	duplicate, isDuplicate := errors.AsType[*txn.StagedDuplicateError](err)
	if !isDuplicate {
		return err
	}
	key, table := duplicate.Key, w.getFormat().FindOwner(duplicate.Key)
	// Entries that need not be unique contain the key of their row, which is then the duplicate.
	if index := table.FindIndex(keys.DecodeTableID(key)); index != nil && !index.IsUniqueKey(key) {
		if key, err = index.DecodeRowKey(key, duplicate.Value); err != nil {
			return err
		}
	}
	if w.Lines != nil && duplicate.Position != 0 {
		return w.Lines.AnnotateError(NewUniqueViolation(table, key), int(duplicate.Position))
	}
	return NewUniqueViolation(table, key)
}

// FinishStaging waits until the stores have the staged rows, if there are any.
func (w *Writer) FinishStaging() error {
	if w.staging == nil {
		return nil
	}
	defer w.Close()
	return w.describeDuplicate(w.staging.Finish())
}

// Close must end a statement that has a StagingThreshold, also after an error.
func (w *Writer) Close() {
	if w.IsStaging() {
		defer w.Buffer.reduceCharge(w.deferredBytes)
	}
	if w.staging != nil {
		w.staging.Cancel()
		w.staging, w.stagingBytes = nil, 0
	}
	if w.changes != nil {
		w.changes.file.Close()
		w.changes = nil
	}
}
