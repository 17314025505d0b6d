package store

import (
	"context"
	"time"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/replication"
)

const (
	// sharedReadTimeout bounds how long one slow region or outcome delays the other reads of a batch.
	sharedReadTimeout = 50 * time.Millisecond
	// maxSharedResponseBytes is the size of the rows after which a batch declines its other reads.
	maxSharedResponseBytes = 256 << 10
)

// handleReadRowBatch passes one barrier for all reads. It declines those that fail, are large or take too long.
func (s *Store) handleReadRowBatch(ctx context.Context, batch *protocol.RowsBatch) (*protocol.RowsBatchResponse, error) {
	var spans []keys.Span
	var barrierTS protocol.Timestamp
	for _, request := range batch.Requests {
		requested, err := decodeSpans(request.GetSpans())
		if err != nil {
			return nil, err
		}
		spans, barrierTS = append(spans, requested...), max(barrierTS, protocol.Timestamp(request.GetReadTs()))
	}
	ctx, cancel := context.WithTimeout(ctx, sharedReadTimeout)
	defer cancel()
	// Each read has its own barrier too, which then needs no message.
	s.host.PassBarrier(ctx, barrierTS, s.host.PrepareReads(keys.NewSpanSet(spans...).Spans()), replication.BarrierOptions{IsDataOnly: true, AsksOneMember: true})
	response, sizeBytes := &protocol.RowsBatchResponse{Responses: make([]*protocol.RowsResponse, len(batch.Requests))}, 0
	for i, request := range batch.Requests {
		response.Responses[i] = &protocol.RowsResponse{IsDeclined: true}
		if ctx.Err() != nil || sizeBytes >= maxSharedResponseBytes {
			continue
		}
		// The timeout rejects regions that a lone read would wait for.
		if served, err := s.readRows(ctx, request, func() bool { return false }); err == nil && ctx.Err() == nil {
			response.Responses[i], sizeBytes = served, sizeBytes+len(served.Rows)
		}
	}
	return response, nil
}
