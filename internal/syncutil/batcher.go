package syncutil

import (
	"context"
	"sync"
	"time"
)

// Batcher merges concurrent requests. It runs one batch at a time, so a slow receiver gets fewer and larger
// ones. A request to an idle batcher starts at once.
type Batcher[Request, Result any] struct {
	maxSize     int
	getInterval func() time.Duration
	runBatch    func(context.Context, []Request) (Result, error)
	hasPending  Signal

	mutex sync.Mutex
	// pending holds the batches that have not started, oldest first.
	pending []*batch[Request, Result]
	// stopErr is set when Run has returned.
	stopErr error
}

type batch[Request, Result any] struct {
	requests []Request
	size     int
	// done is closed once result and err are set.
	done   chan struct{}
	result Result
	err    error
}

// NewBatcher returns a batcher whose batches start at least getInterval apart, and take no more requests once
// their sizes add up to maxSize.
func NewBatcher[Request, Result any](
	maxSize int, getInterval func() time.Duration, runBatch func(context.Context, []Request) (Result, error),
) *Batcher[Request, Result] {
	return &Batcher[Request, Result]{maxSize: maxSize, getInterval: getInterval, runBatch: runBatch, hasPending: NewSignal()}
}

// Submit adds request to a batch that has not started. It returns that batch's result, and the request's index in it.
// If ctx ends first, the request may still run.
func (b *Batcher[Request, Result]) Submit(ctx context.Context, request Request, size int) (result Result, index int, err error) {
	joined, index, err := b.joinBatch(request, size)
	if err != nil {
		return result, 0, err
	}
	select {
	case <-joined.done:
		return joined.result, index, joined.err
	case <-ctx.Done():
		return result, 0, ctx.Err()
	}
}

func (b *Batcher[Request, Result]) joinBatch(request Request, size int) (joined *batch[Request, Result], index int, err error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.stopErr != nil {
		return nil, 0, b.stopErr
	}
	if len(b.pending) == 0 || b.pending[len(b.pending)-1].size >= b.maxSize {
		b.pending = append(b.pending, &batch[Request, Result]{done: make(chan struct{})})
	}
	joined = b.pending[len(b.pending)-1]
	joined.requests, joined.size = append(joined.requests, request), joined.size+size
	b.hasPending.Notify()
	return joined, len(joined.requests) - 1, nil
}

// Run runs the batches until ctx ends. The remaining and all later requests then fail with ctx's error.
func (b *Batcher[Request, Result]) Run(ctx context.Context) {
	for b.hasPending.Wait(ctx) {
		next := b.takeBatch()
		if next == nil {
			continue
		}
		intervalEnd := time.After(b.getInterval())
		next.result, next.err = b.runBatch(ctx, next.requests)
		close(next.done)
		select {
		case <-intervalEnd:
		case <-ctx.Done():
		}
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.stopErr = ctx.Err()
	for _, remaining := range b.pending {
		remaining.err = b.stopErr
		close(remaining.done)
	}
	b.pending = nil
}

func (b *Batcher[Request, Result]) takeBatch() (next *batch[Request, Result]) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if len(b.pending) > 0 {
		next, b.pending = b.pending[0], b.pending[1:]
	}
	if len(b.pending) > 0 {
		b.hasPending.Notify()
	}
	return next
}
