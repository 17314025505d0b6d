package fragment

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"

	"golang.org/x/sync/errgroup"

	"tessel/internal/exec"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/syncutil"
	"tessel/internal/transport"
)

// maxConcurrentFetchCount bounds the sources that one task reads at once.
const maxConcurrentFetchCount = 32

func (s *Service) handleTask(ctx context.Context, request *protocol.TaskRequest) (*protocol.TaskResponse, error) {
	var response *protocol.TaskResponse
	err := s.runAdmitted(ctx, request.MemoryLimit, request.SizeVT(), func(memory *requestMemory) (err error) {
		response, err = s.runTask(ctx, request, memory.budget)
		return err
	})
	switch {
	case ctx.Err() != nil || errors.Is(err, errIsDrained):
		// If the store is closing, the gateway must run the task elsewhere. Otherwise it has stopped waiting.
		return &protocol.TaskResponse{LostStoreIds: []uint64{uint64(s.nodeID)}}, nil
	case err != nil:
		return &protocol.TaskResponse{Error: newQueryError(err)}, nil
	}
	s.holdPage(ctx, response.Page)
	return response, nil
}

func (s *Service) runTask(ctx context.Context, request *protocol.TaskRequest, budget *exec.Budget) (response *protocol.TaskResponse, err error) {
	defer syncutil.RecoverError(&err)
	task, err := exec.PrepareTask(ctx, request.Fragment, budget)
	if err != nil {
		return nil, err
	}
	defer task.Close()
	response = &protocol.TaskResponse{}
	if response.LostStoreIds, err = s.fetchInputs(ctx, request, task); err != nil || len(response.LostStoreIds) > 0 {
		return response, err
	}
	job := s.scheduler.NewJob(budget.StartTime)
	if err := task.Run(s.scheduler.ThreadCount(), func(run func() error) error { return job.RunOnce(ctx, run) }); err != nil {
		return nil, err
	}
	response.Page, response.Output, err = s.outputs.finishFragment(task.Fragment, request)
	return response, err
}

// fetchInputs adds the rows of the request's partitions to task, and returns the sources that have failed to supply theirs.
func (s *Service) fetchInputs(ctx context.Context, request *protocol.TaskRequest, task *exec.Task) (lostStoreIDs []uint64, err error) {
	var mutex sync.Mutex
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(maxConcurrentFetchCount)
	for index, input := range request.Inputs {
		add := func(chunks []byte) error { return task.AddInput(index, chunks) }
		calls.Go(func() error { return add(input.Chunks) })
		// Tasks start at different sources, so that no store serves all of them at once.
		for _, i := range rand.Perm(len(input.Sources)) {
			calls.Go(func() error {
				isLost, err := s.fetchSource(ctx, request, input.Sources[i], add)
				if isLost {
					mutex.Lock()
					defer mutex.Unlock()
					lostStoreIDs = append(lostStoreIDs, input.Sources[i].StoreId)
				}
				return err
			})
		}
	}
	err = calls.Wait()
	return lostStoreIDs, err
}

func (s *Service) fetchSource(
	ctx context.Context, request *protocol.TaskRequest, source *protocol.OutputSource, add func(chunks []byte) error,
) (isLost bool, err error) {
	fetch := &protocol.FetchPartitionsRequest{OutputIds: source.OutputIds, Partitions: request.Partitions}
	if id := protocol.NodeID(source.StoreId); id == s.nodeID {
		err = s.outputs.visitChunks(fetch, add)
	} else {
		store := s.router.GetStore(id)
		err = routing.FetchPartitions(ctx, store, fetch, add)
		// This router may remember a failure from before the store's restart, and has then sent nothing.
		if request.HasUnrepeatableInputs && errors.Is(err, transport.ErrNotSent) && store.RecheckFailure(ctx) {
			err = routing.FetchPartitions(ctx, store, fetch, add)
		}
	}
	if _, isStoreError := errors.AsType[*routing.StoreError](err); isStoreError || errors.Is(err, errOutputIsLost) {
		return true, nil
	}
	return false, err
}
