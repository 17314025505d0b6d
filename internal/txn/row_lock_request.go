package txn

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"tessel/internal/admission"
	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/routing"
)

// tryLock sets the response of each attempt, without waiting for a holder. A version above the lock timestamp is read
// again at a later one: the oracle may not have issued its commit_ts yet, which another commit could then share.
func (t *Transaction) tryLock(ctx context.Context, attempts []*lockAttempt, options LockOptions) error {
	request := &protocol.LockRowsRequest{Mode: options.Mode, StagingIds: t.stagingIDs, WaitsForInserts: t.waitsForInserts(options)}
	request.SnapshotTs = uint64(min(t.GetStatementTS(), cmp.Or(options.SnapshotTS, protocol.MaxTimestamp)))
	if options.OmitsUnchanged && !t.buffer.hasIncrements {
		request.KnownTs = uint64(options.SnapshotTS)
	}
	if options.FollowsQuery && options.SnapshotTS != protocol.MaxTimestamp {
		request.QueryTs = uint64(options.SnapshotTS)
	}
	attempts = t.claimPrefetchedLocks(request, slices.Clone(attempts))
	defer t.locks.finishRequests()
	sortAttempts(attempts)
	for _, attempt := range attempts {
		attempt.response = nil
	}
	recorder := grantRecorder{memory: t.ReadMemory, record: func(attempt *lockAttempt) { t.locks.addLocked(attempt.key, options.Mode) }}
	for len(attempts) > 0 {
		// Without the barrier at this timestamp, a deposed leader could answer.
		request.ReadTs = uint64(t.GetLockTS())
		if err := t.locks.sendRequests(ctx, request, attempts, recorder); err != nil {
			return err
		}
		if slices.ContainsFunc(attempts, func(attempt *lockAttempt) bool { return attempt.response.IsOutOfMemory }) {
			return ErrRowLocksOutOfMemory
		}
		isBehind := false
		attempts = slices.DeleteFunc(attempts, func(attempt *lockAttempt) bool {
			state := attempt.response.State
			attempt.readTS = t.GetLockTS()
			if state == protocol.RowBusy || (options.Mode == protocol.RowLockIncrement && state == protocol.RowPresent) {
				return true
			}
			isNewer := protocol.Timestamp(attempt.response.VersionTs) > attempt.readTS
			isBehind = isBehind || isNewer
			return !isNewer
		})
		if isBehind {
			if err := t.advanceLockTS(ctx); err != nil {
				return err
			}
		}
	}
	return nil
}

// waitsForInserts returns that field of a request with options. A store cannot tell the transaction's running staging from another's.
func (t *Transaction) waitsForInserts(options LockOptions) bool {
	return options.ExpectsAbsence && (t.staged == nil || !slices.ContainsFunc(t.staged.unendedIDs, func(id uint64) bool { return !slices.Contains(t.stagingIDs, id) }))
}

func sortAttempts(attempts []*lockAttempt) {
	slices.SortFunc(attempts, func(a, b *lockAttempt) int { return bytes.Compare(a.key, b.key) })
}

// grantRecorder receives the grants of a request. The zero value suits a request without a mode.
type grantRecorder struct {
	// record runs with the mutex of the lock set.
	record func(*lockAttempt)
	// memory is nil, or is charged for the rows.
	memory *admission.MemoryAccount
	// isOutOfMemory, unless nil, is set instead of failing for a lack of memory, and the remaining keys of that store get no response.
	// A failure would cancel the requests to the other stores, whose grants nobody would record.
	isOutOfMemory *atomic.Bool
}

// sendRequests sends template with the keys of the sorted attempts.
func (s *rowLockSet) sendRequests(ctx context.Context, template *protocol.LockRowsRequest, attempts []*lockAttempt, recorder grantRecorder) error {
	return routing.DispatchKeys(ctx, s.client.router, toLeader, attempts, func(attempt *lockAttempt) keys.Key { return attempt.key },
		func(ctx context.Context, batch routing.KeyBatch[*lockAttempt]) (rejected []*lockAttempt, err error) {
			sent := batch.ListItems()
			request := &protocol.LockRowsRequest{Owner: s.owner, Mode: template.Mode, ReadTs: template.ReadTs, KnownTs: template.KnownTs, StagingIds: template.StagingIds}
			request.QueryTs, request.SnapshotTs, request.WaitsForInserts = template.QueryTs, template.SnapshotTs, template.WaitsForInserts
			for i, attempt := range sent {
				if request.Keys = append(request.Keys, attempt.key); attempt.earlierReadTS != 0 {
					timestamps := request.EarlierReadTimestamps
					request.EarlierReadTimestamps = append(append(timestamps, make([]uint64, i-len(timestamps))...), uint64(attempt.earlierReadTS))
				}
			}
			request.Sequence = beginRequest(s, batch)
			response, err := s.client.lockCalls.Request(ctx, batch.Store, request)
			if err != nil {
				s.hasUnansweredRequest.Store(true)
				return nil, err
			}
			if len(response.GetRows()) != len(sent) {
				return nil, fmt.Errorf("store %d returned %d rows for %d keys to lock", batch.Store.ID, len(response.GetRows()), len(sent))
			}
			for i, row := range response.GetRows() {
				isGranted := row.State >= protocol.RowAbsent && request.Mode != protocol.RowLockNone
				if row.State == protocol.RowRejected || isGranted && !s.acceptGrant(sent[i].key, row.LeaderVersion, func() { recorder.record(sent[i]) }) {
					rejected = append(rejected, sent[i])
					continue
				}
				sent[i].response = row
			}
			if index := slices.IndexFunc(response.GetRows(), (*protocol.LockedRow).GetIsTooOld); index >= 0 {
				return nil, &SnapshotTooOldError{Timestamp: cmp.Or(protocol.Timestamp(request.SnapshotTs), sent[index].earlierReadTS)}
			}
			if len(rejected) > 0 {
				s.client.router.UpdateRoutes(response.GetRoutes())
			}
			if err = chargeRead(recorder.memory, response.SizeVT()); err != nil && recorder.isOutOfMemory != nil {
				recorder.isOutOfMemory.Store(true)
				return nil, nil
			}
			return rejected, err
		})
}

// acceptRows completes attempts from their responses.
func (t *Transaction) acceptRows(attempts []*lockAttempt, options LockOptions) error {
	for _, attempt := range attempts {
		response := attempt.response
		versionTS := protocol.Timestamp(response.VersionTs)
		if response.IsReinserted && response.State == protocol.RowPresent && !attempt.IsBuffered {
			response.State = protocol.RowAbsent
		}
		attempt.IsChanged, attempt.IsMoved = versionTS > options.SnapshotTS, response.IsMoved && response.State == protocol.RowAbsent
		if attempt.IsSkipped = response.State == protocol.RowBusy; response.State == protocol.RowPresent {
			if attempt.Value = response.Value; attempt.Value == nil {
				attempt.Value = []byte{}
			}
		}
		if attempt.IsSkipped || options.Mode == protocol.RowLockIncrement {
			continue
		}
		if response.IsOverwritten {
			return t.NewConflictError(attempt.key)
		}
		if t.locks.get(attempt.key).mode == protocol.RowLockExclusive {
			t.locks.addToGroup(newLockGroupID(attempt.key, response), bytes.Clone(attempt.key), attempt.readTS)
		}
		t.locks.recordRead(attempt.key, attempt.readTS, versionTS, options.Mode == protocol.RowLockShared && attempt.Value != nil)
		if increment, isBuffered := t.buffer.get(attempt.key); isBuffered {
			if err := t.replaceIncrement(increment, attempt); err != nil {
				return err
			}
		}
	}
	return nil
}
