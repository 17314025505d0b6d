package store

import (
	"cmp"
	"context"
	"runtime"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"tessel/internal/mvcc"
	"tessel/internal/protocol"
)

// concurrentCheckBytes is the size of mutations whose check, about half a millisecond, is worth a goroutine.
const concurrentCheckBytes = 2 << 10

// prewriteFailure tells why the prewrite at index must fail.
type prewriteFailure struct {
	index  int
	result mvcc.Result
}

// admitPrewrites runs admitCommand for the prewrites among the commands at indexes, and returns the
// first failure. A large prewrite would otherwise spend most of its latency in these reads.
func (s *Store) admitPrewrites(ctx context.Context, commands []*protocol.RegionCommand, indexes []int, slot *bulkSlot) (*prewriteFailure, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var firstFailure atomic.Pointer[prewriteFailure]
	err := visitInRuns(len(indexes),
		func(i int) int { return len(commands[indexes[i]].GetCommand().GetPrewrite().GetMutations()) },
		func(i int) error {
			result, err := s.admitCommand(ctx, commands[indexes[i]], slot)
			if err == nil && result.Status != mvcc.StatusOK {
				firstFailure.CompareAndSwap(nil, &prewriteFailure{index: indexes[i], result: result})
				cancel()
			}
			return cmp.Or(err, ctx.Err())
		})
	if failure := firstFailure.Load(); failure != nil {
		return failure, nil
	}
	return nil, err
}

// visitInRuns calls visit for each index below count, until one fails. Runs of concurrentCheckBytes are concurrent.
func visitInRuns(count int, getSizeBytes func(index int) int, visit func(index int) error) error {
	var runs errgroup.Group
	for start, sizeBytes, i := 0, 0, 0; i < count; i++ {
		if sizeBytes += getSizeBytes(i); i < count-1 && (sizeBytes < concurrentCheckBytes || runtime.NumCPU() == 1) {
			continue
		}
		from, to := start, i+1
		visitRun := func() (err error) {
			for index := from; index < to && err == nil; index++ {
				err = visit(index)
			}
			return err
		}
		if to == count {
			return cmp.Or(visitRun(), runs.Wait())
		}
		runs.Go(visitRun)
		start, sizeBytes = to, 0
	}
	return nil
}

func (s *Store) admitCommand(ctx context.Context, command *protocol.RegionCommand, slot *bulkSlot) (mvcc.Result, error) {
	if command.GetCommand().GetPrewrite() == nil {
		return mvcc.Result{}, nil
	} else if key, err := s.admitToDisks(ctx, command, slot); key != nil || err != nil {
		return mvcc.Result{Status: mvcc.StatusDiskFull, Key: key}, err
	}
	prewrite := command.GetCommand().GetPrewrite()
	prewrite.CheckedIndex = 0
	s.outcomes.Record(command.GetEarlierOutcomes()...)
	s.loads.recordPrewrite(prewrite, entryLoad)
	return s.concurrency.WaitForPrewrite(ctx, protocol.RegionID(command.GetRegionId()), prewrite, slot.release)
}
