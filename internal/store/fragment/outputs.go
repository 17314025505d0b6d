package fragment

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"tessel/internal/admission"
	"tessel/internal/exec"
	"tessel/internal/protocol"
	"tessel/internal/syncutil"
)

// A response with partitions ends at maxFetchSize bytes, or at minFetchSize if the pool has no room for more. It
// cannot wait for the pool, whose holders may be tasks that wait for such responses.
const minFetchSize, maxFetchSize = 256 << 10, 8 << 20

var errFetchIsFull = errors.New("response has reached its size limit")

// outputRegistry holds the results that the store retains for exchanges.
type outputRegistry struct {
	// budget is charged for the outputs. Those for which it has no room are on disk.
	budget *exec.Budget

	mutex sync.Mutex
	// byID is guarded by mutex. IDs are random, so none survives a restart.
	byID map[uint64]*retainedOutput
	// releasedExchanges is guarded by mutex. It has the exchanges that were released within protocol.OutputLifetime,
	// because a release can overtake a request or its cancellation.
	releasedExchanges map[uint64]struct{}
	// isDrained is guarded by mutex. Once it is set, no unrepeatable output is added.
	isDrained bool
	removals  syncutil.Signal
}

type retainedOutput struct {
	exchangeID     uint64
	isUnrepeatable bool
	rows           *exec.PartitionSet
	// expiry removes the output protocol.OutputLifetime after its last renewal.
	expiry *time.Timer
	// referenceCount is guarded by the registry's mutex. It counts byID and the running reads.
	referenceCount int
}

// outputRequest is a protocol.FragmentRequest or a protocol.TaskRequest.
type outputRequest interface {
	GetExchangeId() uint64
	GetMinRetainedSize() int64
	GetIsUnrepeatable() bool
}

// errIsDrained means that the store is about to close.
var errIsDrained = errors.New("the store retains no more unrepeatable outputs")

var errExchangeIsReleased = errors.New("the request's exchange has been released")

// finishFragment returns the page of fragment. If request is part of an exchange and the rows have at least
// its MinRetainedSize, they are not in the page but in the output, which is otherwise nil.
func (r *outputRegistry) finishFragment(fragment *exec.Fragment, request outputRequest) ([]byte, *protocol.RetainedOutput, error) {
	minRetainedSize := request.GetMinRetainedSize()
	if request.GetExchangeId() == 0 {
		minRetainedSize = math.MaxInt64
	}
	page, rows, err := fragment.FinishOrRetain(minRetainedSize)
	if rows == nil {
		return page, nil, err
	}
	if err := rows.MoveTo(r.budget); err != nil {
		rows.Release()
		return nil, nil, err
	}
	id := rand.Uint64() | 1
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isDrained && request.GetIsUnrepeatable() {
		rows.Release()
		return nil, nil, errIsDrained
	}
	if _, isReleased := r.releasedExchanges[request.GetExchangeId()]; isReleased {
		rows.Release()
		return nil, nil, errExchangeIsReleased
	}
	r.byID[id] = &retainedOutput{
		exchangeID: request.GetExchangeId(), isUnrepeatable: request.GetIsUnrepeatable(), rows: rows, referenceCount: 1,
		expiry: time.AfterFunc(protocol.OutputLifetime, func() {
			r.mutex.Lock()
			defer r.mutex.Unlock()
			r.removeLocked(id)
		}),
	}
	return page, &protocol.RetainedOutput{Id: id, PartitionSizes: rows.ListSizes()}, nil
}

func (r *outputRegistry) removeLocked(id uint64) {
	if output := r.byID[id]; output != nil {
		output.expiry.Stop()
		delete(r.byID, id)
		output.dropReferenceLocked()
		r.removals.Notify()
	}
}

// Drain returns when no query would fail if the store closed, or when ctx ends. The caller then closes the store.
func (s *Service) Drain(ctx context.Context) {
	for !s.outputs.tryDrain() {
		if !s.outputs.removals.Wait(ctx) {
			return
		}
	}
}

func (r *outputRegistry) tryDrain() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, output := range r.byID {
		if output.isUnrepeatable {
			return false
		}
	}
	r.isDrained = true
	return true
}

func (o *retainedOutput) dropReferenceLocked() {
	if o.referenceCount--; o.referenceCount == 0 {
		o.rows.Release()
	}
}

// errOutputIsLost means that the gateway must have an output produced again.
var errOutputIsLost = errors.New("output has expired or was lost in a restart")

// withOutput calls read with the rows of an output, which are not released meanwhile.
func (r *outputRegistry) withOutput(id uint64, read func(*exec.PartitionSet) error) error {
	r.mutex.Lock()
	output := r.byID[id]
	if output == nil {
		r.mutex.Unlock()
		return fmt.Errorf("reading output %d: %w", id, errOutputIsLost)
	}
	output.referenceCount++
	r.mutex.Unlock()
	defer func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		output.dropReferenceLocked()
	}()
	return read(output.rows)
}

// visitChunks passes the chunks that request names to read.
func (r *outputRegistry) visitChunks(request *protocol.FetchPartitionsRequest, read func(chunks []byte) error) error {
	ranges, err := exec.ListPartitionRanges(request.Partitions)
	offset := request.Offset
	for i := 0; i < len(request.OutputIds) && err == nil; i++ {
		err = r.withOutput(request.OutputIds[i], func(rows *exec.PartitionSet) error {
			for _, partitions := range ranges {
				if err := rows.Visit(partitions, offset, read); err != nil {
					return err
				}
				offset -= rows.GetRangeSize(partitions)
			}
			return nil
		})
	}
	return err
}

func (s *Service) handleFetch(ctx context.Context, request *protocol.FetchPartitionsRequest) (*protocol.FetchPartitionsResponse, error) {
	var parts [][]byte
	var size int64
	memory := &admission.MemoryAccount{Pool: s.memory}
	err := s.outputs.visitChunks(request, func(chunks []byte) error {
		// Chunks from a temporary file are in memory twice until they are joined.
		if size >= maxFetchSize || size >= minFetchSize && memory.Resize(2*(size+int64(len(chunks)))) != nil {
			return errFetchIsFull
		}
		parts, size = append(parts, chunks), size+int64(len(chunks))
		return nil
	})
	if err != nil && !errors.Is(err, errFetchIsFull) {
		memory.Clear()
		return nil, err
	}
	defer memory.HoldUntil(ctx, size)
	return &protocol.FetchPartitionsResponse{Chunks: bytes.Join(parts, nil), HasMore: err != nil}, nil
}

func (r *outputRegistry) handleRenewal(_ context.Context, request *protocol.OutputsRequest) (*protocol.OutputsResponse, error) {
	r.forExchange(request.ExchangeId, func(id uint64) { r.byID[id].expiry.Reset(protocol.OutputLifetime) })
	return &protocol.OutputsResponse{}, nil
}

func (r *outputRegistry) handleRelease(_ context.Context, request *protocol.OutputsRequest) (*protocol.OutputsResponse, error) {
	exchangeID := request.ExchangeId
	r.mutex.Lock()
	r.releasedExchanges[exchangeID] = struct{}{}
	r.mutex.Unlock()
	time.AfterFunc(protocol.OutputLifetime, func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		delete(r.releasedExchanges, exchangeID)
	})
	r.forExchange(exchangeID, r.removeLocked)
	return &protocol.OutputsResponse{}, nil
}

// forExchange calls visitLocked with each output of an exchange.
func (r *outputRegistry) forExchange(exchangeID uint64, visitLocked func(id uint64)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for id, output := range r.byID {
		if output.exchangeID == exchangeID {
			visitLocked(id)
		}
	}
}
