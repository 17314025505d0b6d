package store

import (
	"context"
	"errors"

	"tessel/internal/protocol"
	"tessel/internal/replication"
)

func (s *Store) handleFindWrite(ctx context.Context, request *protocol.FindWriteRequest) (response *protocol.FindWriteResponse, err error) {
	spans, err := decodeSpans(request.GetSpans())
	if err != nil {
		return nil, err
	}
	result, err := s.takeViews(ctx, ReadRequest{ReadTS: protocol.Timestamp(request.GetReadTs()), Spans: spans},
		replication.BarrierOptions{IgnoreSafeTimestamp: true})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, result.Close()) }()
	afterTS := protocol.Timestamp(request.GetAfterTs())
	for _, view := range result.Views {
		// Garbage collection may have removed a deletion at or below the safe point.
		if afterTS < view.read.Attributes.GCSafePoint {
			return &protocol.FindWriteResponse{IsFound: true}, nil
		}
		if isFound, err := view.View.HasVersionAfter(ctx, afterTS); isFound || err != nil {
			return &protocol.FindWriteResponse{IsFound: isFound}, err
		}
	}
	return &protocol.FindWriteResponse{Rejection: result.Rejection}, nil
}
