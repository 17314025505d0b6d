package txn

import (
	"context"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"tessel/internal/syncutil"
)

// targetGroupLatency is the median at which the window settles in an overload. The tail must stay below LockTTL.
const targetGroupLatency = 400 * time.Millisecond

// requestWindow limits the store requests of the running commit groups, as a congestion window does. The
// excess of an overload then waits in the gateway, where it holds no locks and forms larger groups. In the
// stores' queues its locks would expire, and the sweepers' work would displace the commits.
type requestWindow struct {
	released syncutil.Signal
	minLimit int
	waits    prometheus.Counter

	mutex        sync.Mutex
	limit, count int
}

func newRequestWindow(minLimit int, waits prometheus.Counter) *requestWindow {
	return &requestWindow{released: syncutil.NewSignal(), minLimit: minLimit, waits: waits, limit: minLimit}
}

// waitUntilOpen returns when the running requests are below the limit, or ctx has ended. It has one caller at a time.
func (w *requestWindow) waitUntilOpen(ctx context.Context) {
	for w.isFull() {
		w.waits.Inc()
		select {
		case <-w.released:
		case <-ctx.Done():
			return
		}
	}
}

func (w *requestWindow) isFull() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.count >= w.limit
}

// add counts the requests of a group until finish is called, or for LockTTL: groups that wait for an
// unavailable region must not block the others.
func (w *requestWindow) add(requestCount int) (finish func()) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.count += requestCount
	start := time.Now()
	timer := time.AfterFunc(LockTTL, func() { w.remove(requestCount, LockTTL) })
	return func() {
		if timer.Stop() {
			w.remove(requestCount, time.Since(start))
		}
	}
}

func (w *requestWindow) remove(requestCount int, latency time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if step := (requestCount + 1) / 2; latency > targetGroupLatency {
		w.limit = max(w.limit-step, w.minLimit)
	} else if 2*w.count >= w.limit {
		w.limit += step
	}
	w.count -= requestCount
	w.released.Notify()
}
