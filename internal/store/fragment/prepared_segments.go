package fragment

import (
	"context"
	"errors"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/store"
)

// handlePrepareSegments builds successors for the local replicas whose segments the commit would discard.
func (s *Service) handlePrepareSegments(ctx context.Context, request *protocol.PrepareSegmentsRequest) (*protocol.PrepareSegmentsResponse, error) {
	stagingIDs := request.GetStagingIds()
	if s.store == nil || len(stagingIDs) == 0 {
		return nil, errors.New("segments are prepared by a store, for at least one of staging_ids")
	}
	// After the barrier, the replicas have all staged rows.
	result, err := s.store.Read(ctx, store.ReadRequest{
		ReadTS: protocol.Timestamp(stagingIDs[len(stagingIDs)-1]), Spans: keys.NewSpanSet(protocol.KeySpans(request.GetSpans())...).Spans(),
		ReplicaRead: protocol.ReplicaRead_REPLICA_READ_FOLLOWER,
	})
	if err != nil {
		return nil, err
	}
	var spans []keys.Span
	for i := 0; i < len(result.Views) && err == nil; i++ {
		var isLarge bool
		if isLarge, err = result.Views[i].View.MayDiscardSegments(stagingIDs); isLarge {
			spans = append(spans, result.Views[i].View.Span)
		}
	}
	if err = errors.Join(err, result.Close()); err == nil {
		s.segments.BuildSuccessors(ctx, spans, protocol.Timestamp(request.GetStartTs()), stagingIDs)
	}
	return &protocol.PrepareSegmentsResponse{}, err
}
