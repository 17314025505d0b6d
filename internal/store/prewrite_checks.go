package store

import (
	"cmp"
	"context"
	"runtime"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"tessel/internal/keys"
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
	} else if key := s.findKeyWithoutDiskSpace(command); key != nil {
		return mvcc.Result{Status: mvcc.StatusDiskFull, Key: key}, nil
	}
	prewrite := command.GetCommand().GetPrewrite()
	prewrite.CheckedIndex = 0
	s.outcomes.Record(command.GetEarlierOutcomes()...)
	s.loads.recordPrewrite(prewrite, entryLoad)
	return s.concurrency.WaitForPrewrite(ctx, protocol.RegionID(command.GetRegionId()), prewrite, slot.release)
}

// needsDiskSpace is false for deletions and changes of the catalog, because they free space.
func needsDiskSpace(mutation *mvcc.Mutation) bool {
	return mutation.Kind != mvcc.KindDelete && mutation.Kind != mvcc.KindLock && keys.DecodeTableID(mutation.Key) >= keys.FirstUserTableID
}

// findKeyWithoutDiskSpace returns the first row that a prewrite would store although the disk of one of the
// region's replicas is full, or nil.
func (s *Store) findKeyWithoutDiskSpace(command *protocol.RegionCommand) keys.Key {
	replica := s.host.GetReplica(protocol.RegionID(command.GetRegionId()))
	if replica == nil || !slices.ContainsFunc(replica.Region().GetReplicas(), s.isDiskFull) {
		return nil
	}
	mutations, _ := mvcc.ParseMutationList(command.GetCommand().GetPrewrite().GetMutations()) // WaitForPrewrite refuses a malformed list.
	for i := range mutations.Len() {
		if mutation := mutations.Get(i); needsDiskSpace(&mutation) {
			return mutation.Key
		}
	}
	return nil
}

func (s *Store) isDiskFull(replica *protocol.Replica) bool {
	node := s.meta.FindStore(replica.Node())
	return node.GetIsDiskFull() && node.IsLive
}
