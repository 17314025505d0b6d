package meta

import (
	"context"
	"time"

	"tessel/internal/protocol"
	"tessel/internal/syncutil"
)

// The commands that stores cause share log entries, so the rate of proposals does not grow with the cluster.
const (
	heartbeatBatchInterval = 100 * time.Millisecond
	// changeIntervalPerStore spaces the batches of all other commands, up to maxChangeInterval.
	changeIntervalPerStore, maxChangeInterval = 100 * time.Microsecond, 25 * time.Millisecond
	// maxBatchSizeBytes bounds the time for which one entry locks the state, and delays the oracle's reservation.
	maxBatchSizeBytes = 256 << 10
)

type commandBatcher = syncutil.Batcher[*protocol.MetaCommand, any]

func newCommandBatch(commands []*protocol.MetaCommand) *protocol.MetaCommand {
	return &protocol.MetaCommand{Kind: &protocol.MetaCommand_Batch{Batch: &protocol.MetaCommandBatch{Commands: commands}}}
}

func (t *term) startBatcher(getInterval func() time.Duration) *commandBatcher {
	batcher := syncutil.NewBatcher(maxBatchSizeBytes, getInterval, func(ctx context.Context, commands []*protocol.MetaCommand) (any, error) {
		return t.propose(ctx, newCommandBatch(commands))
	})
	t.tasks.Go(func() { batcher.Run(t.ctx) })
	return batcher
}

func (t *term) getChangeInterval() time.Duration {
	return min(time.Duration(t.config.Meta.GetStoreCount())*changeIntervalPerStore, maxChangeInterval)
}

// proposeInBatch is term.propose through batcher.
func proposeInBatch(ctx context.Context, batcher *commandBatcher, command *protocol.MetaCommand) (any, error) {
	results, index, err := batcher.Submit(ctx, command, command.SizeVT())
	if err != nil {
		return nil, err
	}
	return results.([]any)[index], nil
}
