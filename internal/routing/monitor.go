package routing

import (
	"context"
	"time"

	"tessel/internal/liveness"
	"tessel/internal/timeouts"
	"tessel/internal/timeutil"
)

// maxMonitoredStoreCount is the size of the largest cluster in which all pairs of stores exchange heartbeats.
const maxMonitoredStoreCount = 16

// pingState belongs to the monitor.
type pingState struct {
	liveness.Pings
	// cancel ends the last ping.
	cancel context.CancelFunc
}

// monitorStores pings the stores that have failed, and those whose calls have had no response for
// a whole interval.
func (r *Router) monitorStores() {
	for timeutil.SleepUntilTick(r.ctx, timeouts.StoreMonitorInterval) {
		r.renewMonitoredStores()
		now := time.Now()
		for id, value := range r.stores.Range {
			store := value.(*Store)
			// A gateway that restarts has a new ID.
			if store.checkResponses(now); store.IsGateway() && store.hasFailed.Load() && !store.isPinging.Load() && r.findGatewayNode(store.ID) == nil {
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

func (s *Store) checkResponses(now time.Time) {
	state, hasResponded := &s.pingState, s.hasResponded.Swap(false)
	if state.IsPinging() && !s.isPinging.Load() {
		state.cancel()
		state.FinishPing(now, s.hasFailed.Load())
	}
	switch state.Tick(now, liveness.Interval{HasResponded: hasResponded, HasCalls: s.callCount.Load() > 0, HasFailed: s.hasFailed.Load()}, (*monitoredStore)(s)) {
	case liveness.GiveUp:
		state.cancel()
	case liveness.SendPing:
		var ctx context.Context
		ctx, state.cancel = context.WithCancel(s.router.ctx)
		s.isPinging.Store(true)
		s.router.goroutines.Go(func() { s.ping(ctx) })
	}
	if s.overduePing.Store(nil); state.IsOverdue() && !s.hasFailed.Load() {
		s.overduePing.Store(new(state.cancel))
	}
}

// monitoredStore implements liveness.Peer.
type monitoredStore Store

func (s *monitoredStore) IsSuspected() bool { return (*Store)(s).isSuspected() }

func (s *monitoredStore) TakeDemand() bool { return s.isAwaited.Swap(false) }

// handleDeposition ends the calls to a silent store when one of its regions has elected another leader. They would otherwise
// reach that leader only after the timeout of a ping, which must exceed the time of an election, or after that of a relay.
func (s *Store) handleDeposition() {
	if s.hasFailed.Load() {
		s.relayScope.Swap(s.router.newCallScope()).cancel()
	} else if cancel := s.overduePing.Swap(nil); cancel != nil && !s.hasResponded.Load() {
		(*cancel)()
	}
}

// isSuspected asks the router's failure detector, if it has one.
func (s *Store) isSuspected() bool {
	detector := s.router.detector.Load()
	return detector != nil && detector.IsSuspected(s.ID)
}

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
