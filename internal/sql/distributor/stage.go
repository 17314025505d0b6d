package distributor

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"tessel/internal/exec"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/sqlerror"
)

const (
	// maxTaskSize is the input, in bytes, that one task aims to stay below.
	maxTaskSize = 64 << 20
	// fetchesPerThreshold sets the least average size of a fetch that justifies another receiver.
	fetchesPerThreshold = 16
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
}

// task is the work of one protocol.TaskRequest.
type task struct {
	partitions exec.PartitionRange
}

// taskResult is the response to a task, or the error of its call.
type taskResult struct {
	task     task
	store    *routing.Store
	response *protocol.TaskResponse
	err      error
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
	return s.result, s.runTasks(ctx, s.createHashTasks())
}

// listExecutors returns the stores that have answered for an input, starting with those that retain most.
func (s *stage) listExecutors() []*routing.Store {
	sizes := map[*routing.Store]int64{}
	for _, input := range slices.Concat(s.inputs...) {
		for _, share := range input.shares {
			sizes[share.store] += share.size
		}
	}
	return slices.SortedFunc(maps.Keys(sizes), func(a, b *routing.Store) int { return cmp.Or(cmp.Compare(sizes[b], sizes[a]), cmp.Compare(a.ID, b.ID)) })
}

// countHashTasks returns the number of receivers for size bytes that are in sourceCount places. Each
// fetches from all of them, so the count of messages follows the size, not the square of the store count.
func countHashTasks(size int64, sourceCount, storeCount int, threshold, taskSize int64) int {
	worthwhileCount := min(size/threshold, size*fetchesPerThreshold/threshold/int64(max(sourceCount, 1)), int64(storeCount))
	return int(min(max(worthwhileCount, size/taskSize+1), exec.PartitionCount))
}

func (s *stage) createHashTasks() []task {
	size, taskSize, sourceCount := int64(0), int64(maxTaskSize), 0
	for i, input := range s.request.Inputs {
		size += input.Delivered.Size()
		for _, retained := range s.inputs[i] {
			size, sourceCount = size+retained.Size(), sourceCount+len(retained.appendSources(nil))
		}
	}
	if s.MemoryLimit > 0 {
		taskSize = min(taskSize, s.MemoryLimit/4+1)
	}
	storeCount := len(s.listExecutors())
	tasks := make([]task, countHashTasks(size, sourceCount, storeCount, s.threshold, taskSize))
	for i := range tasks {
		tasks[i].partitions = exec.PartitionRange{Start: i * exec.PartitionCount / len(tasks), End: (i + 1) * exec.PartitionCount / len(tasks)}
	}
	annotate(s.request.Annotate, "Exchange: %d bytes by hash to %d stores in %d tasks", size, min(storeCount, len(tasks)), len(tasks))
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
		for _, input := range slices.Concat(s.inputs...) {
			if err := input.replaceShares(ctx, lostStores); err != nil {
				return err
			}
		}
	}
	return sqlerror.New(sqlerror.ConnectionFailure, "stores failed repeatedly, and %d tasks of the query remain", len(tasks))
}

// runRound runs tasks until all are done or one reports lost stores.
func (s *stage) runRound(ctx context.Context, tasks []task) (remaining []task, lostStores []protocol.NodeID, err error) {
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	sources := make([][]*protocol.RetainedOutputs, len(s.inputs))
	for i, input := range s.inputs {
		for _, retained := range input {
			sources[i] = retained.appendSources(sources[i])
		}
	}
	// Each store runs one task at a time, so a slow client holds at most one page per store.
	idle := s.listExecutors()
	results := make(chan taskResult, len(idle))
	for runningCount := 0; ; runningCount-- {
		for ; len(idle) > 0 && len(tasks) > 0 && lostStores == nil; idle, tasks = idle[1:], tasks[1:] {
			runningCount++
			store, started := idle[0], tasks[0]
			calls.Go(func() { results <- s.callStore(ctx, store, started, sources) })
		}
		if runningCount == 0 {
			return slices.Concat(remaining, tasks), lostStores, nil
		}
		result := <-results
		lost, err := s.acceptResult(ctx, result)
		if err != nil {
			return nil, nil, err
		}
		if idle = append(idle, result.store); lost != nil {
			remaining, lostStores = append(remaining, result.task), append(lostStores, lost...)
		}
	}
}

func (s *stage) callStore(ctx context.Context, store *routing.Store, t task, sources [][]*protocol.RetainedOutputs) taskResult {
	request := &protocol.TaskRequest{
		Fragment: s.request.Fragment, MemoryLimit: s.MemoryLimit, ExchangeId: s.id, MinRetainedSize: s.getMinRetainedSize(),
		StartPartition: uint32(t.partitions.Start), EndPartition: uint32(t.partitions.End),
	}
	if s.request.DeliverFetched != nil {
		request.MinRetainedSize = min(maxResponseSize, s.threshold*(maxResponseSize/DefaultExchangeThreshold))
	}
	result := taskResult{task: t, store: store}
	for i, input := range s.request.Inputs {
		chunks, err := input.Delivered.AppendChunks(nil, t.partitions)
		if result.err = err; err != nil {
			return result
		}
		request.Inputs = append(request.Inputs, &protocol.TaskInput{Chunks: chunks, Sources: sources[i]})
	}
	result.response, result.err = routing.Call(ctx, store, protocol.StoreRunTask, request)
	return result
}

// acceptResult delivers the result of a task, or else returns the stores whose failure has prevented that.
func (s *stage) acceptResult(ctx context.Context, result taskResult) (lostStores []protocol.NodeID, err error) {
	response := result.response
	switch {
	case result.err != nil:
		return blameStore(result.err)
	case len(response.LostStoreIds) > 0:
		for _, id := range response.LostStoreIds {
			lostStores = append(lostStores, protocol.NodeID(id))
		}
		return lostStores, nil
	case response.Error != nil:
		return nil, convertQueryError(response.Error)
	case response.OutputId != 0 && s.request.DeliverFetched != nil:
		return s.fetchResult(ctx, result)
	}
	if share := s.result.add(ctx, result.store, response.OutputId, response.OutputSize); share != nil {
		share.tasks = append(share.tasks, result.task)
	}
	return nil, s.deliver(response.Page)
}

// blameStore returns the store of a *routing.StoreError, and any other error as it is.
func blameStore(err error) (lostStores []protocol.NodeID, _ error) {
	if storeErr, isStoreError := errors.AsType[*routing.StoreError](err); isStoreError {
		return []protocol.NodeID{storeErr.NodeID}, nil
	}
	return nil, err
}

// fetchResult is acceptResult for a final result that was too large for its response.
func (s *stage) fetchResult(ctx context.Context, result taskResult) (lostStores []protocol.NodeID, err error) {
	s.addHolder(ctx, result.store)
	all := exec.AllPartitions()
	request := &protocol.FetchPartitionsRequest{
		OutputIds: []uint64{result.response.OutputId}, StartPartition: uint32(all.Start), EndPartition: uint32(all.End),
	}
	// Only an error of the fetch may be retried: after it, the query has seen some of the rows.
	err = s.request.DeliverFetched(result.response.Page, func(add func([]byte) error) error {
		err := routing.FetchPartitions(ctx, result.store, request, add)
		lostStores, _ = blameStore(err)
		return err
	})
	if lostStores != nil {
		return lostStores, nil
	}
	return nil, err
}
