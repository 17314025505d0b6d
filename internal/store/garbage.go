package store

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/replication"
)

// handleCollectGarbage accepts the regions that have no lock at or below the safe point, which is all that
// the next outcome horizon requires. runCollector deletes their garbage after the response.
func (s *Store) handleCollectGarbage(
	ctx context.Context, request *protocol.CollectGarbageRequest,
) (*protocol.CollectGarbageResponse, error) {
	spans, err := decodeSpans(request.GetSpans())
	if err != nil {
		return nil, err
	}
	collection := mvcc.Collection{
		SafePoint:            protocol.Timestamp(request.GetSafePoint()),
		SnapshotTimestamps:   request.GetSnapshotTimestamps(),
		DroppedSnapshotCount: request.GetDroppedSnapshotCount(),
		OutcomeHorizon:       protocol.Timestamp(request.GetOutcomeHorizon()),
		DroppedSpans:         protocol.KeySpans(request.GetDroppedSpans()),
	}
	if collection.OutcomeHorizon > collection.SafePoint {
		return nil, fmt.Errorf("outcome_horizon %d is above safe_point %d", collection.OutcomeHorizon, collection.SafePoint)
	}
	var regionSpans []keys.Span
	for _, span := range spans {
		for _, replica := range s.host.FindReplicas(span) {
			regionSpans = append(regionSpans, replica.Region().Span())
		}
	}
	regions, accepted, err := s.findLockFreeRegions(ctx, keys.NewSpanSet(regionSpans...).Spans(), collection)
	if err != nil {
		return nil, err
	}
	acceptedSpans := make([]keys.Span, len(regions))
	var jobs []collectionJob
	for i, region := range regions {
		collection.IsUrgent = slices.ContainsFunc(region.GetReplicas(), s.isDiskFull)
		if acceptedSpans[i] = region.Span(); s.rows.MayHaveGarbage(region.ID(), collection) {
			jobs = append(jobs, collectionJob{region: region, collection: collection})
		}
	}
	s.collections.push(jobs)
	rejected := keys.NewSpanSet(spans...).Subtract(keys.NewSpanSet(acceptedSpans...))
	return &protocol.CollectGarbageResponse{Rejection: s.newRejection(rejected.Spans()), AcceptedRegions: accepted}, nil
}

// findLockFreeRegions returns the regions within spans that the store leads and that, after a read
// barrier at the safe point, have no lock at or below it. It starts to resolve the locks of the others, which
// a later request then finds clean, wherever a split or a merge has taken their keys meanwhile.
func (s *Store) findLockFreeRegions(
	ctx context.Context, spans []keys.Span, collection mvcc.Collection,
) (regions []*protocol.RegionDescriptor, accepted []*protocol.AcceptedRegion, err error) {
	request := ReadRequest{ReadTS: collection.SafePoint, Spans: spans, ReplicaRead: protocol.ReplicaRead_REPLICA_READ_LEADER}
	result, err := s.takeViews(ctx, request, replication.BarrierOptions{})
	if err != nil {
		return nil, nil, err
	}
	var holders []mvcc.LockHolder
	for _, view := range result.Views {
		view.View.CountOpenStagingsAsLocks()
		view.View.VisitLockHolders(func(holder mvcc.Transaction) {
			holders = append(holders, mvcc.LockHolder{Transaction: holder, RegionID: view.View.RegionID})
		})
		if view.View.CountLocks() == 0 && view.View.Span.Equal(view.read.Region.Span()) {
			regions = append(regions, view.read.Region)
			accepted = append(accepted, &protocol.AcceptedRegion{
				StartKey: view.read.Region.StartKey, Epoch: view.read.Region.Epoch,
				StagingCommitTs: uint64(view.View.FindStagingCommitAfter(collection.OutcomeHorizon)),
			})
		}
	}
	closeErr := result.Close()
	if err := s.resolveHolders(ctx, holders, 0, s.runOwnCommands); err != nil {
		s.logger.Debug("cannot resolve all locks below the safe point", "error", err)
	}
	return regions, accepted, errors.Join(closeErr, ctx.Err())
}
