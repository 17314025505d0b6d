package dml

import (
	"hash/crc32"

	"tessel/internal/exec/spill"
	"tessel/internal/keys"
	"tessel/internal/rowcodec"
	"tessel/internal/sqlerror"
)

// The flags of a key in upsertedKeys.
const (
	// isFoundByUpsert is set if a proposed row has conflicted with the row of the key. That is an error after isWrittenByUpsert.
	isFoundByUpsert = 1 << iota
	isWrittenByUpsert
)

// upsertPartitionCount divides the spilled keys. Those of one partition are in memory at a time.
const upsertPartitionCount = 256

// upsertedKeys has the row keys that a statement's ON CONFLICT DO UPDATE has affected.
type upsertedKeys struct {
	// flags has those since the last spill, which take sizeBytes.
	flags     map[string]byte
	sizeBytes int
	// partitions is nil before the first spill. Each has the keys of one hash value, in the order of the spills.
	partitions [][]spill.Extent
}

func newSecondUpsertError() error {
	return sqlerror.New(sqlerror.CardinalityViolation, "ON CONFLICT DO UPDATE command cannot affect row a second time").
		WithHint("Ensure that no rows proposed for insertion within the same command have duplicate constrained values.")
}

// recordUpsert adds flag to key, and returns its previous flags since the last spill.
func (w *Writer) recordUpsert(key keys.Key, flag byte) (previous byte) {
	upserted := &w.upsertedKeys
	if previous = upserted.flags[string(key)]; flag == isFoundByUpsert && upserted.partitions == nil {
		return previous
	} else if upserted.flags == nil {
		upserted.flags = map[string]byte{}
	}
	if upserted.flags[string(key)] = previous | flag; previous == 0 {
		const mapEntryBytes = 48
		upserted.sizeBytes += len(key) + mapEntryBytes
		w.keepBytes(len(key) + mapEntryBytes)
	}
	return previous
}

// spillUpsertedKeys follows a flush. It moves the keys to a file once they take StagingThreshold.
func (w *Writer) spillUpsertedKeys() error {
	if w.SpillDirectory == nil || int64(w.upsertedKeys.sizeBytes) < w.StagingThreshold {
		return nil
	}
	return w.writeUpsertedKeys()
}

func (w *Writer) writeUpsertedKeys() error {
	upserted := &w.upsertedKeys
	var entries [upsertPartitionCount][]rowcodec.Entry
	for key, flags := range upserted.flags {
		entry := rowcodec.Entry{Key: keys.Key(key), Value: []byte{flags}}
		index := crc32.ChecksumIEEE(entry.Key) % upsertPartitionCount
		entries[index] = append(entries[index], entry)
	}
	if upserted.partitions == nil {
		upserted.partitions = make([][]spill.Extent, upsertPartitionCount)
	}
	for index, partition := range entries {
		if len(partition) > 0 {
			extent, err := w.spillEntries(partition)
			if upserted.partitions[index] = append(upserted.partitions[index], extent); err != nil {
				return err
			}
		}
	}
	w.keepBytes(-upserted.sizeBytes)
	upserted.flags, upserted.sizeBytes = nil, 0
	return nil
}

// checkSpilledUpserts ends the statement. It fails if a row has been found after a write that had been spilled.
func (w *Writer) checkSpilledUpserts() error {
	if w.upsertedKeys.partitions == nil {
		return nil
	} else if err := w.writeUpsertedKeys(); err != nil {
		return err
	}
	for _, extents := range w.upsertedKeys.partitions {
		isWritten := map[string]bool{}
		for _, extent := range extents {
			encoded, err := w.changes.file.Read(extent)
			if err != nil {
				return err
			}
			for _, entry := range decodeEntries(encoded) {
				if flags := entry.Value[0]; flags&isFoundByUpsert != 0 && isWritten[string(entry.Key)] {
					return newSecondUpsertError()
				} else if flags&isWrittenByUpsert != 0 {
					isWritten[string(entry.Key)] = true
				}
			}
		}
	}
	return nil
}
