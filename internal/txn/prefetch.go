package txn

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"tessel/internal/admission"
	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
)

// A caller that knows the reads and row locks of its next writes requests them together, and then makes its usual calls. Those
// find their answers here, as if the network had delayed them. So a wrong prediction costs time and changes no result.
//
// A prefetched lock is not the transaction's until LockRows asks for it: no savepoint, report or commit knows it. It ends before any
// wait for a row, so that it is in no deadlock, and after at most two timeouts.RowLockRenewalInterval.

// ErrNotPrefetched ends a read of a view from FreezeForDryRun.
var ErrNotPrefetched = errors.New("the rows are not prefetched")

// readScope is what determines the stored rows that a transaction reads.
type readScope struct {
	readTS     protocol.Timestamp
	stagingIDs []uint64
}

func (t *Transaction) getReadScope() readScope { return readScope{t.GetStatementTS(), t.stagingIDs} }

func (t *Transaction) hasReadScope(scope readScope) bool {
	return scope.readTS == t.GetStatementTS() && slices.Equal(scope.stagingIDs, t.stagingIDs)
}

// prefetchedRows has all stored rows of spans. It is immutable.
type prefetchedRows struct {
	scope readScope
	spans keys.SpanSet
	rows  []mvcc.Patch
}

// PrefetchRows reads the stored rows of spans for later reads at the same snapshot, also those of later results of Freeze. It charges memory for them.
func (t *Transaction) PrefetchRows(ctx context.Context, spans []keys.Span, memory *admission.MemoryAccount) error {
	known := t.prefetchedRows
	if known == nil || !t.hasReadScope(known.scope) {
		known = &prefetchedRows{scope: t.getReadScope()}
	}
	added := keys.NewSpanSet(spans...).Subtract(known.spans)
	reader := t.Freeze()
	reader.ReadMemory = memory
	rows, err := reader.readRows(ctx, added.Spans())
	if err == nil {
		t.prefetchedRows = &prefetchedRows{known.scope, known.spans.Union(added), mvcc.MergePatches(known.rows, rows)}
	}
	return err
}

// FreezeForDryRun is Freeze for a view that sends no request. It appends the spans of a read that is not prefetched to *missedSpans.
func (t *Transaction) FreezeForDryRun(missedSpans *[]keys.Span) *Transaction {
	view := t.Freeze()
	view.missedSpans = missedSpans
	return view
}

// ReadsLocally reports whether a read of spans sends no request.
func (t *Transaction) ReadsLocally(spans []keys.Span) bool {
	return t.missedSpans != nil || t.hasPrefetchedRows(spans)
}

func (t *Transaction) hasPrefetchedRows(spans []keys.Span) bool {
	known := t.prefetchedRows
	return known != nil && t.hasReadScope(known.scope) && !slices.ContainsFunc(spans, func(span keys.Span) bool { return !known.spans.Contains(span) })
}

// selectRows takes sorted and disjoint spans.
func (p *prefetchedRows) selectRows(spans []keys.Span) (rows []mvcc.Patch) {
	for _, span := range spans {
		rows = append(rows, mvcc.SelectPatches(p.rows, span)...)
	}
	return rows
}

// prefetchedLock is a grant that LockRows has not asked for.
type prefetchedLock struct {
	// attempt has the response. It is nil once another request for the key may have changed the grant.
	attempt *lockAttempt
	mode    protocol.RowLockMode
	scope   readScope
}

// PrefetchLocks takes the locks of those of rowKeys that are free, and that the transaction has neither locked nor written. It charges memory for their rows,
// and stops early without isComplete if that fails. After an error, the stores may hold further locks until the transaction ends.
func (t *Transaction) PrefetchLocks(ctx context.Context, rowKeys []keys.Key, mode protocol.RowLockMode, memory *admission.MemoryAccount) (isComplete bool, _ error) {
	if len(rowKeys) == 0 || t.TableLockTS != 0 || t.checkWritable() != nil {
		return true, nil
	}
	locks, scope := t.openLockSet(), t.getReadScope()
	attempts := locks.newChecks(slices.DeleteFunc(slices.Clone(rowKeys), func(key keys.Key) bool {
		_, isPrefetched := locks.getPrefetched(key)
		return isPrefetched || locks.isReserved(key) || len(key) > MaxKeyBytes || locks.get(key).mode != protocol.RowLockNone || t.HasWritten(key)
	}))
	for _, attempt := range attempts {
		attempt.readTS = t.GetLockTS()
	}
	request := &protocol.LockRowsRequest{Mode: mode, ReadTs: uint64(t.GetLockTS()), SnapshotTs: uint64(scope.readTS), StagingIds: t.stagingIDs}
	request.WaitsForInserts = t.waitsForInserts(LockOptions{ExpectsAbsence: mode == protocol.RowLockExclusive})
	var isOutOfMemory atomic.Bool
	err := locks.sendRequests(ctx, request, attempts, grantRecorder{memory: memory, isOutOfMemory: &isOutOfMemory, record: func(attempt *lockAttempt) {
		if len(locks.prefetched) == 0 {
			locks.prefetched, locks.prefetchTime = map[string]prefetchedLock{}, time.Now()
		}
		locks.prefetched[string(attempt.key)] = prefetchedLock{attempt, mode, scope}
	}})
	return err == nil && !isOutOfMemory.Load(), err
}

// isReserved reports whether key is that of the reservation, whose end would release a prefetched lock of it.
func (s *rowLockSet) isReserved(key keys.Key) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.reservedKey != nil && slices.Equal(key, s.reservedKey)
}

func (s *rowLockSet) getPrefetched(key keys.Key) (lock prefetchedLock, isFound bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	lock, isFound = s.prefetched[string(key)]
	return lock, isFound
}

// PeekRow returns the value that an exclusive lock of key will probably have, if the transaction has written it or prefetched that lock.
func (t *Transaction) PeekRow(key keys.Key) (value []byte, isKnown bool) {
	if mutation, isBuffered := t.buffer.get(key); isBuffered && mutation.Kind == mvcc.KindPut {
		return mutation.Value, true
	} else if isBuffered || t.locks == nil {
		return nil, isBuffered
	}
	lock, _ := t.locks.getPrefetched(key)
	if lock.attempt == nil || lock.attempt.response == nil {
		return nil, false
	}
	if response := lock.attempt.response; response.State == protocol.RowPresent {
		return append([]byte{}, response.Value...), true
	}
	return nil, true
}

// claimPrefetchedLocks records the prefetched grants that answer request, completes their attempts as tryLock does, and returns the other attempts.
func (t *Transaction) claimPrefetchedLocks(request *protocol.LockRowsRequest, attempts []*lockAttempt) []*lockAttempt {
	s := t.locks
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.prefetched) == 0 {
		return attempts
	}
	return slices.DeleteFunc(attempts, func(attempt *lockAttempt) bool {
		lock, isFound := s.prefetched[string(attempt.key)]
		if !isFound {
			return false
		} else if !lock.answers(request) || !t.hasReadScope(lock.scope) || !s.client.rowLocks.isCurrent(attempt.key, lock.attempt.response.LeaderVersion) {
			s.prefetched[string(attempt.key)], s.isRequestingPrefetched = prefetchedLock{}, true
			return false
		}
		delete(s.prefetched, string(attempt.key))
		s.addLocked(attempt.key, lock.mode)
		attempt.response, attempt.readTS = lock.attempt.response, lock.attempt.readTS
		return true
	})
}

// finishRequests follows the requests for the attempts that claimPrefetchedLocks has returned.
func (s *rowLockSet) finishRequests() {
	if s.isRequestingPrefetched { // Only this goroutine modifies it.
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.isRequestingPrefetched = false
	}
}

// answers reports whether the response of l is a final one for request. That of a row which has changed since the snapshot depends on the request.
func (l prefetchedLock) answers(request *protocol.LockRowsRequest) bool {
	if l.attempt == nil || l.attempt.response == nil || l.mode != request.Mode {
		return false
	}
	response, readTS := l.attempt.response, uint64(l.scope.readTS)
	isUnchanged := response.VersionTs <= readTS && request.SnapshotTs == readTS && (request.QueryTs == 0 || request.QueryTs == readTS)
	return !response.IsTooOld && (isUnchanged || l.mode == protocol.RowLockIncrement && response.State == protocol.RowPresent && request.QueryTs == 0)
}

// HasPrefetchedLocks reports whether some have not been asked for, and have not ended.
func (t *Transaction) HasPrefetchedLocks() bool {
	if t.locks == nil {
		return false
	}
	t.locks.mutex.Lock()
	defer t.locks.mutex.Unlock()
	return len(t.locks.prefetched) > 0
}

// DropPrefetched forgets the prefetched rows, and releases the prefetched locks.
func (t *Transaction) DropPrefetched() {
	if t.prefetchedRows = nil; t.HasPrefetchedLocks() {
		t.locks.mutex.Lock()
		defer t.locks.mutex.Unlock()
		t.locks.sendNoticeLocked(t.locks.endPrefetchLocked(&protocol.RowLockNotice{}))
	}
}

// endPrefetchLocked returns notice, which then also lowers each prefetched lock to the mode that the transaction holds.
func (s *rowLockSet) endPrefetchLocked(notice *protocol.RowLockNotice) *protocol.RowLockNotice {
	for key := range s.prefetched {
		if mode := s.held[key].mode; mode != protocol.RowLockExclusive && key != string(s.reservedKey) {
			notice.LoweredKeys, notice.LoweredModes = append(notice.LoweredKeys, []byte(key)), append(notice.LoweredModes, mode)
		}
	}
	s.prefetched = nil
	return notice
}
