package client

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"
)

// RunOpenLoop starts operations as a Poisson process of ratePerSecond until ctx ends, then waits for them.
//
// For each arrival it calls prepare, in order, and runs the returned operation in its own goroutine.
// Unless maxRunningCount is 0, further operations wait in order without one, so that an overload costs this process little.
// An operation measures its latency from arrivalTime, so a stall of the server or of this loop counts.
func RunOpenLoop(ctx context.Context, ratePerSecond float64, maxRunningCount int, random *rand.Rand, prepare func(arrivalTime time.Time) func()) {
	if ratePerSecond <= 0 {
		<-ctx.Done()
		return
	}
	operations := &operationQueue{maxRunningCount: maxRunningCount}
	defer operations.workers.Wait()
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

// operationQueue runs operations in order of arrival.
type operationQueue struct {
	maxRunningCount int
	workers         sync.WaitGroup

	mutex        sync.Mutex
	runningCount int
	waiting      []func()
}

func (q *operationQueue) add(operation func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.maxRunningCount > 0 && q.runningCount == q.maxRunningCount {
		q.waiting = append(q.waiting, operation)
		return
	}
	q.runningCount++
	q.workers.Go(func() {
		for ; operation != nil; operation = q.takeNext() {
			operation()
		}
	})
}

// takeNext ends the calling worker if it returns nil.
func (q *operationQueue) takeNext() (operation func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.waiting) == 0 {
		q.runningCount--
		return nil
	}
	operation, q.waiting[0], q.waiting = q.waiting[0], nil, q.waiting[1:]
	return operation
}
