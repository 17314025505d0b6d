package txn

import (
	"math"
	"slices"
	"sync"
	"unsafe"

	"tessel/internal/keys"
	"tessel/internal/protocol"
)

// maxReadSetBytes bounds the spans of a readSet. A read that exceeds it counts as a read of its whole table or index.
const maxReadSetBytes = 64 << 10

// spanRead is a read of span in the snapshot at readTS.
type spanRead struct {
	span   keys.Span
	readTS protocol.Timestamp
}

// readSet covers the stored rows that a transaction and its frozen views have read. A nil one records nothing.
type readSet struct {
	mutex     sync.Mutex
	reads     []spanRead
	sizeBytes int
	// fullReads has, by storage ID, the earliest snapshot of the reads beyond maxReadSetBytes.
	fullReads map[keys.TableID]protocol.Timestamp
	// missedIDs has the storage IDs in which a look-up has found no row. reads lacks such keys.
	missedIDs []keys.TableID
	// tableIDs maps the storage ID of a table or index to that of the table.
	tableIDs map[keys.TableID]keys.TableID
	// safeCommits has a key for each checkedCommit that has passed mayHaveMovedRows, so that later queries repeat no scan.
	safeCommits sync.Map
}

// TrackReads precedes the first read of a transaction that may write rows which its first snapshot lacks.
func (t *Transaction) TrackReads() { t.reads = &readSet{} }

// RecordTableRead notes that a statement reads, updates, deletes or locks rows of the table with tableID.
// storageIDs has that ID and those of the indexes.
func (t *Transaction) RecordTableRead(tableID keys.TableID, storageIDs []keys.TableID) {
	s := t.reads
	if s == nil {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.tableIDs == nil {
		s.tableIDs = map[keys.TableID]keys.TableID{}
	}
	for _, storageID := range storageIDs {
		s.tableIDs[storageID] = tableID
	}
}

// RecordMissingRow notes that a result depends on the absence of a key from the table or index with storageID.
func (t *Transaction) RecordMissingRow(storageID keys.TableID) {
	if s := t.reads; s != nil {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if !slices.Contains(s.missedIDs, storageID) {
			s.missedIDs = append(s.missedIDs, storageID)
		}
	}
}

// ListReadSpans covers the keys of the table with tableID on which the transaction's reads depend.
// That is the whole table without TrackReads, and after the read of an index or of a missing key.
func (t *Transaction) ListReadSpans(tableID keys.TableID) keys.SpanSet {
	s, table := t.reads, keys.NewSpanSet(keys.TableSpan(tableID))
	if s == nil {
		return table
	}
	spans, _ := s.listSpans(tableID, math.MaxUint64)
	read := keys.NewSpanSet(spans...)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if read.IsEmpty() || !table.ContainsSet(read) || slices.ContainsFunc(s.missedIDs, func(id keys.TableID) bool { return s.tableIDs[id] == tableID }) {
		return table
	}
	return read
}

// addSpan records a read of span, which lies in one table or index. It copies the bounds.
func (s *readSet) addSpan(span keys.Span, readTS protocol.Timestamp) {
	if s == nil {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.sizeBytes += int(unsafe.Sizeof(spanRead{})) + len(span.Start) + len(span.End); s.sizeBytes <= maxReadSetBytes {
		s.reads = append(s.reads, spanRead{keys.Span{Start: slices.Clone(span.Start), End: slices.Clone(span.End)}, readTS})
		return
	}
	if s.fullReads == nil {
		s.fullReads = map[keys.TableID]protocol.Timestamp{}
	}
	storageID := keys.DecodeTableID(span.Start)
	if firstTS, isRead := s.fullReads[storageID]; !isRead || readTS < firstTS {
		s.fullReads[storageID] = readTS
	}
}

// listSpans returns what the snapshots below beforeTS have read of the table with tableID and of its indexes, and the earliest of them.
func (s *readSet) listSpans(tableID keys.TableID, beforeTS protocol.Timestamp) (spans []keys.Span, firstTS protocol.Timestamp) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	reads := slices.Clone(s.reads)
	for storageID, readTS := range s.fullReads {
		reads = append(reads, spanRead{keys.TableSpan(storageID), readTS})
	}
	firstTS = beforeTS
	for _, read := range reads {
		if read.readTS < beforeTS && s.tableIDs[keys.DecodeTableID(read.span.Start)] == tableID {
			spans, firstTS = append(spans, read.span), min(firstTS, read.readTS)
		}
	}
	return spans, firstTS
}
