package meta

import (
	"context"

	"tessel/internal/meta/sequencepool"
	"tessel/internal/protocol"
)

// sequenceService owns the pools of sequence values.
type sequenceService struct {
	*term
	sequencePools sequencepool.Pools
}

func (s *sequenceService) runPoolCommands(ctx context.Context, request *protocol.PoolCommands) (*protocol.PoolResults, error) {
	response := &protocol.PoolResults{Results: s.sequencePools.Run(request.Commands)}
	// Without this, a leader that was paused would return values below those of its successor.
	return response, s.confirmTerm(ctx)
}
