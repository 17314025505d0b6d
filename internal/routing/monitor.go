package routing

import (
	"context"
	"time"

	"tessel/internal/timeouts"
	"tessel/internal/timeutil"
)

// pingBackoff is the pause between the pings of a failed store that no call waits for. It doubles, so
// that many routers cannot keep an overloaded store down.
var pingBackoff = timeutil.Backoff{Min: timeouts.StoreMonitorInterval / 2, Max: 2 * time.Second}

// maxMonitoredStoreCount is the size of the largest cluster in which all pairs of stores exchange heartbeats.
const maxMonitoredStoreCount = 16

// pingState belongs to the monitor.
type pingState struct {
	// cancel is nil unless a ping is in flight.
	cancel              context.CancelFunc
	silentIntervalCount int
	// hadCalls is set if calls were in flight at the previous check.
	hadCalls bool
	// backoff is 0 unless the last ping has failed. nextTime is then the earliest time of the next.
	backoff  time.Duration
	nextTime time.Time
}

// monitorStores pings the stores that have failed, and those whose calls have had no response for
// a whole interval.
//
// The monitor counts its own intervals instead of reading the clock. A process that is paused or starved
// of CPU runs fewer of them, and so does not mistake its own delay for the silence of every store.
func (r *Router) monitorStores() {
	for timeutil.SleepUntilTick(r.ctx, timeouts.StoreMonitorInterval) {
		r.renewMonitoredStores()
		for id, value := range r.stores.Range {
			store := value.(*Store)
			// A gateway that restarts has a new ID.
			if store.checkResponses(); store.IsGateway() && store.hasFailed.Load() && !store.isPinging.Load() && r.findGatewayNode(store.ID) == nil {
				r.stores.Delete(id)
			}
		}
	}
}

// renewMonitoredStores makes the failure detector cover all live stores of a small cluster. A router notices a broken
// link only when it uses it, so one query could otherwise wait for several timeouts in a row.
func (r *Router) renewMonitoredStores() {
	detector, directory := r.detector.Load(), *r.meta.GetDirectory()
	if detector == nil || r.meta.GetStoreCount() > maxMonitoredStoreCount {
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
		if state.silentIntervalCount++; state.silentIntervalCount >= timeouts.StoreSilenceIntervalCount || s.isNewlySuspected() {
			state.cancel()
		}
	case isSilent || s.hasFailed.Load() && (s.isAwaited.Swap(false) || !time.Now().Before(state.nextTime)):
		var ctx context.Context
		ctx, state.cancel = context.WithCancel(s.router.ctx)
		if isSilent && state.hadCalls && !s.hasFailed.Load() {
			state.silentIntervalCount = 1 // The store has had a whole interval to answer a call.
		}
		s.isPinging.Store(true)
		s.router.goroutines.Go(func() { s.ping(ctx) })
	}
	state.hadCalls = s.callCount.Load() > 0
	if s.overduePing.Store(nil); state.silentIntervalCount >= timeouts.DeposedStoreSilenceIntervalCount && !s.hasFailed.Load() {
		s.overduePing.Store(new(state.cancel))
	}
}

// handleDeposition ends the calls to a silent store when one of its regions has elected another leader. They would otherwise
// reach that leader only after the timeout of a ping, which must exceed the time of an election, or after that of a relay.
func (s *Store) handleDeposition() {
	if s.hasFailed.Load() {
		s.relayScope.Swap(s.router.newCallScope()).cancel()
	} else if cancel := s.overduePing.Swap(nil); cancel != nil && !s.hasResponded.Load() {
		(*cancel)()
	}
}

func (p *pingState) finishPing(hasFailed bool) {
	p.cancel()
	backoff := pingBackoff.GetNextDelay(p.backoff)
	if *p = (pingState{}); hasFailed {
		p.backoff, p.nextTime = backoff, time.Now().Add(timeutil.ApplyJitter(backoff))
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
	ctx, cancel := context.WithTimeout(ctx, timeouts.StoreSilenceIntervalCount*timeouts.StoreMonitorInterval)
	defer cancel()
	if isAnswered = s.callPing(ctx, s.findPingForwarder()); isAnswered {
		s.recordAnsweredPing()
	}
	return isAnswered
}

func (s *Store) recordAnsweredPing() {
	s.hasFailed.Store(false)
	s.relays.Store(nil)
}

// findPingForwarder is nil for a ping that no failure has caused. That watches the direct calls, which a gateway also makes for other gateways.
func (s *Store) findPingForwarder() *Store {
	if !s.hasFailed.Load() {
		return nil
	}
	return s.FindForwarder()
}

func (s *Store) ping(ctx context.Context) {
	defer s.isPinging.Store(false)
	if s.callPing(ctx, s.findPingForwarder()) {
		s.recordAnsweredPing()
	} else {
		s.hasFailed.Store(true)
		s.scope.Swap(s.router.newCallScope()).cancel()
	}
}
