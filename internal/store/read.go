package store

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

	"tessel/internal/admission"
	"tessel/internal/kernel"
	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/replication"
	"tessel/internal/timeutil"
	"tessel/internal/txn"
)

// errOutcomeCollected means that a view has a lock whose transaction's outcome record may have been deleted.
var errOutcomeCollected = errors.New("the outcome of a lock is below the GC safe point")

// ReadRequest describes a read.
type ReadRequest struct {
	// ReadTS must not be above the oracle's last timestamp.
	ReadTS protocol.Timestamp
	// Spans is sorted and disjoint.
	Spans []keys.Span
	// ReplicaRead, if it is REPLICA_READ_LEADER, rejects the regions that this store does not lead.
	ReplicaRead protocol.ReplicaRead
	// IsHedge means that the leaders are probably late.
	IsHedge bool
	// IncludesDisputed lets the read see the regions whose replicas differ.
	IncludesDisputed bool
	// OmitsPatches is for a caller that reads the views only through NewChangeReader.
	OmitsPatches bool
	// StagingIDs is as in protocol.RowsRequest. The views have the rows of these stagings.
	StagingIDs []uint64
	// MaxDeferredBytes, if positive, lets the read return ReadResult.DeferredRows of up to that size instead of looking up outcomes.
	MaxDeferredBytes int
	// showsNewest makes the views show all versions and locks. ReadTS is then only that of the barrier, or 0 for none.
	showsNewest bool
}

// ReadView is the part of a requested span that lies in one region.
type ReadView struct {
	View *mvcc.View
	// Patches are the rows in View.Span whose locks have committed at or before the read timestamp.
	Patches []mvcc.Patch

	read *replication.Read
}

// GetRegion returns the descriptor of the view's region, which must not be changed.
func (v ReadView) GetRegion() *protocol.RegionDescriptor { return v.read.Region }

// ReadResult is what a store can serve of a read. The spans of Views and of Rejection cover the
// requested spans exactly once.
type ReadResult struct {
	// Views is in key order.
	Views []ReadView
	// Rejection is nil if nothing was rejected.
	Rejection   *protocol.ReadRejection
	RegionCount int
	LockCount   int
	BarrierWait time.Duration
	OutcomeWait time.Duration
	// CollectedHolders has the start_ts of each lock holder for whose collected outcome all spans were rejected.
	CollectedHolders []uint64
	// DeferredRows is nil, or has the rows that the views and their patches lack.
	DeferredRows *mvcc.DeferredRows

	snapshot *mvcc.Snapshot
	// patchMemory is charged if the patches are many.
	patchMemory admission.MemoryAccount
	// outcomes has the committed holders of the views' locks, by start_ts.
	outcomes map[protocol.Timestamp]mvcc.Outcome
}

// Close releases the views.
func (r *ReadResult) Close() error {
	r.patchMemory.Clear()
	return r.snapshot.Close()
}

// GetHistory returns the timestamps at which all regions of the views can be read.
func (r *ReadResult) GetHistory() (history protocol.History) {
	for _, view := range r.Views {
		history = history.Intersect(view.read.Attributes.GetHistory())
	}
	return history
}

// VisitHistory calls mvcc.View.VisitHistory on each view.
func (r *ReadResult) VisitHistory(ctx context.Context, history protocol.History, visit func(keys.Key, protocol.Timestamp)) (err error) {
	for i := 0; i < len(r.Views) && err == nil; i++ {
		err = r.Views[i].View.VisitHistory(ctx, history, r.outcomes, visit)
	}
	return err
}

// ListResolutions returns the outcome of each committed holder of the views' locks.
func (r *ReadResult) ListResolutions() (resolutions []*protocol.Resolution) {
	for startTS, outcome := range r.outcomes {
		resolutions = append(resolutions, outcome.NewResolution(startTS))
	}
	return resolutions
}

// Read returns consistent views of the requested spans, which the caller must close. It fails with a
// *txn.SnapshotTooOldError, or if the primary region of a lock is unavailable.
func (s *Store) Read(ctx context.Context, request ReadRequest) (*ReadResult, error) {
	var patchDelay time.Duration
	for options := (replication.BarrierOptions{IsDataOnly: true, AsksAllMembers: request.IsHedge}); ; {
		result, err := s.takeViews(ctx, request, options)
		if err != nil {
			return nil, err
		}
		if slices.ContainsFunc(result.Views, func(view ReadView) bool { return !view.isReadableAt(request.ReadTS) }) {
			err = &txn.SnapshotTooOldError{Timestamp: request.ReadTS}
		} else {
			err = s.patchViews(ctx, result, request)
		}
		// The leader has resolved such a lock if its transaction committed, so a new barrier removes
		// it from the view. If it is still there, the lock resolver is about to roll it back.
		isCollected := errors.Is(err, errOutcomeCollected)
		if isCollected && options.IgnoreSafeTimestamp {
			result.Views, result.Rejection, err = nil, s.newRejection(request.Spans), nil
		}
		if err == nil {
			s.loads.recordRead(result)
			s.metrics.barrierSeconds.Observe(result.BarrierWait.Seconds())
			return result, nil
		}
		switch closeErr := result.Close(); {
		case closeErr == nil && errors.Is(err, errPatchesNotAdmitted):
			s.metrics.patchWaits.Inc()
			patchDelay = patchBackoff.GetNextDelay(patchDelay)
			timeutil.Sleep(ctx, patchDelay)
		case closeErr == nil && (isCollected || errors.Is(err, errLocksResolved)):
			options.IgnoreSafeTimestamp = true
		default:
			return nil, errors.Join(err, closeErr)
		}
	}
}

// readPlan is the local replicas that a read addresses.
type readPlan struct {
	reads []replication.Read
	// pieces are the requested spans, cut at the replicas' bounds; reads[readIndexes[i]] holds pieces[i].
	pieces      []mvcc.RegionSpan
	readIndexes []int
	rejected    []keys.Span
}

func (s *Store) planRead(request ReadRequest) readPlan {
	plan := readPlan{reads: s.host.PrepareReads(request.Spans)}
	if request.ReplicaRead == protocol.ReplicaRead_REPLICA_READ_LEADER {
		plan.reads = slices.DeleteFunc(plan.reads, func(read replication.Read) bool { return !read.Replica.Status().IsLeader })
	}
	pieceCount := max(len(plan.reads), len(request.Spans))
	plan.pieces, plan.readIndexes = make([]mvcc.RegionSpan, 0, pieceCount), make([]int, 0, pieceCount)
	readIndex := 0
	for _, rest := range request.Spans {
		for ; readIndex < len(plan.reads) && !rest.IsEmpty(); readIndex++ {
			plan.prefetchRegions(readIndex)
			region := plan.reads[readIndex].Region
			if rest = plan.takePiece(readIndex, rest); bytes.Compare(region.EndKey, rest.End) > 0 {
				break // The region may hold a part of the next span.
			}
		}
		if !rest.IsEmpty() {
			plan.rejected = append(plan.rejected, rest)
		}
	}
	return plan
}

// prefetchRegions starts to load descriptors that follow reads[index], and then their keys.
func (p *readPlan) prefetchRegions(index int) {
	const distance = 6
	if index+2*distance < len(p.reads) {
		kernel.PrefetchValue(p.reads[index+2*distance].Region)
		region := p.reads[index+distance].Region
		kernel.Prefetch(region.StartKey)
		kernel.Prefetch(region.EndKey)
	}
}

// takePiece assigns to a read its part of span, rejects the part before it and returns the part after it.
func (p *readPlan) takePiece(readIndex int, span keys.Span) keys.Span {
	region := p.reads[readIndex].Region
	piece := span.Intersect(region.Span())
	if piece.IsEmpty() {
		return span
	}
	if bytes.Compare(span.Start, piece.Start) < 0 {
		p.rejected = append(p.rejected, keys.Span{Start: span.Start, End: piece.Start})
	}
	p.pieces = append(p.pieces, mvcc.RegionSpan{RegionID: region.ID(), Span: piece})
	p.readIndexes = append(p.readIndexes, readIndex)
	return keys.Span{Start: piece.End, End: span.End}
}

// takeViews passes the read barrier and takes the views of the replicas whose epochs are still the same.
func (s *Store) takeViews(ctx context.Context, request ReadRequest, options replication.BarrierOptions) (*ReadResult, error) {
	plan := s.planRead(request)
	barrierStart := time.Now()
	barrierTS := request.ReadTS
	if count := len(request.StagingIDs); count > 0 {
		// A replica may have passed the barrier at ReadTS before the rows were staged.
		barrierTS = max(barrierTS, protocol.Timestamp(request.StagingIDs[count-1]))
	}
	if barrierTS != 0 || !request.showsNewest {
		s.host.PassBarrier(ctx, barrierTS, plan.reads, options)
	}
	if request.showsNewest {
		request.ReadTS = protocol.MaxTimestamp
	}
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	result := &ReadResult{BarrierWait: time.Since(barrierStart), Views: make([]ReadView, 0, len(plan.pieces))}
	var err error
	s.host.Capture(plan.reads, func() { result.snapshot, err = s.rows.NewSnapshot(request.ReadTS, plan.pieces) })
	if err != nil {
		return nil, err
	}
	for i := range result.snapshot.Views {
		view, read := &result.snapshot.Views[i], &plan.reads[plan.readIndexes[i]]
		if read.Err != nil || view.IsRejected || isRefusedAsDisputed(read.Region, view.Span) && !request.IncludesDisputed {
			plan.rejected = append(plan.rejected, view.Span)
			continue
		}
		if len(result.Views) == 0 || result.Views[len(result.Views)-1].read != read {
			result.RegionCount++
		}
		taken := ReadView{View: view, read: read}
		if !taken.showOwnStagings(request.StagingIDs) {
			return nil, errors.Join(protocol.ErrStagingRolledBack, result.Close())
		}
		view.RegionSizeBytes = read.Attributes.SizeBytes
		result.LockCount += view.CountLocks()
		result.Views = append(result.Views, taken)
	}
	result.Rejection = s.newRejection(plan.rejected)
	return result, nil
}

// newRejection returns the union of spans with the routes that the store knows, or nil if it is empty.
func (s *Store) newRejection(spans []keys.Span) *protocol.ReadRejection {
	if len(spans) == 0 {
		return nil
	}
	spans = keys.NewSpanSet(spans...).Spans()
	rejection := &protocol.ReadRejection{Spans: protocol.NewSpans(spans)}
	for _, span := range spans {
		rejection.Routes = append(rejection.Routes, s.host.FindRoutes(span)...)
	}
	rejection.Routes = slices.CompactFunc(rejection.Routes, func(a, b *protocol.RegionRoute) bool { return a.GetRegion() == b.GetRegion() })
	return rejection
}

// patchViews looks up the outcome of each transaction that has locks in the views, once, and sets the patches.
func (s *Store) patchViews(ctx context.Context, result *ReadResult, request ReadRequest) error {
	if result.LockCount == 0 {
		return nil
	}
	s.metrics.locksMet.Add(float64(result.LockCount))
	// known has only the outcomes with a commit. In a storm of locks, most holders have none.
	known := map[protocol.Timestamp]mvcc.Outcome{}
	findOutcome := func(startTS protocol.Timestamp) mvcc.Outcome {
		outcome, isKnown := known[startTS]
		if !isKnown {
			if outcome = s.outcomes.Find(startTS); outcome.HasCommit() {
				known[startTS] = outcome
			}
		}
		return outcome
	}
	var undecided mvcc.TransactionSet
	for _, view := range result.Views {
		view.View.VisitUndecidedHolders(findOutcome, undecided.Add)
	}
	lookedUp := undecided.List
	if len(lookedUp) > 0 && result.LockCount*minDeferredLockBytes <= request.MaxDeferredBytes {
		if err := result.deferRows(known, &undecided, request.MaxDeferredBytes); !errors.Is(err, mvcc.ErrNotDeferrable) {
			return err
		}
	}
	start := time.Now()
	outcomes, err := s.lookUpHolders(ctx, lookedUp, request.ReadTS, func() bool { return s.hasUnresolvedLocks(result.Views) })
	result.OutcomeWait = time.Since(start)
	if s.metrics.outcomeSeconds.Observe(result.OutcomeWait.Seconds()); err != nil {
		return err
	}
	for i, outcome := range outcomes {
		if outcome.Status == mvcc.StatusBelowSafePoint {
			result.CollectedHolders = append(result.CollectedHolders, uint64(lookedUp[i].StartTS))
		} else if outcome.HasCommit() {
			known[lookedUp[i].StartTS] = outcome
		}
	}
	if len(result.CollectedHolders) > 0 {
		return errOutcomeCollected
	}
	result.outcomes = known
	if len(known) == 0 || request.OmitsPatches {
		return nil
	}
	return s.buildPatches(ctx, result)
}

// buildPatches sets the patches from result.outcomes, or fails with errPatchesNotAdmitted.
func (s *Store) buildPatches(ctx context.Context, result *ReadResult) (err error) {
	patchCount := 0
	for i := 0; i < len(result.Views) && result.LockCount > maxUnlimitedPatchCount; i++ {
		patchCount += result.Views[i].View.CountCommittedLocks(result.outcomes)
	}
	result.patchMemory.Pool = s.memory
	finish, isAdmitted := s.patchLimiter.tryAdmit(patchCount, &result.patchMemory)
	if !isAdmitted {
		return errPatchesNotAdmitted
	}
	defer finish()
	for i := 0; i < len(result.Views) && err == nil; i++ {
		result.Views[i].Patches, err = result.Views[i].View.BuildPatchesContext(ctx, result.outcomes)
	}
	return err
}
