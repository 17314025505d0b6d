package routing

import (
	"context"
	"sync/atomic"
	"time"

	"tessel/internal/protocol"
	"tessel/internal/timeouts"
	"tessel/internal/timeutil"
)

// A machine may stand still for far less time than the monitor needs to declare it failed. The duration of a read cannot
// tell such a stall from a large share of the work, or from a wait for a third node. A ping along the same path can.

const (
	// stallProbeDelay is how long a read waits before its node is pinged.
	stallProbeDelay = 8 * time.Millisecond
	// A pause follows each answered ping, however many reads wait for a node that is merely busy. It is pingPauseFactor times
	// the latency of that ping, within these bounds, so a saturated node gets fewer.
	pingPauseFactor            = 4
	minPingPause, maxPingPause = 20 * time.Millisecond, 200 * time.Millisecond
	// A node is stalled while its ping has taken longer than stallMargin plus stallLatencyFactor times the router's usual ping.
	stallMargin        = 6 * time.Millisecond
	stallLatencyFactor = 3
	// maxRecoveryTime bounds the time after a stall in which a node is assumed to work off its backlog.
	maxRecoveryTime = 100 * time.Millisecond
	// pingSampleCount is the number of pings over which that latency is smoothed.
	pingSampleCount = 32
)

// stallProbe is one ping, which all reads of a node share.
type stallProbe struct {
	// The node is stalled from deadline until the ping ends.
	startTime, deadline time.Time
	// done is closed when the ping has ended, after isAnswered is set.
	done       chan struct{}
	isAnswered bool
}

// stallDetector is a router's measure of its pings.
type stallDetector struct {
	// pingLatency is a time.Duration. Of two concurrent updates, one may be lost.
	pingLatency atomic.Int64
}

func (d *stallDetector) getTimeout() time.Duration {
	return stallMargin + stallLatencyFactor*time.Duration(d.pingLatency.Load())
}

// recordPing limits the sample, so that a stall of one node barely counts, while an overload of all soon raises the timeout.
func (d *stallDetector) recordPing(latency time.Duration) {
	previous := d.pingLatency.Load()
	d.pingLatency.Store(previous + (int64(min(latency, d.getTimeout()))-previous)/pingSampleCount)
}

// IsStalled reports whether the node, or the gateway that forwards its calls, is late with the answer to a ping.
// Only a Race sends those.
func (s *Store) IsStalled() bool {
	probe := s.stallProbe.Load()
	return probe != nil && !time.Now().Before(probe.deadline)
}

// isRecovering is true for half the duration of a stall after its end. The node then answers pings, but reads wait behind its queued writes.
func (s *Store) isRecovering() bool {
	endTime := s.recoveryEndTime.Load()
	return endTime != nil && time.Now().Before(*endTime)
}

// waitUntilStalled pings the node for a request that began at startTime through forwarder, which may be nil. It returns once one
// of the two is stalled, or ctx ends. A request that has run for long needs a longer stall, because its repetition would take long too.
func (s *Store) waitUntilStalled(ctx context.Context, forwarder *Store, startTime time.Time) {
	for {
		if !s.IsStalled() && !timeutil.Sleep(ctx, s.getPingPause()) {
			return
		}
		if forwarder != nil {
			// If it is the cause, a hedge takes another.
			if forwarder.startStallProbe(nil); forwarder.IsStalled() {
				return
			}
		}
		probe := s.startStallProbe(forwarder)
		timer := time.NewTimer(max(time.Until(probe.deadline), probe.startTime.Sub(startTime)/2-time.Since(probe.startTime)))
		select {
		case <-timer.C:
			return
		case <-ctx.Done():
		case <-probe.done:
			if !probe.isAnswered {
				return
			}
		}
		if timer.Stop(); !timeutil.Sleep(ctx, time.Since(startTime)/2) {
			return
		}
	}
}

// getPingPause returns the rest of the pause after the last answered ping, which is not positive if that has ended.
func (s *Store) getPingPause() time.Duration {
	if nextTime := s.nextPingTime.Load(); nextTime != nil {
		return time.Until(*nextTime)
	}
	return 0
}

// forwardPing is CallDirectly for the ping of another router. It shares the owner's own pings, so that those
// of a store do not grow with the number of gateways.
func forwardPing(ctx context.Context, store *Store, request *protocol.PingStoreRequest) (*protocol.PingStoreResponse, error) {
	if store.hasFailed.Load() || store.IsGateway() {
		return CallDirectly(ctx, store, protocol.PingStore, request)
	} else if store.getPingPause() > 0 && store.stallProbe.Load() == nil {
		return &protocol.PingStoreResponse{}, nil
	}
	probe := store.startStallProbe(nil)
	select {
	case <-probe.done:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if !probe.isAnswered {
		return CallDirectly(ctx, store, protocol.PingStore, request) // It tells a failure from a stalled disk.
	}
	return &protocol.PingStoreResponse{}, nil
}

// startStallProbe returns the ping in flight, or starts one.
func (s *Store) startStallProbe(forwarder *Store) *stallProbe {
	now := time.Now()
	probe := &stallProbe{startTime: now, deadline: now.Add(s.router.stalls.getTimeout()), done: make(chan struct{})}
	for !s.stallProbe.CompareAndSwap(nil, probe) {
		if running := s.stallProbe.Load(); running != nil {
			return running
		}
	}
	go func() {
		ctx, cancel := context.WithTimeout(s.router.ctx, timeouts.StoreFailureDetectionTime)
		defer cancel()
		if probe.isAnswered = s.callPing(ctx, forwarder); probe.isAnswered {
			latency := time.Since(probe.startTime)
			s.nextPingTime.Store(new(time.Now().Add(min(max(pingPauseFactor*latency, minPingPause), maxPingPause))))
			if s.router.stalls.recordPing(latency); time.Now().After(probe.deadline) {
				s.recoveryEndTime.Store(new(time.Now().Add(min(latency/2, maxRecoveryTime))))
			}
		}
		s.stallProbe.Store(nil)
		close(probe.done)
	}()
	return probe
}

// callPing pings the node through forwarder, or directly if that is nil.
func (s *Store) callPing(ctx context.Context, forwarder *Store) (isAnswered bool) {
	if forwarder != nil {
		response, err := forwardCall(ctx, s, forwarder, protocol.PingStore, &protocol.PingStoreRequest{})
		return err == nil && !response.IsDiskStalled
	}
	address, hasAddress := s.resolveAddress()
	if !hasAddress {
		return false
	}
	response, err := protocol.PingStore.ToNode(uint64(s.ID)).Call(ctx, s.router.transport, address, &protocol.PingStoreRequest{})
	return err == nil && !response.IsDiskStalled
}
