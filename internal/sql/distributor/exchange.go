package distributor

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tessel/internal/exec"
	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/sqlerror"
)

const (
	// maxTaskSize is the input, in bytes, that one reduce request aims to stay below.
	maxTaskSize = 32 << 20
	// maxRoundCount bounds how often an exchange recovers from the loss of stores.
	maxRoundCount = 5
	// releaseTimeout bounds the wait for a store to drop its outputs, which also expire.
	releaseTimeout = time.Second
)

// exchange finishes an aggregate on the stores; see exec.Reduction.
//
// Invariant between rounds: the outputs of participants and the delivered pages cover the request's
// spans exactly once. A reduce task names those outputs, so an output whose response was lost or
// dropped is never read. Replacing an output by new pages for its spans leaves the rows of every
// partition unchanged, because all pages are read at one timestamp. So partitions that are
// already reduced stay valid.
type exchange struct {
	*gather
	deliver func(page []byte) error
	// participants holds the stores that have returned a page and have not failed since.
	participants map[protocol.NodeID]*participant
	// tasks holds the partitions that are not reduced. It is nil before the first round.
	tasks []partitionRange
}

// participant is a store, and the outputs that it retains.
type participant struct {
	store     *routing.Store
	outputIDs []uint64
	covered   []keys.Span
	size      int64
}

// partitionRange is the hash partitions [start, end).
type partitionRange struct{ start, end int }

// taskResult is the response to a task, or the error of its call.
type taskResult struct {
	task     partitionRange
	store    *routing.Store
	response *protocol.ReduceResponse
	err      error
}

func (g *gather) runExchange(ctx context.Context, deliver func(page []byte) error) error {
	e := &exchange{gather: g, deliver: deliver, participants: map[protocol.NodeID]*participant{}}
	g.exchangeID = rand.Uint64() | 1
	defer e.releaseOutputs(ctx, g.exchangeID)
	if err := g.cover(ctx, g.request.Spans, e.acceptPage); err != nil || len(e.listSources()) == 0 {
		return err
	}
	// Pages that replace lost ones go to the gateway, where no further failure affects them.
	g.exchangeID = 0
	for round := 0; round < maxRoundCount && len(e.participants) > 0; round++ {
		lostStores, err := e.runRound(ctx)
		if err != nil || len(e.tasks) == 0 {
			return err
		}
		var lostSpans []keys.Span
		for _, id := range lostStores {
			if lost := e.participants[id]; lost != nil {
				lostSpans = append(lostSpans, lost.covered...)
				delete(e.participants, id)
			}
		}
		e.annotate("Exchange recovery: %d key ranges read again", len(lostSpans))
		if err := g.cover(ctx, keys.NewSpanSet(lostSpans...).Spans(), e.acceptPage); err != nil {
			return err
		}
	}
	return sqlerror.New(sqlerror.ConnectionFailure, "stores failed repeatedly, and %d tasks of an aggregate remain", len(e.tasks))
}

func (e *exchange) acceptPage(accepted page) error {
	p := e.participants[accepted.store.ID]
	if p == nil {
		p = &participant{store: accepted.store}
		e.participants[accepted.store.ID] = p
	}
	if response := accepted.response; response.OutputId != 0 {
		p.outputIDs, p.covered = append(p.outputIDs, response.OutputId), append(p.covered, accepted.covered...)
		p.size += response.OutputSize
	}
	return e.deliver(accepted.response.Page)
}

func (e *exchange) listSources() (sources []*protocol.RetainedOutputs) {
	for id, p := range e.participants {
		if len(p.outputIDs) > 0 {
			sources = append(sources, &protocol.RetainedOutputs{StoreId: uint64(id), OutputIds: p.outputIDs})
		}
	}
	return sources
}

// createTasks divides the partitions into at least one task per participant.
func (e *exchange) createTasks(deliveredSize int64) {
	size, taskSize := deliveredSize, int64(maxTaskSize)
	for _, p := range e.participants {
		size += p.size
	}
	if e.MemoryLimit > 0 {
		taskSize = min(taskSize, e.MemoryLimit/16+1)
	}
	count := min(max(len(e.participants), int(size/taskSize)+1), exec.PartitionCount)
	for i := range count {
		e.tasks = append(e.tasks, partitionRange{i * exec.PartitionCount / count, (i + 1) * exec.PartitionCount / count})
	}
	e.annotate("Exchange: %d bytes between %d stores in %d tasks", size, len(e.participants), count)
}

func (e *exchange) annotate(format string, arguments ...any) {
	if e.request.Annotate != nil {
		e.request.Annotate(fmt.Sprintf(format, arguments...))
	}
}

// runRound runs tasks until all are done or one reports lost stores, which it returns.
func (e *exchange) runRound(ctx context.Context) (lostStores []protocol.NodeID, err error) {
	fragment, delivered, err := e.request.Reduction.Prepare()
	if err != nil {
		return nil, err
	}
	if e.tasks == nil {
		e.createTasks(delivered.Size())
	}
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// Each store runs one task at a time, so a slow client holds at most one page per store.
	results, sources := make(chan taskResult, len(e.participants)), e.listSources()
	idle := slices.Collect(maps.Values(e.participants))
	for runningCount := 0; runningCount > 0 || len(e.tasks) > 0 && lostStores == nil; {
		if len(idle) > 0 && len(e.tasks) > 0 && lostStores == nil {
			request := &protocol.ReduceRequest{Fragment: fragment, MemoryLimit: e.MemoryLimit, Sources: sources}
			task, store := e.tasks[0], idle[0].store
			e.tasks, idle, runningCount = e.tasks[1:], idle[1:], runningCount+1
			calls.Go(func() { results <- runTask(ctx, store, task, request, delivered) })
			continue
		}
		result := <-results
		lost, err := e.acceptResult(result)
		if err != nil {
			return nil, err
		}
		lostStores, idle, runningCount = append(lostStores, lost...), append(idle, e.participants[result.store.ID]), runningCount-1
	}
	return lostStores, nil
}

func runTask(ctx context.Context, store *routing.Store, task partitionRange, request *protocol.ReduceRequest, delivered *exec.PartitionSet) taskResult {
	result := taskResult{task: task, store: store}
	request.StartPartition, request.EndPartition = uint32(task.start), uint32(task.end)
	if request.Chunks, result.err = delivered.Read(task.start, task.end); result.err == nil {
		result.response, result.err = routing.Call(ctx, store, protocol.StoreReduce, request)
	}
	return result
}

// acceptResult delivers the page of a task, or queues the task again and returns the stores to blame.
func (e *exchange) acceptResult(result taskResult) (lostStores []protocol.NodeID, err error) {
	if _, isStoreError := errors.AsType[*routing.StoreError](result.err); isStoreError {
		lostStores = append(lostStores, result.store.ID)
	} else if result.err != nil {
		return nil, result.err
	}
	for _, id := range result.response.GetLostStoreIds() {
		lostStores = append(lostStores, protocol.NodeID(id))
	}
	switch {
	case lostStores != nil:
		e.tasks = append(e.tasks, result.task)
		e.statistics.record(routing.SpanGroup{Store: result.store}, nil, true)
		return lostStores, nil
	case result.response.Error != nil:
		return nil, convertQueryError(result.response.Error)
	}
	return nil, e.request.Reduction.Deliver(result.response.Page)
}

// releaseOutputs also runs after ctx has ended.
func (e *exchange) releaseOutputs(ctx context.Context, exchangeID uint64) {
	sources := e.listSources()
	if len(sources) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), releaseTimeout)
	defer cancel()
	var calls errgroup.Group
	for _, source := range sources {
		calls.Go(func() error {
			store := e.Router.GetStore(protocol.NodeID(source.StoreId))
			_, err := routing.Call(ctx, store, protocol.StoreReleaseOutputs, &protocol.ReleaseOutputsRequest{ExchangeId: exchangeID})
			return err
		})
	}
	_ = calls.Wait() // An output that is not released expires.
}
