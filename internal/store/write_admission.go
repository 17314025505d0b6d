package store

import (
	"context"
	"runtime"
	"slices"

	"tessel/internal/protocol"
	"tessel/internal/replication"
	"tessel/internal/storage"
	"tessel/internal/syncutil"
)

// minBulkSlotCount is the number of chunks that keeps the network and the disk of a small node busy.
const minBulkSlotCount = 2

func newBulkSlots() syncutil.Semaphore {
	return syncutil.NewSemaphore(max(runtime.GOMAXPROCS(0)/2, minBulkSlotCount))
}

// proposeFunc is replication.Host.ProposeAll, possibly after a wait.
type proposeFunc func(context.Context, []replication.Proposal) []replication.Result

// handleWrite delays only prewrites under overload, and later than bulk writes.
// The other commands release locks or keep them alive.
func (s *Store) handleWrite(ctx context.Context, request *protocol.WriteRequest) (*protocol.WriteResponse, error) {
	commands := request.GetCommands()
	if len(commands) > 0 && commands[0].GetCommand().GetPrewrite() != nil {
		// A row above mvcc.MaxResolveBytes is the only one of its request.
		valueBytes := len(commands[0].GetCommand().GetPrewrite().GetMutations())
		s.waitForBacklog(ctx, storage.BacklogLimit{MemTableCount: 5, SublevelCount: 40, ValueBytes: valueBytes})
	}
	results, err := s.runCommands(ctx, commands, s.host.ProposeAll)
	return &protocol.WriteResponse{Results: results}, err
}

func (s *Store) handleWriteBulk(ctx context.Context, request *protocol.WriteRequest) (*protocol.WriteResponse, error) {
	release, isAdmitted := s.lockMemory.admit(ctx, s.rows, request.GetCommands())
	if !isAdmitted {
		refusal := &protocol.CommandResult{Status: protocol.CommandStatus_COMMAND_STATUS_OUT_OF_MEMORY}
		return &protocol.WriteResponse{Results: slices.Repeat([]*protocol.CommandResult{refusal}, len(request.GetCommands()))}, ctx.Err()
	}
	defer release()
	results, err := s.runCommands(ctx, request.GetCommands(), s.proposeBulk)
	return &protocol.WriteResponse{Results: results}, err
}

// proposeBulk bounds the chunks of large transactions in the logs, which all other commands queue behind.
// A slot is never held during a wait for a lock. After ctx has ended, it returns no results.
func (s *Store) proposeBulk(ctx context.Context, proposals []replication.Proposal) []replication.Result {
	if err := s.bulkSlots.Acquire(ctx); err != nil {
		return nil
	}
	defer s.bulkSlots.Release()
	limit := storage.BacklogLimit{MemTableCount: 3, SublevelCount: 20}
	for _, proposal := range proposals {
		limit.ValueBytes = max(limit.ValueBytes, len(proposal.Data))
	}
	s.waitForBacklog(ctx, limit)
	return s.host.ProposeAll(ctx, proposals)
}

func (s *Store) waitForBacklog(ctx context.Context, limit storage.BacklogLimit) {
	if s.engine.WaitForBacklog(ctx, limit) {
		s.metrics.backlogWaits.Inc()
	}
}
