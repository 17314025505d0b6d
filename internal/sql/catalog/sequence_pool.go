package catalog

import (
	"context"
	"time"

	"tessel/internal/keys"
	"tessel/internal/metaclient"
	"tessel/internal/protocol"
	"tessel/internal/syncutil"
	"tessel/internal/txn"
)

const (
	// maxPoolBatchSize bounds the commands of one request to the meta leader.
	maxPoolBatchSize = 8192
	// minBlockCount limits a block to this fraction of the values that remain, because a failover of meta loses it.
	minBlockCount = 1024
)

// poolBatcher sends the commands of all statements of a gateway to the pools of package sequencepool, in one request at a time.
type poolBatcher = syncutil.Batcher[*protocol.PoolCommand, *protocol.PoolResults]

func newPoolBatcher(meta *metaclient.Client) *poolBatcher {
	return syncutil.NewBatcher(maxPoolBatchSize, func() time.Duration { return 0 },
		func(ctx context.Context, commands []*protocol.PoolCommand) (*protocol.PoolResults, error) {
			return metaclient.Call(ctx, meta, protocol.RunPoolCommands, &protocol.PoolCommands{Commands: commands})
		})
}

func (cs *Counters) runPoolCommand(ctx context.Context, command *protocol.PoolCommand) (*protocol.PoolResult, error) {
	response, index, err := cs.poolBatcher.Submit(ctx, command, 1)
	if err != nil {
		return nil, err
	}
	return response.Results[index], nil
}

// takeFromPool returns between 1 and count consecutive values of the counter of a sequence, from its MinIndex on.
func (cs *Counters) takeFromPool(ctx context.Context, relation *Relation, count uint64) (*protocol.PoolResult, error) {
	sequence := relation.Sequence
	local := cs.getCounter(sequence.CounterID)
	runTake := func(block *protocol.CounterRange, poolID uint64) (*protocol.PoolResult, error) {
		take := &protocol.TakeValues{Count: count, MinValue: sequence.MinIndex, Block: block, PoolId: poolID}
		return cs.runPoolCommand(ctx, &protocol.PoolCommand{CounterId: uint32(sequence.CounterID), Kind: &protocol.PoolCommand_Take{Take: take}})
	}
	// refillPool returns nil if another statement has added a block since refillCount was loaded.
	refillPool := func(refillCount, poolID uint64) (*protocol.PoolResult, error) {
		if err := local.permit.Acquire(ctx); err != nil {
			return nil, err
		}
		defer local.permit.Release()
		if local.refillCount.Load() != refillCount {
			return nil, nil
		}
		defer local.refillCount.Add(1)
		maxSize := local.planBlockSize()
		block, err := cs.reserveBlock(ctx, sequence, func(first uint64) uint64 {
			return max(count, min(maxSize, sequence.countRemaining(first)/minBlockCount))
		})
		if err != nil {
			return nil, err
		}
		// The reservation may have waited for the catalog to resume, and then repeats a lost one.
		if err := cs.checkSequenceIntact(relation); err != nil {
			return nil, err
		}
		return runTake(block, poolID)
	}
	for {
		refillCount := local.refillCount.Load()
		result, err := runTake(nil, 0)
		if err == nil && result.Values == nil {
			result, err = refillPool(refillCount, result.PoolId)
		}
		if err != nil || result.GetValues() != nil {
			return result, err
		}
	}
}

// reserveBlock reserves up to getSize(first) values of the counter of sequence, of which first is the lowest.
func (cs *Counters) reserveBlock(ctx context.Context, sequence *Sequence, getSize func(first uint64) uint64) (*protocol.CounterRange, error) {
	var first, size uint64
	err := cs.runReservation(ctx, func(transaction *txn.Transaction) error {
		stored, err := readCounter(ctx, transaction, sequence.CounterID)
		if err != nil {
			return err
		}
		first = max(stored, sequence.MinIndex)
		switch previous := sequence.Previous; {
		case previous.ID == 0:
			size = getSize(first)
		case first < previous.SharedIndex:
			size = min(getSize(first), previous.SharedIndex-first)
		default:
			if stored, err = readCounter(ctx, transaction, previous.ID); err != nil {
				return err
			}
			first = max(first, stored)
			size = getSize(first)
			if err := writeCounter(transaction, previous.ID, first, size); err != nil {
				return err
			}
		}
		return writeCounter(transaction, sequence.CounterID, first, size)
	})
	return &protocol.CounterRange{First: first, End: first + size}, err
}

// releasePool deletes the pool of the counter with id, and returns the stored counter, from which on no value has been
// taken. If the pool had the last reserved values, they are reserved no more, also in the counter that shares them.
func (cs *Counters) releasePool(ctx context.Context, id keys.TableID, previous PreviousCounter) (reservedCount uint64, err error) {
	result, err := cs.runPoolCommand(ctx, &protocol.PoolCommand{CounterId: uint32(id), Kind: &protocol.PoolCommand_Release{Release: true}})
	if err != nil {
		return 0, err
	}
	unused := result.Values
	rewindCounter := func(transaction *txn.Transaction, id keys.TableID, minValue uint64) (uint64, error) {
		stored, err := readCounter(ctx, transaction, id)
		first := max(unused.GetFirst(), minValue)
		if err != nil || stored != unused.GetEnd() || first >= stored {
			return stored, err
		}
		return first, writeCounter(transaction, id, first, 0)
	}
	err = cs.transactions.RunTransaction(ctx, func(transaction *txn.Transaction) (err error) {
		if reservedCount, err = rewindCounter(transaction, id, 0); err == nil && previous.ID != 0 {
			_, err = rewindCounter(transaction, previous.ID, previous.SharedIndex)
		}
		return err
	})
	return reservedCount, txn.HideUnknownOutcome(err)
}
