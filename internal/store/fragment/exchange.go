package fragment

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tessel/internal/exec"
	"tessel/internal/protocol"
	"tessel/internal/routing"
)

const (
	// minRetainedSize is the page size, in bytes, from which an exchange is worth two more round trips.
	minRetainedSize = 256 << 10
	// outputLifetime bounds how long the outputs of a failed gateway occupy memory.
	outputLifetime = 2 * time.Minute
	// maxConcurrentFetchCount bounds the sources that one reduce request reads at once.
	maxConcurrentFetchCount = 32
)

// outputRegistry holds the partial results that the store retains for exchanges.
type outputRegistry struct {
	// limit bounds size, except for the pages that are finished concurrently.
	limit int64

	mutex sync.Mutex
	// byID and size are guarded by mutex. IDs are random, so none survives a restart.
	byID map[uint64]*retainedOutput
	size int64
}

type retainedOutput struct {
	exchangeID uint64
	rows       *exec.PartitionSet
	// expiry removes the output outputLifetime after its last use.
	expiry *time.Timer
}

func (r *outputRegistry) hasCapacity(size int64) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.size+size <= r.limit
}

func (r *outputRegistry) add(exchangeID uint64, rows *exec.PartitionSet) (id uint64) {
	id = rand.Uint64() | 1
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.size += rows.Size()
	r.byID[id] = &retainedOutput{exchangeID: exchangeID, rows: rows, expiry: time.AfterFunc(outputLifetime, func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.remove(id)
	})}
	return id
}

// remove requires mutex.
func (r *outputRegistry) remove(id uint64) {
	if output := r.byID[id]; output != nil {
		output.expiry.Stop()
		r.size -= output.rows.Size()
		delete(r.byID, id)
	}
}

func (r *outputRegistry) find(id uint64) (*exec.PartitionSet, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	output := r.byID[id]
	if output == nil {
		return nil, fmt.Errorf("output %d has expired or was lost in a restart", id)
	}
	output.expiry.Reset(outputLifetime)
	return output.rows, nil
}

func (r *outputRegistry) fetch(_ context.Context, request *protocol.FetchPartitionsRequest) (*protocol.FetchPartitionsResponse, error) {
	response := &protocol.FetchPartitionsResponse{Chunks: make([][]byte, len(request.OutputIds))}
	for i, id := range request.OutputIds {
		rows, err := r.find(id)
		if err != nil {
			return nil, err
		}
		if response.Chunks[i], err = rows.Read(int(request.StartPartition), int(request.EndPartition)); err != nil {
			return nil, err
		}
	}
	return response, nil
}

func (r *outputRegistry) release(_ context.Context, request *protocol.ReleaseOutputsRequest) (*protocol.ReleaseOutputsResponse, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for id, output := range r.byID {
		if output.exchangeID == request.ExchangeId {
			r.remove(id)
		}
	}
	return &protocol.ReleaseOutputsResponse{}, nil
}

// retainOutput finishes fragment, and completes response with a page without rows.
func (s *Service) retainOutput(exchangeID uint64, fragment *exec.Fragment, response *protocol.FragmentResponse) error {
	page, rows, err := fragment.FinishPartitioned()
	if err == nil {
		response.Page, response.OutputId, response.OutputSize = page, s.outputs.add(exchangeID, rows), rows.Size()
	}
	return err
}

func (s *Service) handleReduce(ctx context.Context, request *protocol.ReduceRequest) (*protocol.ReduceResponse, error) {
	response := &protocol.ReduceResponse{}
	inputs, lostStoreIDs := s.fetchInputs(ctx, request)
	var err error
	if len(lostStoreIDs) == 0 {
		budget := exec.NewBudget(request.MemoryLimit, s.memory)
		defer budget.Close()
		response.Page, err = exec.Reduce(ctx, request.Fragment, inputs, budget)
	}
	switch {
	case ctx.Err() != nil:
		// If the store is closing, the gateway must run the task elsewhere. Otherwise it has stopped waiting.
		return &protocol.ReduceResponse{LostStoreIds: []uint64{uint64(s.nodeID)}}, nil
	case err != nil:
		response.Error = newQueryError(err)
	}
	response.LostStoreIds = lostStoreIDs
	return response, nil
}

// fetchInputs returns the chunks of the request's partitions, and the sources that have failed to supply theirs.
func (s *Service) fetchInputs(ctx context.Context, request *protocol.ReduceRequest) (inputs [][]byte, lostStoreIDs []uint64) {
	responses := make([]*protocol.FetchPartitionsResponse, len(request.Sources))
	var calls errgroup.Group
	calls.SetLimit(maxConcurrentFetchCount)
	// Reducers start at different sources, so that no store serves all of them at once.
	for _, i := range rand.Perm(len(request.Sources)) {
		calls.Go(func() (err error) {
			source := request.Sources[i]
			fetch := &protocol.FetchPartitionsRequest{
				OutputIds: source.OutputIds, StartPartition: request.StartPartition, EndPartition: request.EndPartition,
			}
			if id := protocol.NodeID(source.StoreId); id == s.nodeID {
				responses[i], err = s.outputs.fetch(ctx, fetch)
			} else {
				responses[i], err = routing.Call(ctx, s.router.GetStore(id), protocol.StoreFetchPartitions, fetch)
			}
			return err
		})
	}
	_ = calls.Wait() // A failed call leaves no response.
	inputs = [][]byte{request.Chunks}
	for i, response := range responses {
		if source := request.Sources[i]; len(response.GetChunks()) != len(source.OutputIds) {
			lostStoreIDs = append(lostStoreIDs, source.StoreId)
		}
		inputs = append(inputs, response.GetChunks()...)
	}
	return inputs, lostStoreIDs
}
