package metaclient

import (
	"context"
	"slices"
	"sync"
	"time"
)

// headStartDivisor gives the part of a probe's timeout after which the other paths are probed too.
const headStartDivisor = 5

// findReachablePath returns 0 if probe(0) succeeds within timeout. Otherwise it returns the lowest other index below
// pathCount whose probe has succeeded by then, or else the first that does, or -1.
//
// A partial partition may have cut several paths, so one timeout after another would add up. A path that answers
// promptly costs one probe. Unless awaitsFirst is set, path 0 has only its head start, and the first success is the result.
func findReachablePath(ctx context.Context, pathCount int, timeout time.Duration, awaitsFirst bool, probe func(ctx context.Context, index int) bool) int {
	type result struct {
		index       int
		isReachable bool
	}
	var probes sync.WaitGroup
	defer probes.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results, startedCount := make(chan result, pathCount), 0
	startProbes := func(endIndex int) {
		for ; startedCount < endIndex; startedCount++ {
			index := startedCount
			probes.Go(func() {
				probeCtx, cancelProbe := context.WithTimeout(ctx, timeout)
				defer cancelProbe()
				results <- result{index, probe(probeCtx, index)}
			})
		}
	}
	startProbes(min(pathCount, 1))
	headStart := time.NewTimer(timeout / headStartDivisor)
	defer headStart.Stop()
	areReachable, isFirstAnswered := make([]bool, pathCount), false
	for answerCount := 0; answerCount < pathCount; {
		select {
		case <-headStart.C:
		case answer := <-results:
			answerCount++
			areReachable[answer.index], isFirstAnswered = answer.isReachable, isFirstAnswered || answer.index == 0
		}
		if index := slices.Index(areReachable, true); index >= 0 && (isFirstAnswered || !awaitsFirst) {
			return index
		}
		startProbes(pathCount)
	}
	return -1
}
