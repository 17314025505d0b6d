package store

import (
	"context"
	"runtime"
	"slices"
	"sync/atomic"

	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/storage"
	"tessel/internal/syncutil"
)

// minBulkSlotCount is the number of chunks that keeps the network and the disk of a small node busy.
const minBulkSlotCount = 2

func newBulkSlots() syncutil.Semaphore {
	return syncutil.NewSemaphore(max(runtime.GOMAXPROCS(0)/2, minBulkSlotCount))
}

// bulkSlot is one request's turn among the chunks of large transactions. The slots bound those that are being checked or
// are in the logs, which all other commands queue behind. A check that waited for a slot would be outdated, and
// each replica would repeat it. A slot is never held during a wait for a lock. A nil bulkSlot admits at once.
type bulkSlot struct {
	store *Store
	// valueBytes is that of storage.BacklogLimit.
	valueBytes int
	isHeld     atomic.Bool
}

func newBulkSlot(s *Store, commands []*protocol.RegionCommand) *bulkSlot {
	slot := &bulkSlot{store: s}
	for _, command := range commands {
		slot.valueBytes = max(slot.valueBytes, len(command.GetCommand().GetPrewrite().GetMutations()))
	}
	return slot
}

// acquire does nothing if the slot is held.
func (b *bulkSlot) acquire(ctx context.Context) error {
	if b == nil || b.isHeld.Load() {
		return nil
	}
	if err := b.store.bulkSlots.Acquire(ctx); err != nil {
		return err
	}
	b.isHeld.Store(true)
	b.store.waitForBacklog(ctx, storage.BacklogLimit{MemTableCount: 3, SublevelCount: 20, ValueBytes: b.valueBytes})
	return nil
}

// release is safe for concurrent use, and does nothing unless the slot is held.
func (b *bulkSlot) release() {
	if b != nil && b.isHeld.Swap(false) {
		b.store.bulkSlots.Release()
	}
}

// handleWrite delays only prewrites under overload, and later than bulk writes.
// The other commands release locks or keep them alive.
func (s *Store) handleWrite(ctx context.Context, request *protocol.WriteRequest) (*protocol.WriteResponse, error) {
	commands := request.GetCommands()
	if len(commands) > 0 && commands[0].GetCommand().GetPrewrite() != nil {
		// A row above mvcc.MaxResolveBytes is the only one of its request.
		s.waitForPrewriteBacklog(ctx, len(commands[0].GetCommand().GetPrewrite().GetMutations()))
	}
	results, err := s.runCommands(ctx, commands, nil)
	return &protocol.WriteResponse{Results: results}, err
}

func (s *Store) handleWriteBulk(ctx context.Context, request *protocol.WriteRequest) (*protocol.WriteResponse, error) {
	release, isAdmitted := s.lockMemory.admit(ctx, s.rows, request.GetCommands())
	if !isAdmitted {
		refusal := encodeResult(mvcc.Result{Status: mvcc.StatusOutOfMemory})
		return &protocol.WriteResponse{Results: slices.Repeat([]*protocol.CommandResult{refusal}, len(request.GetCommands()))}, ctx.Err()
	}
	defer release()
	var results []*protocol.CommandResult
	var err error
	if commands := request.GetCommands(); len(commands) > 0 && commands[0].GetCommand().GetPrewrite().GetStagedRun() != nil {
		results, err = s.runStagedPrewrites(ctx, commands)
	} else {
		results, err = s.runCommands(ctx, commands, newBulkSlot(s, commands))
	}
	return &protocol.WriteResponse{Results: results}, err
}

func (s *Store) waitForPrewriteBacklog(ctx context.Context, valueBytes int) {
	s.waitForBacklog(ctx, storage.BacklogLimit{MemTableCount: 5, SublevelCount: 40, ValueBytes: valueBytes})
}

func (s *Store) waitForBacklog(ctx context.Context, limit storage.BacklogLimit) {
	if s.engine.WaitForBacklog(ctx, limit) {
		s.metrics.backlogWaits.Inc()
	}
}
