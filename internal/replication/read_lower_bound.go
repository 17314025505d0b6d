package replication

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"tessel/internal/protocol"
	"tessel/internal/timeutil"
)

const (
	lowerBoundTimeout = 2 * time.Second
	// lowerBoundRelayDelay is the wait for the oracle after which a peer is asked too.
	lowerBoundRelayDelay = 100 * time.Millisecond
	// maxLowerBoundWaitTicks is longer than a change of the meta leader takes.
	maxLowerBoundWaitTicks = 9
	// oracleOutageTicks is the further time in which the peers report an outage of the whole meta group too.
	oracleOutageTicks = 10
)

// lowerBoundRequest asks for the oracle timestamp that readindex.State.RequestLowerBound needs.
type lowerBoundRequest struct {
	replica    *Replica
	generation uint64
}

// ensureLowerBoundLocked reports whether max_read_ts is valid. If not, the replica is scheduled when it may be.
func (r *Replica) ensureLowerBoundLocked() bool {
	if generation, isNeeded := r.reads.RequestLowerBound(); isNeeded {
		r.host.lowerBounds.push(lowerBoundRequest{r, generation})
	}
	return r.reads.HasLowerBound()
}

func (h *Host) isOracleUnreachable(now tick) bool {
	start := tick(h.lowerBoundWaitStart.Load())
	return start != 0 && now >= start+maxLowerBoundWaitTicks
}

// ProbeOracle makes the host ask for a timestamp until it has one.
func (h *Host) ProbeOracle() {
	h.lowerBoundWaitStart.CompareAndSwap(0, int64(h.getTick()))
	h.lowerBounds.nonEmpty.Notify()
}

// tickOracleOutage gives up all leaderships of a node that alone is cut off from the oracle. It could
// neither expire locks nor split regions.
func (h *Host) tickOracleOutage(now tick) {
	h.lowerBounds.nonEmpty.Notify() // Only an answer lets the peers choose this node as a successor again.
	if now > oracleOutageTicks && h.isOracleUnreachable(now-oracleOutageTicks) && now%handOverTicks == 0 {
		h.handOverLeaderships(true)
	}
}

// tickLowerBoundLocked hands over the leadership while commits wait for a lower bound that this node cannot get.
// The node may be the only one that is cut off from the oracle.
func (r *Replica) tickLowerBoundLocked(now tick) {
	if r.host.isOracleUnreachable(now) && r.reads.IsLowerBoundRequested() && len(r.proposals.queued) > 0 && r.timers.transferee == nil {
		if successor := r.chooseSuccessorLocked(); successor != nil && !successor.peer.liveness.isOracleUnreachable.Load() {
			r.transferLeaderLocked(successor)
		}
	}
}

// fetchLowerBound returns a timestamp that was issued after the call began, or 0. If the oracle is late, a peer
// asks it too, so that commits need not wait until this node has found another path or a successor.
func (h *Host) fetchLowerBound() protocol.Timestamp {
	lowerBounds := make(chan protocol.Timestamp, 2)
	h.lowerBoundWaitStart.CompareAndSwap(0, int64(h.getTick()))
	ctx, cancel := context.WithTimeout(h.ctx, lowerBoundTimeout)
	h.startTask(func() {
		defer cancel()
		if lowerBound, err := h.config.GetTimestamp(ctx); err == nil {
			h.lowerBoundWaitStart.Store(0)
			lowerBounds <- lowerBound
		} else {
			lowerBounds <- 0
		}
	})
	h.startTask(func() {
		if timeutil.Sleep(ctx, lowerBoundRelayDelay) {
			if lowerBound := h.fetchLowerBoundFromPeer(ctx); lowerBound != 0 {
				lowerBounds <- lowerBound
			}
		}
	})
	select {
	case lowerBound := <-lowerBounds:
		return lowerBound
	case <-h.ctx.Done():
		return 0
	}
}

// fetchLowerBoundFromPeer asks a random peer, and returns 0 after a failure.
func (h *Host) fetchLowerBoundFromPeer(ctx context.Context) protocol.Timestamp {
	peers := slices.DeleteFunc(slices.Clone(h.peers.listPeers()), func(p *peer) bool {
		return p.regionCount.Load() == 0 || !p.isLive() || p.liveness.isOracleUnreachable.Load()
	})
	if len(peers) == 0 {
		return 0
	}
	p := peers[rand.N(len(peers))]
	response, _ := protocol.RelayTimestamp.ToNode(uint64(p.nodeID)).Call(ctx, h.config.Client, p.getAddress(), &protocol.GetTimestampsRequest{})
	return protocol.Timestamp(response.GetFirstTimestamp())
}

func (h *Host) handleRelayTimestamp(ctx context.Context, _ *protocol.GetTimestampsRequest) (*protocol.GetTimestampsResponse, error) {
	timestamp, err := h.config.GetTimestamp(ctx)
	return &protocol.GetTimestampsResponse{FirstTimestamp: uint64(timestamp)}, err
}

// runLowerBoundRefresher serves all waiting replicas with one oracle timestamp.
func (h *Host) runLowerBoundRefresher() {
	output := dispatcher{host: h}
	for h.lowerBounds.nonEmpty.Wait(h.ctx) {
		requests := h.lowerBounds.takeAll()
		if len(requests) == 0 && h.lowerBoundWaitStart.Load() == 0 {
			continue
		}
		lowerBound := h.fetchLowerBound()
		for _, request := range requests {
			r := request.replica
			r.mutex.Lock()
			r.reads.AcceptLowerBound(request.generation, lowerBound)
			r.mutex.Unlock()
			// After an error, the replica's next tick repeats the request.
			if lowerBound != 0 {
				output.schedule(r)
			}
		}
		output.flush()
	}
}
