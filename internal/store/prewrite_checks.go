package store

import (
	"context"
	"errors"
	"slices"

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

func (f *prewriteFailure) Error() string { return f.result.Status.String() }

// admitPrewrites runs admitPrewrite for the prewrites among the commands at indexes, and returns the
// first failure. A large group commit would otherwise spend most of its latency in these reads.
func (s *Store) admitPrewrites(ctx context.Context, commands []*protocol.RegionCommand, indexes []int) (*prewriteFailure, error) {
	var runs [][]int
	start, sizeBytes := 0, 0
	for i, index := range indexes {
		if sizeBytes += len(commands[index].GetCommand().GetPrewrite().GetMutations()); sizeBytes >= concurrentCheckBytes || i == len(indexes)-1 {
			runs, start, sizeBytes = append(runs, indexes[start:i+1]), i+1, 0
		}
	}
	var err error
	if len(runs) == 1 {
		err = s.admitInOrder(ctx, commands, indexes)
	} else {
		group, groupCtx := errgroup.WithContext(ctx)
		for _, run := range runs {
			group.Go(func() error { return s.admitInOrder(groupCtx, commands, run) })
		}
		err = group.Wait()
	}
	if failure, isFailure := errors.AsType[*prewriteFailure](err); isFailure {
		return failure, nil
	}
	return nil, err
}

func (s *Store) admitInOrder(ctx context.Context, commands []*protocol.RegionCommand, indexes []int) error {
	for _, index := range indexes {
		if commands[index].GetCommand().GetPrewrite() == nil {
			continue
		}
		if key := s.findKeyWithoutDiskSpace(commands[index]); key != nil {
			return &prewriteFailure{index: index, result: mvcc.Result{Status: mvcc.StatusDiskFull, Key: key}}
		}
		if result, err := s.admitPrewrite(ctx, commands[index]); err != nil {
			return err
		} else if result.Status != mvcc.StatusOK {
			return &prewriteFailure{index: index, result: result}
		}
	}
	return nil
}

// findKeyWithoutDiskSpace returns the first row that a prewrite would store although the disk of one of the
// region's replicas is full, or nil. Deletions and changes of the catalog pass, because they free space.
func (s *Store) findKeyWithoutDiskSpace(command *protocol.RegionCommand) keys.Key {
	replica := s.host.GetReplica(protocol.RegionID(command.GetRegionId()))
	if replica == nil || !slices.ContainsFunc(replica.Region().GetReplicas(), s.isDiskFull) {
		return nil
	}
	mutations, _ := mvcc.ParseMutationList(command.GetCommand().GetPrewrite().GetMutations()) // admitPrewrite refuses a malformed list.
	for i := range mutations.Len() {
		if mutation := mutations.Get(i); mutation.Kind != mvcc.KindDelete && keys.DecodeTableID(mutation.Key) >= keys.FirstUserTableID {
			return mutation.Key
		}
	}
	return nil
}

func (s *Store) isDiskFull(replica *protocol.Replica) bool {
	node := s.meta.FindStore(replica.Node())
	return node.GetIsDiskFull() && node.IsLive
}
