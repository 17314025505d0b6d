package store

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/replication"
	"tessel/internal/store/concurrency"
	"tessel/internal/store/rowlock"
	"tessel/internal/vector"
)

// requestedRow is a key of a request, with its row of the response.
type requestedRow struct {
	key     keys.Key
	request *protocol.LockRowsRequest
	// leader is the region's leadership when the request arrived.
	leader *concurrency.Leadership
	// earlierReadTS is 0 unless the owner has already read the row under a lock.
	earlierReadTS protocol.Timestamp
	*protocol.LockedRow
}

// lockCall is a request for row locks while the store serves it.
type lockCall struct {
	request  *protocol.LockRowsRequest
	response *protocol.LockRowsResponse
	// rows has the keys whose regions the store leads. grants is parallel to it, once acquireLocks has run.
	rows   []requestedRow
	grants []rowlock.Result
}

// newLockCall omits the keys for which findLeadership returns nil.
func newLockCall(request *protocol.LockRowsRequest, findLeadership func(keys.Key) *concurrency.Leadership) (lockCall, error) {
	call := lockCall{request: request, response: &protocol.LockRowsResponse{Rows: make([]*protocol.LockedRow, len(request.GetKeys()))}}
	for i, key := range request.GetKeys() {
		if i > 0 && bytes.Compare(request.Keys[i-1], key) >= 0 {
			return call, errors.New("the keys to lock are not strictly ascending")
		}
		call.response.Rows[i] = &protocol.LockedRow{}
		if leader := findLeadership(key); leader != nil {
			row := requestedRow{key: key, request: request, leader: leader, LockedRow: call.response.Rows[i]}
			row.LeaderVersion = leader.Version
			if i < len(request.GetEarlierReadTimestamps()) {
				row.earlierReadTS = protocol.Timestamp(request.EarlierReadTimestamps[i])
			}
			call.rows = append(call.rows, row)
		}
	}
	return call, nil
}

func (s *Store) handleLockRows(ctx context.Context, request *protocol.LockRowsRequest) (*protocol.LockRowsResponse, error) {
	call, err := newLockCall(request, func(key keys.Key) *concurrency.Leadership {
		return s.concurrency.WaitForLeadership(ctx, s.host.FindReplica(key))
	})
	if err != nil {
		return nil, err
	}
	if request.GetMode() == protocol.RowLockNone {
		err = s.verifyRows(ctx, &call)
	} else {
		err = s.lockRows(ctx, &call)
	}
	s.addRoutes(&call)
	return call.response, err
}

// handleLockRowBatch serves the requests of many transactions with one barrier and one snapshot. It waits for no
// prewrite or recovery: a request that would has no effect, and gets a response without rows.
func (s *Store) handleLockRowBatch(ctx context.Context, batch *protocol.LockRowBatch) (*protocol.LockRowBatchResponse, error) {
	for _, release := range batch.GetReleases() {
		s.concurrency.RowLocks.ApplyNotice(release)
	}
	calls, barrier := make([]lockCall, len(batch.GetRequests())), &protocol.LockRowsRequest{}
	rows, mustWait := make([]requestedRow, 0, len(calls)), make([]bool, len(calls))
	for i, request := range batch.GetRequests() {
		var err error
		calls[i], err = newLockCall(request, func(key keys.Key) *concurrency.Leadership {
			leader, isKnown := s.concurrency.TryLeadership(s.host.FindReplica(key))
			mustWait[i] = mustWait[i] || !isKnown
			return leader
		})
		if err != nil {
			return nil, err
		}
		barrier.ReadTs = max(barrier.ReadTs, request.GetReadTs())
	}
	for i := range calls {
		if mustWait[i] = mustWait[i] || len(s.acquireLocks(&calls[i])) > 0; !mustWait[i] {
			rows = append(rows, calls[i].rows...)
		}
	}
	slices.SortFunc(rows, func(a, b requestedRow) int { return bytes.Compare(a.key, b.key) })
	err := s.readNewestRows(ctx, barrier, rows)
	response := &protocol.LockRowBatchResponse{Responses: make([]*protocol.LockRowsResponse, len(calls))}
	for i := range calls {
		call := &calls[i]
		isDeclined := mustWait[i] || len(call.applyGrants()) > 0
		if s.releaseUnreturnedLocks(call, isDeclined || err != nil); isDeclined {
			call.response.Rows = nil
		}
		s.addRoutes(call)
		response.Responses[i] = call.response
	}
	return response, err
}

// addRoutes tells the caller what the store knows of the regions of the rejected keys.
func (s *Store) addRoutes(call *lockCall) {
	var rejected []keys.Span
	for i, row := range call.response.Rows {
		if row.State == protocol.RowRejected {
			rejected = append(rejected, keys.PointSpan(call.request.Keys[i]))
		}
	}
	call.response.Routes = s.newRejection(rejected).GetRoutes()
}

// verifyRows serves a request without a mode. The prewrite of a transaction that has given up may arrive after a grant, and shows no loss of it.
func (s *Store) verifyRows(ctx context.Context, call *lockCall) error {
	ownerID := call.request.GetOwner().GetId()
	for _, row := range call.rows {
		row.LeaseId = s.concurrency.RowLocks.FindLeaseID(ownerID, row.key)
	}
	err := s.readNewestRows(ctx, call.request, call.rows)
	committing := slices.DeleteFunc(slices.Clone(call.rows), func(row requestedRow) bool { return row.State != protocol.RowBusy })
	if err == nil && s.resolveDecided(ctx, protocol.RowLockExclusive, committing) {
		err = s.readNewestRows(ctx, call.request, committing)
	}
	for _, row := range call.rows {
		if row.LeaseId != s.concurrency.RowLocks.FindLeaseID(ownerID, row.key) || s.findLeadership(row.key) != row.leader {
			row.LeaseId = 0
		}
		row.CompetingMode = s.concurrency.RowLocks.FindCompetingMode(ownerID, row.key)
	}
	return err
}

// lockRows keeps only the locks whose rows it returns.
func (s *Store) lockRows(ctx context.Context, call *lockCall) error {
	if admissions := s.acquireLocks(call); len(admissions) > 0 && !concurrency.WaitForAdmissions(ctx, admissions) {
		for _, row := range call.rows {
			row.LeaseId = 0
		}
	}
	err := s.readNewestRows(ctx, call.request, call.rows)
	if committing := call.applyGrants(); err == nil && s.resolveDecided(ctx, call.request.GetMode(), committing) {
		err = s.readNewestRows(ctx, call.request, committing)
	}
	s.releaseUnreturnedLocks(call, err != nil)
	return err
}

// acquireLocks takes the free locks, and returns the prewrites that must be applied before their rows are read.
func (s *Store) acquireLocks(call *lockCall) (admissions rowlock.Admissions) {
	requests := make([]rowlock.Request, len(call.rows))
	for i, row := range call.rows {
		requests[i] = rowlock.Request{Key: row.key, Sequence: call.request.GetSequence()}
	}
	call.grants, admissions = s.concurrency.RowLocks.TryAcquire(call.request.GetOwner(), call.request.GetMode(), requests)
	for i, grant := range call.grants {
		call.rows[i].LeaseId = grant.LeaseID
	}
	return admissions
}

// applyGrants marks the rows without a grant as busy, and returns the granted ones that a prewrite has locked.
func (c *lockCall) applyGrants() (committing []requestedRow) {
	for i, grant := range c.grants {
		switch row := c.rows[i]; {
		case row.State == protocol.RowRejected:
		case !grant.IsGranted:
			row.State, row.Value, row.IsOutOfMemory = protocol.RowBusy, nil, grant.IsOutOfMemory
		case row.State == protocol.RowBusy:
			committing = append(committing, row)
		}
	}
	return committing
}

// releaseUnreturnedLocks undoes the grants of the rows that are busy or rejected, or with hasFailed of all.
func (s *Store) releaseUnreturnedLocks(call *lockCall, hasFailed bool) {
	for i, grant := range call.grants {
		row := call.rows[i]
		if s.findLeadership(row.key) != row.leader {
			row.State = protocol.RowRejected // Another leader may have granted the lock before the row was read.
		}
		if grant.IsGranted && (row.State < protocol.RowAbsent || hasFailed) {
			s.concurrency.RowLocks.Lower(call.request.GetOwner().GetId(), row.key, grant.PreviousMode)
		}
	}
}

// readNewestRows sets the state of rows, which are sorted and may repeat a key, with the barrier and the stagings
// of scope. A row that a prewrite has locked is busy, and one that the store cannot serve is rejected.
func (s *Store) readNewestRows(ctx context.Context, scope *protocol.LockRowsRequest, rows []requestedRow) error {
	if len(rows) == 0 {
		return ctx.Err()
	}
	request := ReadRequest{
		ReadTS: protocol.Timestamp(scope.GetReadTs()), ReplicaRead: protocol.ReplicaRead_REPLICA_READ_LEADER,
		Spans: make([]keys.Span, 0, len(rows)), StagingIDs: scope.GetStagingIds(), showsNewest: true,
	}
	for i, row := range rows {
		if row.State = protocol.RowRejected; i == 0 || !bytes.Equal(rows[i-1].key, row.key) {
			request.Spans = append(request.Spans, keys.PointSpan(row.key))
		}
	}
	result, err := s.takeViews(ctx, request, replication.BarrierOptions{IsDataOnly: true, AsksOneMember: true})
	if err != nil {
		return err
	}
	var iterator mvcc.Iterator
	for views, sizeBytes := result.Views, 0; len(rows) > 0 && len(views) > 0 && sizeBytes < vector.MaxBatchBytes && err == nil; {
		switch order := bytes.Compare(rows[0].key, views[0].View.Span.Start); {
		case order > 0:
			views = views[1:]
		case order < 0:
			rows = rows[1:]
		default:
			rows[0].IsTooOld = rows[0].lacksHistory(views[0])
			err = rows[0].readNewestVersion(&iterator, views[0].View)
			rows, sizeBytes = rows[1:], sizeBytes+len(rows[0].Value)
		}
	}
	return errors.Join(err, iterator.Close(), result.Close())
}

func (r requestedRow) readNewestVersion(iterator *mvcc.Iterator, view *mvcc.View) error {
	if view.RulesOutPoint() {
		iterator.ResetToRows(nil)
	} else {
		iterator.Reset(view, view.Span, nil, false)
	}
	if r.State = protocol.RowAbsent; iterator.Next() {
		if r.State = protocol.RowPresent; uint64(iterator.CommitTS()) > r.request.GetKnownTs() {
			r.Value = bytes.Clone(iterator.Value())
		}
	}
	r.VersionTs, r.IsMoved = uint64(iterator.MaxCommitTS()), iterator.HasMarkedDeletion()
	if view.HasPendingStaging(r.request.GetStagingIds()) {
		r.LeaseId = 0 // An import may have the key already, and then commits without a prewrite of it.
	}
	hasStagedWriter, err := view.HasStagedWriter(r.request.GetWaitsForInserts())
	if hasStagedWriter || isBlocked(view, r.request.GetMode()) {
		r.State, r.Value = protocol.RowBusy, nil
	}
	err = errors.Join(err, iterator.Err())
	if queryTS := r.request.GetQueryTs(); queryTS != 0 && r.VersionTs > queryTS && r.State != protocol.RowBusy && err == nil {
		r.IsReinserted, r.IsMoved, err = view.FindDeletionAfter(protocol.Timestamp(queryTS))
	}
	if r.earlierReadTS != 0 && protocol.Timestamp(r.VersionTs) > r.earlierReadTS && err == nil {
		r.IsOverwritten, err = view.IsOverwrittenAfter(r.earlierReadTS)
	}
	return err
}

// lacksHistory reports whether view may lack a change of the row since one of the owner's timestamps.
func (r requestedRow) lacksHistory(view ReadView) bool {
	timestamps := [...]protocol.Timestamp{protocol.Timestamp(r.request.GetSnapshotTs()), protocol.Timestamp(r.request.GetQueryTs()), r.earlierReadTS}
	return slices.ContainsFunc(timestamps[:], func(sinceTS protocol.Timestamp) bool { return sinceTS != 0 && !view.hasHistorySince(sinceTS) })
}

// isBlocked reports whether the prewrite locks of a row conflict with mode.
func isBlocked(view *mvcc.View, mode protocol.RowLockMode) bool {
	switch mode {
	case protocol.RowLockNone:
		return view.HasWriterLock()
	case protocol.RowLockIncrement:
		return view.HasExclusiveLock()
	default:
		return view.CountLocks() > 0
	}
}

func (s *Store) resolveDecided(ctx context.Context, mode protocol.RowLockMode, rows []requestedRow) (isChanged bool) {
	rowKeys := make([]keys.Key, len(rows))
	for i, row := range rows {
		rowKeys[i] = row.key
	}
	return s.concurrency.ResolveDecided(ctx, mode, rowKeys)
}
