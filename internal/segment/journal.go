package segment

import (
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
)

// maxRecordBytes ends a record of the journal or a chunk of a log. Pebble copies a value several times when it flushes and compacts it.
const maxRecordBytes = 256 << 10

// journal numbers the records that make changes durable until the next checkpoint. Each record is in the
// Pebble batch of its changes. The records of one key are in the order of their changes.
type journal struct {
	mutex        sync.Mutex
	lastSequence uint64
	// pending holds the first sequence of each report that is prepared and not yet observed, in ascending order.
	pending []uint64
}

func (j *journal) assignSequence(report *mvcc.Report) uint64 {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	if j.lastSequence++; report.Sequence == 0 {
		report.Sequence, j.pending = j.lastSequence, append(j.pending, j.lastSequence)
	}
	return j.lastSequence
}

func (j *journal) finishReport(report *mvcc.Report) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	if i, isPending := slices.BinarySearch(j.pending, report.Sequence); isPending {
		j.pending = slices.Delete(j.pending, i, i+1)
	}
}

// getBounds returns the lowest sequence whose changes may not have been observed, and the next one to be assigned.
func (j *journal) getBounds() (firstUnobserved, next uint64) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	if next = j.lastSequence + 1; len(j.pending) > 0 {
		return j.pending[0], next
	}
	return next, next
}

var recordBuffers = sync.Pool{New: func() any { return new([]byte) }}

// PrepareChanges implements mvcc.Observer. It journals the versions of the tables that have segments.
func (s *Store) PrepareChanges(batch *pebble.Batch, report *mvcc.Report) error {
	// The sequence precedes the look-up of the table, as Table.firstSequence requires.
	sequence := s.journal.assignSequence(report)
	buffer := recordBuffers.Get().(*[]byte)
	record := (*buffer)[:0]
	defer func() {
		if cap(record) <= 2*maxRecordBytes {
			*buffer = record
			recordBuffers.Put(buffer)
		}
	}()
	var tableID keys.TableID
	hasSegments := false
	for i := range report.Versions {
		if len(record) >= maxRecordBytes {
			if err := putJournalRecord(batch, sequence, record); err != nil {
				return err
			}
			sequence, record, tableID, hasSegments = s.journal.assignSequence(report), record[:0], 0, false
		}
		if id := keys.DecodeTableID(report.Versions[i].Key); id != tableID {
			tableID, hasSegments = id, s.getTable(id) != nil
		}
		if hasSegments {
			record = appendVersion(record, &report.Versions[i])
		}
	}
	for _, span := range report.InvalidSpans {
		record = appendInvalidSpan(record, span)
	}
	if len(record) == 0 {
		return nil
	}
	return putJournalRecord(batch, sequence, record)
}

func putJournalRecord(batch *pebble.Batch, sequence uint64, record []byte) error {
	operation := batch.SetDeferred(journalKeyLength, len(record))
	appendJournalKey(operation.Key[:0], sequence)
	copy(operation.Value, record)
	return operation.Finish()
}

// ObserveChanges implements mvcc.Observer.
func (s *Store) ObserveChanges(report *mvcc.Report) {
	s.applyChanges(report.Changes)
	s.journal.finishReport(report)
}

func (s *Store) applyChanges(changes mvcc.Changes) {
	// A table must receive its versions in one call, wherever they are in the report.
	var stackBuffer [8]keys.TableID
	visitedIDs := stackBuffer[:0]
	for i := range changes.Versions {
		if id := keys.DecodeTableID(changes.Versions[i].Key); !slices.Contains(visitedIDs, id) {
			visitedIDs = append(visitedIDs, id)
			if t := s.getTable(id); t != nil {
				t.recordVersions(changes.Versions[i:])
			}
		}
	}
	if len(changes.InvalidSpans) > 1 {
		changes.StagingCommit = mvcc.StagingCommit{}
	}
	for _, span := range changes.InvalidSpans {
		for _, t := range s.listOverlappingTables(span) {
			t.dropSpan(span, changes.StagingCommit)
		}
	}
}
