package segment

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/fxamacker/cbor/v2"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/schema"
	"tessel/internal/storage"
)

// restorer reads the records of a store in key order.
type restorer struct {
	store *Store
	// unusedFiles holds the numbers of the files that no record has named so far.
	unusedFiles map[uint64]bool
	// table and segment belong to the last records of their kinds.
	table   *Table
	segment *Segment
	// segments are those of table that have their files.
	segments []*Segment
	changes  mvcc.Changes
}

// restoreSegments recreates the segments of the last checkpoint, replays the journal, and deletes other files.
func (s *Store) restoreSegments() error {
	fileNumbers, err := s.listFiles()
	if err != nil {
		return err
	}
	r := restorer{store: s, unusedFiles: map[uint64]bool{}}
	for _, number := range fileNumbers {
		r.unusedFiles[number] = true
		s.lastFileNumber.Store(max(s.lastFileNumber.Load(), number))
	}
	err = storage.ScanSpan(s.config.DB, getRecordSpan(), r.restoreRecord)
	r.finishTable()
	if errors.Is(err, errInvalidRecord) {
		s.config.Logger.Warn("discarding the stored column segments", "error", err)
		for _, t := range s.listTables() {
			t.close()
		}
		clear(s.checkpointer.tables)
		clear(s.tables)
		err = s.restartBuilds()
	}
	for number := range r.unusedFiles {
		s.obsoleteFiles.push(number)
	}
	return err
}

// restartBuilds deletes all records, and has the segments of their tables built again without waiting for a scan.
// The record of a table is the same in every format version so far.
func (s *Store) restartBuilds() error {
	db, span := s.config.DB, getRecordSpan()
	err := storage.ScanSpan(db, span, func(key, value []byte) error {
		isTable := len(key) == tableKeyLength && key[recordPrefixLength] == tableTag && key[recordPrefixLength-1] <= formatVersion
		if definition := new(schema.Table); isTable && cbor.Unmarshal(value, definition) == nil {
			s.adoptLayout(definition)
		}
		return nil
	})
	return errors.Join(err, db.DeleteRange(span.Start, span.End, pebble.NoSync))
}

func (r *restorer) restoreRecord(key, value []byte) error {
	switch {
	case len(key) <= recordPrefixLength || key[recordPrefixLength-1] != formatVersion:
		return errInvalidRecord
	case key[recordPrefixLength] == journalTag:
		r.finishTable()
		r.store.journal.lastSequence = binary.BigEndian.Uint64(key[recordPrefixLength+1:])
		err := decodeChanges(value, &r.changes)
		r.store.applyChanges(r.changes)
		return err
	case len(key) == tableKeyLength:
		r.finishTable()
		return r.restoreTable(value)
	case r.table == nil:
		return errInvalidRecord
	case key[tableKeyLength] == dictionaryTag:
		return r.restoreEntries(int(binary.BigEndian.Uint32(key[tableKeyLength+1:])), value)
	case len(key) == segmentKeyLength:
		return r.restoreSegment(binary.BigEndian.Uint64(key[tableKeyLength+1:]), value)
	}
	return r.restoreChunk(value)
}

func (r *restorer) getStoredTable() *storedTable { return r.store.checkpointer.tables[r.table] }

func (r *restorer) restoreTable(value []byte) error {
	definition := new(schema.Table)
	if err := cbor.Unmarshal(value, definition); err != nil {
		return errors.Join(errInvalidRecord, err)
	}
	r.table = r.store.newTable(definition)
	r.store.tables[definition.ID], r.store.checkpointer.tables[r.table] = r.table, newStoredTable(r.table)
	return nil
}

// finishTable gives the table its segments, which were stored by file number.
func (r *restorer) finishTable() {
	if r.table != nil {
		slices.SortFunc(r.segments, func(a, b *Segment) int { return keys.CompareStarts(a.span, b.span) })
		r.table.list.splice(keys.FullSpan(), r.segments...)
		r.table, r.segments = nil, nil
	}
}

func (r *restorer) restoreEntries(ordinal int, value []byte) error {
	entries, err := decodeEntries(value, r.table.definition.Columns[ordinal].Type)
	if err != nil {
		return errors.Join(errInvalidRecord, err)
	}
	// The entries are new and distinct, so they get the codes that they had.
	if _, fits := r.table.columns[ordinal].dictionary.extendCodes(nil, entries); !fits {
		return errInvalidRecord
	}
	r.getStoredTable().entryCounts[ordinal] += entries.Length
	return nil
}

func (r *restorer) restoreSegment(fileNumber uint64, value []byte) (err error) {
	if r.segment, err = r.table.decodeDescription(value); err != nil {
		return errors.Join(errInvalidRecord, err)
	}
	r.store.lastFileNumber.Store(max(r.store.lastFileNumber.Load(), fileNumber))
	r.getStoredTable().segments[r.segment] = &storedSegment{}
	layers := r.segment.listLayers()
	if slices.ContainsFunc(layers, func(l *layer) bool { return !r.unusedFiles[l.file.number] }) {
		r.segment.isReleased.Store(true) // The next checkpoint deletes its records.
		r.store.isCheckpointDue.Store(true)
		return nil
	}
	for _, l := range layers {
		delete(r.unusedFiles, l.file.number)
	}
	r.segment.lastUse.refresh(r.store)
	r.segments = append(r.segments, r.segment)
	r.store.metrics.restoredRows.Add(float64(r.segment.GetRowCount()))
	return nil
}

func (r *restorer) restoreChunk(value []byte) error {
	err := decodeChanges(value, &r.changes)
	stored := r.getStoredTable().segments[r.segment]
	stored.versionCount, stored.chunkCount = stored.versionCount+len(r.changes.Versions), stored.chunkCount+1
	r.segment.log.checkpointedCount = stored.versionCount
	for i := 0; i < len(r.changes.Versions) && !r.segment.isReleased.Load(); i++ {
		r.segment.recordVersion(&r.changes.Versions[i])
		r.table.readLag.advance(r.changes.Versions[i].CommitTS)
	}
	return err
}

// preloadSegments indexes the overlays of restored segments and then loads their columns, as far as
// memory allows, so that the first scans need not. That also finds the files that a power loss has damaged.
func (s *Store) preloadSegments(ctx context.Context) {
	segments := s.listSegments()
	for _, preload := range []func(*worker, *Segment) error{(*worker).indexOverlay, (*worker).preloadColumns} {
		runWorkers(ctx, getBackgroundWorkerCount(), segments, func(w *worker, segment *Segment) {
			if s.hasRoomFor(segment.sumColumnSizes()) && !segment.isPlaceholder() && !segment.isReleased.Load() {
				if err := preload(w, segment); err != nil {
					segment.table.dropFailedSegment(segment, err)
				}
			}
		})
	}
}

func (w *worker) preloadColumns(s *Segment) error {
	w.finder.reset(s)
	defer w.finder.close()
	for _, source := range []*keyFinder{&w.finder.base, &w.finder.delta} {
		for ordinal := range source.layer.columns {
			c, err := source.loadColumn(ordinal)
			if err != nil {
				return err
			}
			s.table.store.admitColumn(source.layer, c)
		}
	}
	return nil
}
