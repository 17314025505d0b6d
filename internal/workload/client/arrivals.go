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
// An operation measures its latency from arrivalTime, so a stall of the server or of this loop counts.
func RunOpenLoop(ctx context.Context, ratePerSecond float64, random *rand.Rand, prepare func(arrivalTime time.Time) func()) {
	if ratePerSecond <= 0 {
		<-ctx.Done()
		return
	}
	var operations sync.WaitGroup
	defer operations.Wait()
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
		operations.Go(prepare(arrivalTime))
	}
}
