package routing

import (
	"context"
	"math/rand/v2"
	"time"

	"tessel/internal/protocol"
	"tessel/internal/timeutil"
)

// The monitor counts its own intervals instead of reading the clock. A process that is paused or starved
// of CPU runs fewer of them, and so does not mistake its own delay for the silence of every store.
const (
	monitorInterval = 100 * time.Millisecond
	// maxSilentIntervalCount is how long a store may answer neither a ping nor any call before its calls are canceled.
	maxSilentIntervalCount = 6
	// overdueIntervalCount replaces it once a region has elected a successor, because the store's peers miss it too.
	overdueIntervalCount = 4
	// maxPingBackoff bounds the pause between the pings of a failed store that no call waits for. It doubles, so
	// that many routers cannot keep an overloaded store down.
	maxPingBackoff = 2 * time.Second
	// maxMonitoredStoreCount is the size of the largest cluster in which all pairs of stores exchange heartbeats.
	maxMonitoredStoreCount = 16
)

// pingState belongs to the monitor.
type pingState struct {
	// cancel is nil unless a ping is in flight.
	cancel              context.CancelFunc
	silentIntervalCount int
	// backoff is 0 unless the last ping has failed. nextTime is then the earliest time of the next.
	backoff  time.Duration
	nextTime time.Time
}

// monitorStores pings the stores that have failed, and those whose calls have had no response for
// a whole interval.
func (r *Router) monitorStores() {
	for timeutil.SleepUntilTick(r.ctx, monitorInterval) {
		r.renewMonitoredStores()
		for _, value := range r.stores.Range {
			value.(*Store).checkResponses()
		}
	}
}

// renewMonitoredStores makes the failure detector cover all live stores of a small cluster. A router notices a broken
// link only when it uses it, so one query could otherwise wait for several timeouts in a row.
func (r *Router) renewMonitoredStores() {
	detector, directory := r.detector.Load(), *r.meta.GetDirectory()
	if detector == nil || len(directory) > maxMonitoredStoreCount {
		return
	}
	for _, node := range directory {
		if node.IsLive && node.ID() != detector.NodeID {
			detector.MonitorPeer(node.ID())
		}
	}
}

func (s *Store) checkResponses() {
	state, hasResponded := &s.pingState, s.hasResponded.Swap(false)
	if state.cancel != nil && !s.isPinging.Load() {
		state.finishPing(s.hasFailed.Load())
	}
	switch isSilent := !hasResponded && s.callCount.Load() > 0; {
	case state.cancel != nil && hasResponded:
		state.silentIntervalCount = 0
	case state.cancel != nil:
		if state.silentIntervalCount++; state.silentIntervalCount >= maxSilentIntervalCount || s.isNewlySuspected() {
			state.cancel()
		}
	case isSilent || s.hasFailed.Load() && (s.isAwaited.Swap(false) || !time.Now().Before(state.nextTime)):
		var ctx context.Context
		ctx, state.cancel = context.WithCancel(s.router.ctx)
		s.isPinging.Store(true)
		s.router.goroutines.Go(func() { s.ping(ctx) })
	}
	if state.silentIntervalCount >= overdueIntervalCount && !s.hasFailed.Load() {
		s.cancelOverduePing.Store(new(state.cancel))
	} else {
		s.cancelOverduePing.Store(nil)
	}
}

// handleLostLeadership fails the store if its ping is overdue.
func (s *Store) handleLostLeadership() {
	if cancel := s.cancelOverduePing.Load(); cancel != nil && !s.hasResponded.Load() {
		(*cancel)()
	}
}

func (p *pingState) finishPing(hasFailed bool) {
	p.cancel()
	backoff := min(max(2*p.backoff, monitorInterval/2), maxPingBackoff)
	if *p = (pingState{}); hasFailed {
		p.backoff, p.nextTime = backoff, time.Now().Add(backoff/2+rand.N(backoff/2))
	}
}

// isSuspected asks the router's failure detector, if it has one.
func (s *Store) isSuspected() bool {
	detector := s.router.detector.Load()
	return detector != nil && detector.IsSuspected(s.ID)
}

// isNewlySuspected is false for a store that has failed. It gets the full time again, so that a slow one can recover.
func (s *Store) isNewlySuspected() bool { return !s.hasFailed.Load() && s.isSuspected() }

// RecheckFailure pings a failed store at once. If it answers, calls are sent to it again.
func (s *Store) RecheckFailure(ctx context.Context) (isAnswered bool) {
	ctx, cancel := context.WithTimeout(ctx, maxSilentIntervalCount*monitorInterval)
	defer cancel()
	if isAnswered = s.callPing(ctx); isAnswered {
		s.recordAnsweredPing()
	}
	return isAnswered
}

func (s *Store) callPing(ctx context.Context) (isAnswered bool) {
	address, hasAddress := s.router.meta.ResolveStore(s.ID)
	if !hasAddress {
		return false
	}
	response, err := protocol.PingStore.ToNode(uint64(s.ID)).Call(ctx, s.router.transport, address, &protocol.PingStoreRequest{})
	return err == nil && !response.IsDiskStalled
}

func (s *Store) recordAnsweredPing() {
	s.hasFailed.Store(false)
	s.relays.Store(nil)
}

func (s *Store) ping(ctx context.Context) {
	defer s.isPinging.Store(false)
	if s.callPing(ctx) {
		s.recordAnsweredPing()
	} else {
		s.hasFailed.Store(true)
		s.scope.Swap(s.router.newCallScope()).cancel()
	}
}
