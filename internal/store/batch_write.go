package store

import (
	"context"
	"errors"
	"slices"
	"time"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/replication"
	"tessel/internal/store/rowlock"
)

const (
	// maxEpochAttemptCount bounds the proposals of a prewrite that splits and moves overtake.
	maxEpochAttemptCount = 3
	// slowRegionTimeout is how long the results of a request wait for its slowest region before they are reported without it.
	slowRegionTimeout = 30 * time.Millisecond
	// maxLeadershipTimeout bounds how long a region whose leader has become ready waits for the others of its request.
	maxLeadershipTimeout = 8 * slowRegionTimeout
)

// prewritePart is the mutations of a batch's prewrite at the indexes [from, to).
type prewritePart struct {
	prewrite  *protocol.Prewrite
	mutations mvcc.MutationList
	// result is that of the whole prewrite, at resultIndex of the response.
	result      *protocol.PrewriteResult
	resultIndex int
	from, to    int
	// rowLockedIndexes has the mutations of the whole prewrite that a row lock refuses.
	rowLockedIndexes []int
	// region has the keys of a part that cutPart has returned.
	region  *protocol.RegionDescriptor
	replica *replication.Replica
	// term is the replication.Proposal.Term of a part that admitParts has admitted.
	term uint64
	// sharesEntry is set if an earlier part of the request has the same region.
	sharesEntry bool
	// data is the command, or nil if all keys are refused.
	data          []byte
	refusals      []mvcc.KeyFailure
	proposalIndex int
}

func (p *prewritePart) failAll(status mvcc.Status) {
	p.result.Failures = append(p.result.Failures, &protocol.KeyFailure{From: uint32(p.from), To: uint32(p.to), Status: status})
}

func (p *prewritePart) failKeys(failures []mvcc.KeyFailure) {
	for _, failure := range failures {
		index := uint32(p.mutations.Search(failure.Key))
		p.result.Failures = append(p.result.Failures, &protocol.KeyFailure{From: index, To: index + 1, Status: failure.Status, Members: []byte(failure.Members)})
	}
}

// handleWriteBatches proposes the prewrites of one tick. It finds their regions by key, so a gateway that has
// not yet heard of a split or a move loses no time.
func (s *Store) handleWriteBatches(ctx context.Context, request *protocol.BatchWrites) (*protocol.BatchResults, error) {
	s.liveWriters.add(request.LiveStartTimestamps...)
	s.outcomes.Record(request.Outcomes...)
	if len(request.Outcomes) > 0 {
		s.resolver.schedule(time.Duration(request.TickNanoseconds))
	}
	response := &protocol.BatchResults{Results: make([]*protocol.PrewriteResult, len(request.Prewrites))}
	if len(request.Prewrites) == 0 {
		return response, nil
	}
	ctx, cancel := context.WithTimeout(ctx, time.Duration(request.TimeoutNanoseconds))
	defer cancel()
	valueBytes := 0
	for _, prewrite := range request.Prewrites {
		valueBytes = max(valueBytes, len(prewrite.Mutations))
		s.liveWriters.add(prewrite.StartTs)
	}
	s.waitForPrewriteBacklog(ctx, valueBytes)
	var admissions rowlock.Admissions
	defer admissions.Finish()
	pending := make([]prewritePart, len(request.Prewrites))
	for i, prewrite := range request.Prewrites {
		mutations, err := mvcc.ParseMutationList(prewrite.Mutations)
		if err != nil {
			return nil, err
		}
		response.Results[i] = &protocol.PrewriteResult{}
		pending[i] = prewritePart{prewrite: prewrite, mutations: mutations, result: response.Results[i], resultIndex: i, to: mutations.Len()}
	}
	for attempt, leadershipTimeout := 1, slowRegionTimeout; len(pending) > 0; {
		var parts []prewritePart
		for _, part := range pending {
			parts = s.cutPart(parts, part)
		}
		if ctx.Err() != nil {
			for i := range parts {
				parts[i].failAll(mvcc.StatusPending)
			}
			break
		}
		parts, deferred := s.admitParts(parts, &admissions)
		markSharedEntries(parts)
		err := visitInRuns(len(parts),
			func(i int) int { return len(parts[i].mutations.GetEncoded(parts[i].from, parts[i].to)) },
			func(i int) error { return s.preparePart(&parts[i]) })
		if err != nil {
			return nil, err
		}
		pending = s.proposeParts(ctx, response, parts, deferred, attempt < maxEpochAttemptCount)
		if admissions.Finish(); len(deferred) > 0 {
			if len(parts) > 0 || leadershipTimeout == slowRegionTimeout {
				reportEarlyResults(ctx, response, slices.Concat(pending, deferred))
			}
			s.waitForLeaderships(ctx, deferred, leadershipTimeout)
			pending, leadershipTimeout = append(pending, deferred...), min(2*leadershipTimeout, maxLeadershipTimeout)
		}
		if len(parts) > 0 {
			attempt++
		}
	}
	return response, nil
}

// waitForLeaderships waits up to timeout for the regions of all parts, so that those share the next proposals and report.
func (s *Store) waitForLeaderships(ctx context.Context, parts []prewritePart, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for i := range parts {
		s.concurrency.WaitForLeadership(ctx, parts[i].replica)
	}
}

// admitParts checks parts against the row locks, except those whose regions do not know their locks yet.
func (s *Store) admitParts(parts []prewritePart, admissions *rowlock.Admissions) (admitted, deferred []prewritePart) {
	admitted = parts[:0]
	for _, part := range parts {
		if leader, isKnown := s.concurrency.TryLeadership(part.replica); isKnown {
			part.term = leader.GetProposalTerm()
			admitted = append(admitted, part)
		} else {
			deferred = append(deferred, part)
		}
	}
	for i := range admitted {
		if i > 0 && admitted[i].prewrite == admitted[i-1].prewrite {
			admitted[i].rowLockedIndexes = admitted[i-1].rowLockedIndexes
		} else {
			admitted[i].rowLockedIndexes = s.concurrency.RowLocks.AdmitPrewrite(admitted[i].mutations, admissions)
		}
	}
	return admitted, deferred
}

// cutPart appends the pieces of part that lie in the store's replicas, and fails the rest.
func (s *Store) cutPart(parts []prewritePart, part prewritePart) []prewritePart {
	for end := part.to; part.from < end; part.from = part.to {
		part.to = part.from + 1
		replica := s.host.FindReplica(part.mutations.GetKey(part.from))
		if replica == nil {
			part.failAll(mvcc.StatusUnavailable)
			continue
		}
		if part.replica, part.region = replica, replica.Region(); part.to < end {
			part.to = min(max(part.mutations.Search(part.region.EndKey), part.to), end)
		}
		if part.region.IsDisputed && isRefusedAsDisputed(part.region, keys.PointSpan(part.mutations.GetKey(part.to-1))) {
			part.failAll(mvcc.StatusUnavailable)
			continue
		}
		parts = append(parts, part)
	}
	return parts
}

func markSharedEntries(parts []prewritePart) {
	isSeen := make(map[*protocol.RegionDescriptor]bool, len(parts))
	for i := range parts {
		parts[i].sharesEntry, isSeen[parts[i].region] = isSeen[parts[i].region], true
	}
}

// preparePart sets the part's command. The replicas decide each key that the store does not refuse outright.
func (s *Store) preparePart(part *prewritePart) (err error) {
	header := part.prewrite
	prewrite := &protocol.Prewrite{
		StartTs: header.StartTs, PrimaryKey: header.PrimaryKey, ExpiryTs: header.ExpiryTs, Priority: header.Priority, IsPartial: true,
	}
	part.data, part.refusals = nil, nil
	lacksDiskSpace := s.findRefusedMutations(part.region)
	for i := part.from; i < part.to; i++ {
		mutation := part.mutations.Get(i)
		if status := part.findRefusal(i, &mutation, lacksDiskSpace); status != mvcc.StatusOK {
			if len(part.refusals) == 0 && i > part.from {
				prewrite.Mutations = slices.Clone(part.mutations.GetEncoded(part.from, i))
			}
			part.refusals = append(part.refusals, mvcc.KeyFailure{Key: mutation.Key, Status: status})
		} else if len(part.refusals) > 0 {
			prewrite.Mutations = mvcc.AppendMutation(prewrite.Mutations, mutation)
		}
	}
	if len(part.refusals) == 0 {
		prewrite.Mutations = part.mutations.GetEncoded(part.from, part.to)
	} else if len(prewrite.Mutations) == 0 {
		return nil
	}
	baseLoad := entryLoad
	if part.sharesEntry {
		baseLoad = 0
	}
	s.loads.recordPrewrite(prewrite, baseLoad)
	if _, err = s.rows.CheckPrewrite(part.region.ID(), prewrite); err == nil {
		part.data, err = (&protocol.Command{Operation: &protocol.Command_Prewrite{Prewrite: prewrite}}).MarshalVT()
	}
	return err
}

// findRefusal returns the status of a mutation that the store's own state forbids, or mvcc.StatusOK.
func (p *prewritePart) findRefusal(index int, mutation *mvcc.Mutation, lacksDiskSpace func(mvcc.Mutation) bool) mvcc.Status {
	_, isRowLocked := slices.BinarySearch(p.rowLockedIndexes, index)
	switch {
	case lacksDiskSpace != nil && lacksDiskSpace(*mutation):
		return mvcc.StatusDiskFull
	case isRowLocked:
		return mvcc.StatusRowLocked
	default:
		return mvcc.StatusOK
	}
}

// proposeParts records the results of the parts, except of those that it returns to be cut again. Each
// region's entry starts with the resolutions that the store knows, so they need no entry of their own.
// deferred has the other parts of response that have no result yet.
func (s *Store) proposeParts(ctx context.Context, response *protocol.BatchResults, parts, deferred []prewritePart, mayRetry bool) (overtaken []prewritePart) {
	proposals := make([]replication.Proposal, 0, 2*len(parts))
	for i := range parts {
		if parts[i].sharesEntry {
			continue
		} else if proposal, isFound := s.resolver.claimResolutions(parts[i].region); isFound {
			proposals = append(proposals, proposal)
		}
	}
	resolutionCount := len(proposals)
	unfinished := parts[:0]
	for _, part := range parts {
		if part.proposalIndex = len(proposals); part.data == nil {
			part.failKeys(part.refusals)
			continue
		}
		unfinished = append(unfinished, part)
		proposals = append(proposals, replication.Proposal{
			RegionID: part.region.ID(), Epoch: protocol.Epoch(part.region.Epoch), Term: part.term, Data: part.data, Timestamp: protocol.Timestamp(part.prewrite.StartTs),
		})
	}
	for running, reportDelay := s.host.StartProposals(proposals), slowRegionTimeout; ; {
		waitCtx, cancel := context.WithTimeout(ctx, reportDelay)
		results, previousCount := running.Wait(waitCtx), len(unfinished)
		cancel()
		hasTimedOut := ctx.Err() != nil
		unfinished = slices.DeleteFunc(unfinished, func(part prewritePart) bool {
			switch result := results[part.proposalIndex]; {
			case errors.Is(result.Err, replication.ErrUnfinished) && !hasTimedOut:
				return false
			case mayRetry && isStaleEpoch(result.Err):
				overtaken = append(overtaken, part)
			default:
				s.recordPartResult(&part, result)
			}
			return true
		})
		if len(unfinished) == 0 {
			for _, result := range results[:resolutionCount] {
				s.resolver.acceptResult(result)
			}
			return overtaken
		} else if len(unfinished) < previousCount {
			reportEarlyResults(ctx, response, slices.Concat(unfinished, overtaken, deferred))
			reportDelay *= 2 // On a saturated store all regions are slow, and each report costs it two packets.
		}
	}
}

// reportEarlyResults sends the caller, if that accepts it, the response in which the keys of unfinished are pending.
func reportEarlyResults(ctx context.Context, response *protocol.BatchResults, unfinished []prewritePart) {
	if protocol.OwnerAcceptEarlyResults.IsOffered(ctx) {
		early := response.CloneVT()
		for _, part := range unfinished {
			part.result = early.Results[part.resultIndex]
			part.failAll(mvcc.StatusPending)
		}
		_, _ = protocol.OwnerAcceptEarlyResults.Call(ctx, early) // The response repeats it.
	}
}

func isStaleEpoch(err error) bool {
	rejection, isRejected := errors.AsType[*replication.RejectionError](err)
	return isRejected && rejection.Code == protocol.RegionErrorCode_REGION_ERROR_CODE_STALE_EPOCH
}

func (s *Store) recordPartResult(part *prewritePart, proposed replication.Result) {
	part.failKeys(part.refusals)
	applied, _ := proposed.Value.(mvcc.Result)
	switch {
	case errors.Is(proposed.Err, replication.ErrUnfinished):
		part.failAll(mvcc.StatusPending)
	// A region that has split between the look-up of its replica and that of its descriptor finds the keys invalid.
	case proposed.Err != nil || applied.Status == mvcc.StatusInvalid:
		part.failAll(mvcc.StatusUnavailable)
		span := keys.Span{Start: part.mutations.GetKey(part.from), End: keys.Next(part.mutations.GetKey(part.to - 1))}
		part.result.Routes = append(part.result.Routes, s.host.FindRoutes(span)...)
	case applied.Status != mvcc.StatusOK:
		s.metrics.countPrewrite(applied.Status)
		part.failAll(applied.Status)
	default:
		for _, failure := range applied.Failures {
			s.metrics.countPrewrite(failure.Status)
		}
		part.failKeys(applied.Failures)
	}
}

func (s *Store) handleWaitForKey(ctx context.Context, request *protocol.WaitForKeyRequest) (*protocol.WaitForKeyResponse, error) {
	mutations, err := mvcc.ParseMutationList(request.Mutation)
	if err != nil {
		return nil, err
	}
	replica := s.host.FindReplica(request.Key)
	if replica == nil || !replica.IsActiveLeader() || replica.Status().IsFrozen {
		return &protocol.WaitForKeyResponse{RegionError: &protocol.RegionError{Routes: s.host.FindRoutes(keys.PointSpan(request.Key))}}, nil
	}
	if mutations.Len() > 0 {
		s.concurrency.WaitForKey(ctx, replica.Region().ID(), mutations)
	}
	return &protocol.WaitForKeyResponse{}, ctx.Err()
}
