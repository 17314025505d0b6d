package dml

import (
	"context"
	"encoding/binary"

	"tessel/internal/exec/spill"
	"tessel/internal/rowcodec"
	"tessel/internal/sql/planner"
	"tessel/internal/txn"
)

// flushedFraction is the part of Writer.StagingThreshold that a statement collects for each flush after its first.
const flushedFraction = 8

// changeStaging is the state of a statement that may move its updates and deletions to the stores.
type changeStaging struct {
	*txn.ChangeStaging
	// keptBytes is the memory of the writes before the statement, or after its last flush.
	keptBytes int64
	// file is nil until the first spillEntries. Each of extents has the deferred entries of one flush.
	file    *spill.File
	extents []spill.Extent
}

// stagesChanges reports whether a large statement goes through flushIfLarge, rather than stageIfLarge.
func (w *Writer) stagesChanges() bool {
	return w.Write.Kind != planner.Insert || w.Write.OnConflict != nil || w.Buffer.Transaction.HasStagedChanges()
}

// HasFlushed reports whether the statement has moved changes to the stores.
func (w *Writer) HasFlushed() bool { return w.changes != nil && w.changes.HasFlushed() }

func (w *Writer) estimateMemory() int64 {
	return int64(w.Buffer.Transaction.EstimateMemory() + w.deferredBytes)
}

// keepBytes counts memory that the statement needs until its end.
func (w *Writer) keepBytes(sizeBytes int) {
	w.deferredBytes, w.keptBytes = w.deferredBytes+sizeBytes, w.keptBytes+sizeBytes
}

// prepareFlushes precedes the row locks of each batch.
func (w *Writer) prepareFlushes() {
	// The stores cannot check an entry against those under another key prefix.
	if w.changes == nil && w.StagingThreshold != 0 && w.stagesChanges() && len(w.Buffer.entryReaders) == 0 && !w.mayDeferConflict() {
		w.changes = &changeStaging{ChangeStaging: w.Buffer.Transaction.NewChangeStaging(), keptBytes: w.estimateMemory()}
	}
}

// flushIfLarge follows a batch. It moves the statement's writes to the stores once the transaction's take StagingThreshold.
func (w *Writer) flushIfLarge(ctx context.Context) error {
	if w.changes == nil {
		return nil
	}
	sizeBytes := w.estimateMemory()
	switch addedBytes := sizeBytes - w.changes.keptBytes; {
	case addedBytes <= 0:
		return nil
	case w.changes.HasFlushed() && addedBytes >= max(w.StagingThreshold/flushedFraction, min(w.changes.keptBytes/2, w.StagingThreshold)):
		// Each flush copies the kept writes.
	case w.changes.HasFlushed() || sizeBytes < w.StagingThreshold || addedBytes < w.StagingThreshold/minStagedFraction:
		return nil
	}
	if err := w.deleteRemoved(ctx); err != nil {
		return err
	}
	if !w.changes.HasFlushed() {
		w.changes.KeepUnlockedKeys(w.References)
	}
	if err := w.changes.Flush(ctx); err != nil {
		return w.describeDuplicate(err)
	}
	w.Buffer.dropUnlockedRows()
	err := w.spillUpsertedKeys()
	if err == nil {
		err = w.spillDeferred()
	}
	w.changes.keptBytes = w.estimateMemory()
	return err
}

// spillDeferred moves the deferred entries to a file, if there is a directory for it.
func (w *Writer) spillDeferred() (err error) {
	if len(w.deferred) == 0 {
		w.deferredBytes = w.keptBytes
		return nil
	} else if w.SpillDirectory == nil {
		return nil
	}
	extent, err := w.spillEntries(w.deferred)
	w.changes.extents, w.deferred, w.deferredBytes = append(w.changes.extents, extent), nil, w.keptBytes
	return err
}

func (w *Writer) spillEntries(entries []rowcodec.Entry) (_ spill.Extent, err error) {
	if w.changes.file == nil {
		if w.changes.file, err = w.SpillDirectory.Create(); err != nil {
			return spill.Extent{}, err
		}
	}
	return w.changes.file.Append(encodeEntries(entries))
}

// insertSpilled inserts the entries of spillDeferred.
func (w *Writer) insertSpilled(ctx context.Context) error {
	for i := 0; w.changes != nil && i < len(w.changes.extents); i++ {
		encoded, err := w.changes.file.Read(w.changes.extents[i])
		if err == nil {
			err = w.insertDeferredEntries(ctx, decodeEntries(encoded))
		}
		if w.Buffer.releaseReads(); err == nil {
			err = w.flushIfLarge(ctx)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// encodeEntries returns the length of each key, that of the value with IsUnique in its lowest bit, and both.
func encodeEntries(entries []rowcodec.Entry) (encoded []byte) {
	for _, entry := range entries {
		valueField := uint64(len(entry.Value)) << 1
		if entry.IsUnique {
			valueField |= 1
		}
		encoded = binary.AppendUvarint(binary.AppendUvarint(encoded, uint64(len(entry.Key))), valueField)
		encoded = append(append(encoded, entry.Key...), entry.Value...)
	}
	return encoded
}

func decodeEntries(encoded []byte) (entries []rowcodec.Entry) {
	for len(encoded) > 0 {
		keyLength, keyWidth := binary.Uvarint(encoded)
		valueField, valueWidth := binary.Uvarint(encoded[keyWidth:])
		encoded = encoded[keyWidth+valueWidth:]
		end := keyLength + valueField>>1
		entries = append(entries, rowcodec.Entry{Key: encoded[:keyLength:keyLength], Value: encoded[keyLength:end:end], IsUnique: valueField&1 != 0})
		encoded = encoded[end:]
	}
	return entries
}
