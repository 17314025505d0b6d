package exec

import (
	"context"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"tessel/internal/admission"
	"tessel/internal/vector"
)

// chunkQueueLength and maxQueuedChunkSize bound the chunks that goroutines have yet to finish.
const chunkQueueLength, maxQueuedChunkSize = 64, 2 << 20

// MeasurePage returns the bytes of page, and of the part that its consumer has decoded at a time.
func MeasurePage(page []byte) int64 { return int64(len(page) + min(len(page), vector.MaxBatchBytes)) }

// chunkPool reads the chunks of pages on several goroutines. One goroutine submits pages, and then must call wait.
//
// A chunk keeps its whole page reachable, for as long as a client takes to read its rows. So a page stays
// charged until its last chunk is finished: to the submitter during submitPage, and then to the chunkPool.
type chunkPool struct {
	*workerPool[queuedChunk]
	queuedSize *semaphore.Weighted
	memory     admission.MemoryAccount
	// wait may be called repeatedly.
	wait func() error
}

type queuedChunk struct {
	batches []byte
	page    *queuedPage
}

type queuedPage struct {
	// referenceCount counts the unfinished chunks, and submitPage, which sets chargedBytes before it drops its reference.
	referenceCount atomic.Int32
	chargedBytes   int64
}

func (c queuedChunk) getWeight() int64 { return min(int64(len(c.batches)), maxQueuedChunkSize/2) }

func (x *execution) newChunkPool(newReader func() func([]byte) error) *chunkPool {
	p := &chunkPool{queuedSize: semaphore.NewWeighted(maxQueuedChunkSize), memory: admission.MemoryAccount{Pool: x.budget.account.Pool}}
	p.workerPool = newWorkerPool(x.ctx, chunkQueueLength, func() func(queuedChunk) error {
		read := newReader()
		return func(chunk queuedChunk) error {
			defer p.queuedSize.Release(chunk.getWeight())
			defer p.dropReference(chunk.page)
			return read(chunk.batches)
		}
	})
	p.wait = sync.OnceValue(func() error {
		defer p.memory.Clear()
		return p.workerPool.wait()
	})
	return p
}

func (p *chunkPool) dropReference(page *queuedPage) {
	if page.referenceCount.Add(-1) == 0 {
		_ = p.memory.Add(-page.chargedBytes) // Only growth fails.
	}
}

// submitPage queues chunks. If it fails or the memory pool has no room for them, it returns only when no goroutine reads them.
func (p *chunkPool) submitPage(chunks []byte) error {
	page := &queuedPage{}
	page.referenceCount.Store(1)
	err := visitChunks(chunks, func(c chunk) error {
		queued := queuedChunk{batches: c.batches, page: page}
		if err := p.acquireQueue(queued.getWeight()); err != nil {
			return err
		}
		page.referenceCount.Add(1)
		return p.submit(queued)
	})
	if err == nil {
		err = p.takeOverCharge(page, MeasurePage(chunks))
	}
	if err != nil {
		return getFirstError(p.wait(), err)
	}
	p.dropReference(page)
	return nil
}

// takeOverCharge charges page, or else waits until the queue is empty.
func (p *chunkPool) takeOverCharge(page *queuedPage, sizeBytes int64) error {
	if p.memory.Add(sizeBytes) == nil {
		page.chargedBytes = sizeBytes
		return nil
	}
	_ = p.memory.Add(-sizeBytes) // Only growth fails.
	err := p.acquireQueue(maxQueuedChunkSize)
	if err == nil {
		p.queuedSize.Release(maxQueuedChunkSize)
	}
	return err
}

func (p *chunkPool) acquireQueue(sizeBytes int64) error {
	if p.queuedSize.Acquire(p.ctx, sizeBytes) != nil {
		return context.Cause(p.ctx)
	}
	return nil
}
