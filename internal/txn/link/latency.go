package link

import (
	"math"
	"sync/atomic"
	"time"

	"tessel/internal/routing"
)

// latencySampleCount is the number of requests over which a store's latency is smoothed.
const latencySampleCount = 16

// recordLatency takes the duration of a request with prewrites. Of two concurrent calls, one may be lost.
func (l *Links) recordLatency(store *routing.Store, latency time.Duration) {
	l.config.RequestSeconds.Observe(latency.Seconds())
	value, isKnown := l.latencies.Load(store)
	if !isKnown {
		value, _ = l.latencies.LoadOrStore(store, new(atomic.Int64))
	}
	smoothed := value.(*atomic.Int64)
	if previous := smoothed.Load(); previous != 0 {
		latency = time.Duration(previous) + (latency-time.Duration(previous))/latencySampleCount
	}
	smoothed.Store(int64(latency))
}

// GetLatency returns the smoothed duration of the prewrites at store in seconds. It is infinite for nil, for a
// store that has failed, and for one that this node has not written to or reaches through another gateway.
func (l *Links) GetLatency(store *routing.Store) float64 {
	if _, isKnown := l.latencies.Load(store); !isKnown || store.HasFailed() || store.FindForwarder() != nil {
		return math.Inf(1)
	}
	return l.getSmoothedLatency(store).Seconds()
}

// getSmoothedLatency returns 0 for a store that this node has not written to.
func (l *Links) getSmoothedLatency(store *routing.Store) time.Duration {
	if value, isKnown := l.latencies.Load(store); isKnown {
		return time.Duration(value.(*atomic.Int64).Load())
	}
	return 0
}
