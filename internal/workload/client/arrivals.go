package client

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"
)

// RunOpenLoop starts operations as a Poisson process of ratePerSecond until ctx ends, then waits for them.
//
// For each arrival it calls prepare, in order, and runs the returned operation on a goroutine that runs no other.
// Unless maxRunningCount is 0, further operations wait in order without one, so that an overload costs this process little.
// An operation measures its latency from arrivalTime, so a stall of the server or of this loop counts.
func RunOpenLoop(ctx context.Context, ratePerSecond float64, maxRunningCount int, random *rand.Rand, prepare func(arrivalTime time.Time) func()) {
	if ratePerSecond <= 0 {
		<-ctx.Done()
		return
	}
	operations := &operationQueue{maxRunningCount: maxRunningCount}
	defer operations.close()
	timer := time.NewTimer(0)
	defer timer.Stop()
	for arrivalTime := time.Now(); ctx.Err() == nil; {
		arrivalTime = arrivalTime.Add(time.Duration(random.ExpFloat64() / ratePerSecond * float64(time.Second)))
		if delay := time.Until(arrivalTime); delay > 0 {
			timer.Reset(delay)
			select {
			case <-timer.C:
			case <-ctx.Done():
				return
			}
		}
		operations.add(prepare(arrivalTime))
	}
}

// operationQueue runs operations in order of arrival. It reuses the worker that became idle last, whose stack
// has grown already and is the most likely to be in a cache.
type operationQueue struct {
	maxRunningCount int
	workers         sync.WaitGroup

	mutex        sync.Mutex
	runningCount int
	waiting      []func()
	idleWorkers  []chan func()
	isClosed     bool
}

func (q *operationQueue) add(operation func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.maxRunningCount > 0 && q.runningCount == q.maxRunningCount {
		q.waiting = append(q.waiting, operation)
		return
	}
	q.runningCount++
	if last := len(q.idleWorkers) - 1; last >= 0 {
		q.idleWorkers[last] <- operation
		q.idleWorkers = q.idleWorkers[:last]
		return
	}
	q.workers.Go(func() {
		for worker := make(chan func(), 1); operation != nil; operation = <-worker {
			operation()
			q.scheduleWorker(worker)
		}
	})
}

// scheduleWorker gives worker its next operation, makes it idle, or closes it.
func (q *operationQueue) scheduleWorker(worker chan func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	switch {
	case len(q.waiting) > 0:
		worker <- q.waiting[0]
		q.waiting[0], q.waiting = nil, q.waiting[1:]
	case q.isClosed:
		close(worker)
	default:
		q.runningCount--
		q.idleWorkers = append(q.idleWorkers, worker)
	}
}

// close waits for all operations.
func (q *operationQueue) close() {
	q.mutex.Lock()
	q.isClosed = true
	for _, worker := range q.idleWorkers {
		close(worker)
	}
	q.mutex.Unlock()
	q.workers.Wait()
}
