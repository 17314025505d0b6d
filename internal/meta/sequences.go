package meta

import (
	"context"

	"tessel/internal/protocol"
)

func (l *leader) runPoolCommands(ctx context.Context, request *protocol.PoolCommands) (*protocol.PoolResults, error) {
	response := &protocol.PoolResults{Results: l.sequencePools.Run(request.Commands)}
	// Without this, a leader that was paused would return values below those of its successor.
	return response, l.confirmTerm(ctx)
}
