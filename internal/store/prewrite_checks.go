package store

import (
	"context"
	"errors"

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
		if result, err := s.admitPrewrite(ctx, commands[index]); err != nil {
			return err
		} else if result.Status != mvcc.StatusOK {
			return &prewriteFailure{index: index, result: result}
		}
	}
	return nil
}
