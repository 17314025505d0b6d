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
	floorTimeout = 2 * time.Second
	// floorRelayDelay is the wait for the oracle after which a peer is asked too.
	floorRelayDelay = 100 * time.Millisecond
	// maxFloorWaitTicks is longer than a change of the meta leader takes.
	maxFloorWaitTicks = 9
	// oracleOutageTicks is the further time in which the peers report an outage of the whole meta group too.
	oracleOutageTicks = 10
)

// floorRequest asks to raise a leader's max_read_ts to an oracle timestamp. Earlier leaders, and the
// regions that this one was split from or merged with, served reads that it does not know of; all their
// timestamps were issued before the request.
type floorRequest struct {
	replica    *Replica
	generation uint64
}

// ensureFloorLocked reports whether maxReadTS is valid. If not, the replica is scheduled when it may be.
func (r *Replica) ensureFloorLocked() bool {
	if !r.reads.isFloorValid && !r.reads.isFloorRequested {
		r.reads.isFloorRequested = true
		r.host.floors.push(floorRequest{r, r.reads.floorGeneration})
	}
	return r.reads.isFloorValid
}

// invalidateFloor is called when the term or the epoch changes.
func (s *readState) invalidateFloor() {
	s.isFloorValid = false
	s.floorGeneration++
}

func (h *Host) isOracleUnreachable(now tick) bool {
	start := tick(h.floorWaitStart.Load())
	return start != 0 && now >= start+maxFloorWaitTicks
}

// ProbeOracle makes the host ask for a timestamp until it has one.
func (h *Host) ProbeOracle() {
	h.floorWaitStart.CompareAndSwap(0, int64(h.getTick()))
	h.floors.nonEmpty.Notify()
}

// tickOracleOutage gives up all leaderships of a node that alone is cut off from the oracle. It could
// neither expire locks nor split regions.
func (h *Host) tickOracleOutage(now tick) {
	h.floors.nonEmpty.Notify() // Only an answer lets the peers choose this node as a successor again.
	if now > oracleOutageTicks && h.isOracleUnreachable(now-oracleOutageTicks) && now%handOverTicks == 0 {
		h.handOverLeaderships(true)
	}
}

// tickFloorLocked hands over the leadership while commits wait for a floor that this node cannot get.
// The node may be the only one that is cut off from the oracle.
func (r *Replica) tickFloorLocked(now tick) {
	if r.host.isOracleUnreachable(now) && r.reads.isFloorRequested && len(r.proposals.queued) > 0 && r.timers.transferee == nil {
		if successor := r.chooseSuccessorLocked(); successor != nil && !successor.peer.liveness.isOracleUnreachable.Load() {
			r.transferLeaderLocked(successor)
		}
	}
}

// fetchFloor returns a timestamp that was issued after the call began, or 0. If the oracle is late, a peer
// asks it too, so that commits need not wait until this node has found another path or a successor.
func (h *Host) fetchFloor() protocol.Timestamp {
	floors := make(chan protocol.Timestamp, 2)
	h.floorWaitStart.CompareAndSwap(0, int64(h.getTick()))
	ctx, cancel := context.WithTimeout(h.ctx, floorTimeout)
	h.startTask(func() {
		defer cancel()
		if floor, err := h.config.GetTimestamp(ctx); err == nil {
			h.floorWaitStart.Store(0)
			floors <- floor
		} else {
			floors <- 0
		}
	})
	h.startTask(func() {
		if timeutil.Sleep(ctx, floorRelayDelay) {
			if floor := h.fetchFloorFromPeer(ctx); floor != 0 {
				floors <- floor
			}
		}
	})
	select {
	case floor := <-floors:
		return floor
	case <-h.ctx.Done():
		return 0
	}
}

// fetchFloorFromPeer asks a random peer, and returns 0 after a failure.
func (h *Host) fetchFloorFromPeer(ctx context.Context) protocol.Timestamp {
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

// runFloorRefresher serves all waiting replicas with one oracle timestamp.
func (h *Host) runFloorRefresher() {
	output := dispatcher{host: h}
	for h.floors.nonEmpty.Wait(h.ctx) {
		requests := h.floors.takeAll()
		if len(requests) == 0 && h.floorWaitStart.Load() == 0 {
			continue
		}
		floor := h.fetchFloor()
		for _, request := range requests {
			r := request.replica
			r.mutex.Lock()
			r.reads.isFloorRequested = false
			if floor != 0 && request.generation == r.reads.floorGeneration {
				r.reads.maxReadTS, r.reads.isFloorValid = max(r.reads.maxReadTS, floor), true
			}
			r.mutex.Unlock()
			// After an error, the replica's next tick repeats the request.
			if floor != 0 {
				output.schedule(r)
			}
		}
		output.flush()
	}
}
