package distributor

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"

	"tessel/internal/admission"
	"tessel/internal/exec"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/sqlerror"
)

const (
	// maxResponseSize is the size of a final result, in bytes, from which the gateway fetches it in parts.
	maxResponseSize = 8 << 20
	// maxFailedRoundCount bounds the consecutive rounds in which stores fail and no task finishes.
	maxFailedRoundCount = 5
)

// stage is one execution of an exec.StageRequest.
type stage struct {
	*exchange
	request *exec.StageRequest
	deliver func(page []byte) error
	// inputs holds the outputs of each input of request.
	inputs [][]*outputs
	result *outputs
	// failedDisks holds the stores that could not use a task's temporary files, and diskErr the last such error.
	// They get no further task, but still supply their outputs.
	failedDisks []*routing.Store
	diskErr     error
	// extraStores get tasks although they hold no input.
	extraStores []*routing.Store
}

// taskResult is the response to a task, or the error of its call.
type taskResult struct {
	task     task
	store    *routing.Store
	response *protocol.TaskResponse
	err      error
	// memory is charged for the page of response.
	memory *admission.MemoryAccount
}

func (e *exchange) RunStage(ctx context.Context, request *exec.StageRequest, deliver func(page []byte) error) (exec.Outputs, error) {
	s := &stage{exchange: e, request: request, deliver: deliver, inputs: make([][]*outputs, len(request.Inputs)), result: e.newOutputs()}
	for i, input := range request.Inputs {
		for _, retained := range input.Outputs {
			s.inputs[i] = append(s.inputs[i], retained.(*outputs))
		}
	}
	if request.IsRepeatable {
		s.result.reproduce = func(ctx context.Context, lost *share) error {
			annotate(request.Annotate, "Exchange recovery: %d tasks run again", len(lost.tasks))
			return s.runTasks(ctx, lost.tasks)
		}
	}
	return s.result, s.runTasks(ctx, s.createTasks())
}

func (s *stage) createTasks() []task {
	s.extraStores = s.getDistribution().chooseExtraStores(s.threshold, s.Router.ListResponsiveStores)
	d, taskSize := s.getDistribution(), int64(maxTaskSize)
	if s.MemoryLimit > 0 {
		taskSize = min(taskSize, s.MemoryLimit/4+1)
	}
	tasks, method := d.createTasks(d.countTasks(s.threshold, taskSize)), "hash"
	if s.request.IsByRange {
		method = "key range"
	}
	annotate(s.request.Annotate, "Exchange: %d bytes by %s in %d tasks, %d already on their stores", d.total.sum(), method, len(tasks), d.countLocalBytes(tasks))
	return tasks
}

// runTasks accepts exactly one result for each task.
func (s *stage) runTasks(ctx context.Context, tasks []task) error {
	for failedRoundCount := 0; failedRoundCount < maxFailedRoundCount; failedRoundCount++ {
		remaining, lostStores, err := s.runRound(ctx, tasks)
		if err != nil || len(remaining) == 0 {
			return err
		}
		if len(remaining) < len(tasks) {
			failedRoundCount = 0
		}
		tasks = remaining
		s.extraStores = slices.DeleteFunc(s.extraStores, func(store *routing.Store) bool { return slices.Contains(lostStores, store.ID) })
		for _, input := range slices.Concat(s.inputs...) {
			if err := input.replaceShares(ctx, lostStores); err != nil {
				return err
			}
		}
	}
	if s.diskErr != nil {
		return s.diskErr
	}
	return sqlerror.New(sqlerror.ConnectionFailure, "stores failed repeatedly, and %d tasks of the query remain", len(tasks))
}

// listExecutors returns the stores that hold inputs and extraStores, or else one other store, except for failedDisks.
func (s *stage) listExecutors() ([]*routing.Store, error) {
	hasFailedDisk := func(store *routing.Store) bool { return slices.Contains(s.failedDisks, store) }
	if holders := slices.DeleteFunc(s.getDistribution().listStores(), hasFailedDisk); len(holders) > 0 || s.diskErr == nil {
		// A store that answers only through a relay is probably cut off from some of the holders too.
		if reachable := slices.DeleteFunc(slices.Clone(holders), (*routing.Store).HasFailed); len(reachable) > 0 {
			return reachable, nil
		}
		return holders, nil
	}
	if others := slices.DeleteFunc(s.Router.ListHealthyStores(), hasFailedDisk); len(others) > 0 {
		return []*routing.Store{others[rand.IntN(len(others))]}, nil
	}
	return nil, s.diskErr
}

// runRound runs tasks until all are done or one reports lost stores.
func (s *stage) runRound(ctx context.Context, tasks []task) (remaining []task, lostStores []protocol.NodeID, err error) {
	// Each store runs one task at a time, so a slow client holds at most one page per store.
	idle, err := s.listExecutors()
	if err != nil {
		return nil, nil, err
	}
	results := make(chan taskResult, len(idle))
	var calls sync.WaitGroup
	ctx, cancel := context.WithCancel(ctx)
	defer func() {
		cancel()
		calls.Wait()
		for len(results) > 0 {
			(<-results).memory.Clear()
		}
	}()
	for runningCount := 0; ; runningCount-- {
		for i := 0; i < len(idle) && len(tasks) > 0 && lostStores == nil; {
			store := idle[i]
			started, rest, isFound := takeTask(tasks, store, idle)
			if !isFound {
				i++
				continue
			}
			idle, tasks, runningCount = slices.Delete(idle, i, i+1), rest, runningCount+1
			calls.Go(func() { results <- s.callStore(ctx, store, started) })
		}
		if runningCount == 0 {
			return slices.Concat(remaining, tasks), lostStores, nil
		}
		result := <-results
		if failure := result.response.GetError(); sqlerror.Code(failure.GetCode()).IsDiskFailure() {
			s.failedDisks, s.diskErr = append(s.failedDisks, result.store), convertQueryError(failure)
			tasks = append(tasks, result.task)
			continue
		}
		lost, err := s.acceptResult(ctx, result)
		if err != nil {
			return nil, nil, err
		}
		if idle = append(idle, result.store); lost != nil {
			remaining, lostStores = append(remaining, result.task), append(lostStores, lost...)
		}
	}
}

func (s *stage) callStore(ctx context.Context, store *routing.Store, t task) taskResult {
	request := &protocol.TaskRequest{
		Fragment: s.request.Fragment, MemoryLimit: s.MemoryLimit, ExchangeId: s.id, MinRetainedSize: s.getMinRetainedSize(),
		Partitions: t.partitions, IsUnrepeatable: !s.request.IsRepeatable,
		HasUnrepeatableInputs: slices.ContainsFunc(slices.Concat(s.inputs...), func(input *outputs) bool { return input.reproduce == nil }),
	}
	if s.request.DeliverFetched != nil {
		request.MinRetainedSize = min(maxResponseSize, s.threshold*(maxResponseSize/DefaultExchangeThreshold))
	}
	result := taskResult{task: t, store: store, memory: &admission.MemoryAccount{Pool: s.MemoryPool}}
	if request.Inputs, result.err = s.listInputs(t); result.err == nil {
		result.response, result.err = s.runTaskWithinPool(ctx, store, request, result.memory)
	}
	return result
}

func (s *stage) listInputs(t task) (inputs []*protocol.TaskInput, err error) {
	ranges, err := exec.ListPartitionRanges(t.partitions)
	for i := 0; i < len(s.inputs) && err == nil; i++ {
		input := &protocol.TaskInput{}
		for _, retained := range s.inputs[i] {
			input.Sources = retained.appendSources(input.Sources, t.partitions)
		}
		input.Chunks, err = s.request.Inputs[i].Delivered.AppendChunks(nil, ranges...)
		inputs = append(inputs, input)
	}
	return inputs, err
}

// acceptResult delivers the result of a task, or else returns the stores whose failure has prevented that.
func (s *stage) acceptResult(ctx context.Context, result taskResult) (lostStores []protocol.NodeID, err error) {
	defer result.memory.Clear()
	response := result.response
	switch {
	case result.err != nil:
		return extractLostStores(result.err)
	case len(response.LostStoreIds) > 0:
		for _, id := range response.LostStoreIds {
			lostStores = append(lostStores, protocol.NodeID(id))
		}
		return lostStores, nil
	case response.Error != nil:
		return nil, convertQueryError(response.Error)
	case response.Output != nil && s.request.DeliverFetched != nil:
		return s.fetchResult(ctx, result)
	}
	if share := s.result.add(ctx, result.store, response.Output); share != nil {
		share.tasks = append(share.tasks, result.task)
	}
	return nil, s.deliver(response.Page)
}

// extractLostStores returns the store of a *routing.StoreError, and any other error as it is.
func extractLostStores(err error) (lostStores []protocol.NodeID, _ error) {
	if storeErr, isStoreError := errors.AsType[*routing.StoreError](err); isStoreError {
		return []protocol.NodeID{storeErr.NodeID}, nil
	}
	return nil, err
}

// fetchResult is acceptResult for a final result that was too large for its response.
func (s *stage) fetchResult(ctx context.Context, result taskResult) (lostStores []protocol.NodeID, err error) {
	s.addHolder(ctx, result.store)
	request := &protocol.FetchPartitionsRequest{OutputIds: []uint64{result.response.Output.Id}}
	for partition := range exec.AllPartitions().End {
		request.Partitions = append(request.Partitions, uint32(partition))
	}
	// Only an error of the fetch may be retried: after it, the query has seen some of the rows.
	err = s.request.DeliverFetched(result.response.Page, func(add func([]byte) error) error {
		err := routing.FetchPartitions(ctx, result.store, request, add)
		lostStores, _ = extractLostStores(err)
		return err
	})
	if lostStores != nil {
		return lostStores, nil
	}
	return nil, err
}
