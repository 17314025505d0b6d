package replication

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"tessel/internal/protocol"
	"tessel/internal/transport"
)

const (
	// maxOutboxSize is the size in bytes at which a peer's outbox is sent without waiting for a flush.
	maxOutboxSize = 256 << 10
	// replyPathTicks is how long after its last batch a peer's connection is assumed to work.
	replyPathTicks = 4
)

// peer is another node. It is never removed from the table.
type peer struct {
	host   *Host
	nodeID protocol.NodeID
	// regionCount is the number of local replicas that have a member on the node.
	regionCount atomic.Int64
	// learnedAddress comes from the node's heartbeats.
	learnedAddress atomic.Pointer[string]
	liveness       liveness
	barriers       batchRunner[barrierProbe]
	// probeLatency is the recent duration of a ConfirmTerms call, as a time.Duration.
	probeLatency atomic.Int64
	// isReportRequested is true while a ReportLogPositions call is in flight.
	isReportRequested atomic.Bool

	// outboxMutex also keeps batches in order.
	outboxMutex sync.Mutex
	outbox      []byte
	flushTime   time.Time
	// replyPath is the connection that the node has dialed, if it has the lower ID. Batches take it
	// until replyDeadline.
	replyPath     *transport.ReplyPath
	replyDeadline tick
}

type peerTable struct {
	host   *Host
	mutex  sync.RWMutex
	byNode map[protocol.NodeID]*peer
	// peers is append-only.
	peers []*peer
}

func (t *peerTable) initialize(host *Host) { t.host, t.byNode = host, make(map[protocol.NodeID]*peer) }

func (t *peerTable) getPeer(nodeID protocol.NodeID) *peer {
	t.mutex.RLock()
	p := t.byNode[nodeID]
	t.mutex.RUnlock()
	if p != nil {
		return p
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if p = t.byNode[nodeID]; p == nil {
		p = &peer{host: t.host, nodeID: nodeID}
		p.barriers.host, p.barriers.runBatch = t.host, p.confirmTerms
		p.barriers.maxRunning, p.barriers.maxBatchSize = maxBarrierCalls, maxBarrierBatchSize
		p.renewCallScope()
		t.byNode[nodeID] = p
		t.peers = append(t.peers, p)
	}
	return p
}

// IsSuspected reports whether the node is a Raft peer that has stopped sending heartbeats.
func (h *Host) IsSuspected(nodeID protocol.NodeID) bool {
	h.peers.mutex.RLock()
	defer h.peers.mutex.RUnlock()
	return !h.peers.byNode[nodeID].isLive()
}

func (t *peerTable) listPeers() []*peer {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.peers
}

// isLive is true for a nil peer, which stands for the local node.
func (p *peer) isLive() bool { return p == nil || !p.liveness.isSuspected.Load() }

// isReplaced reports whether the node is gone for good, with its disk.
func (p *peer) isReplaced() bool {
	isReplaced := p.host.config.IsReplaced
	return isReplaced != nil && isReplaced(p.nodeID)
}

// getAddress prefers the address from heartbeats while they arrive. It returns "" if none is known.
func (p *peer) getAddress() string {
	learned := p.learnedAddress.Load()
	if learned == nil || !p.isLive() {
		if address, isKnown := p.host.config.ResolveAddress(p.nodeID); isKnown || learned == nil {
			return address
		}
	}
	return *learned
}

func (p *peer) flushLocked() {
	batch := &protocol.RaftBatch{FromNodeId: uint64(p.host.config.NodeID), ToNodeId: uint64(p.nodeID), Envelopes: p.outbox}
	isReplied := p.host.getTick() < p.replyDeadline && protocol.RaftBatches.Reply(p.replyPath, batch)
	if !isReplied {
		if address := p.getAddress(); address != "" {
			protocol.RaftBatches.Send(p.host.config.Client, address, batch)
		}
	}
	p.flushTime = time.Now()
	if p.outbox = p.outbox[:0]; cap(p.outbox) > 2*maxOutboxSize {
		p.outbox = nil
	}
}

// dispatcher lets one goroutine send messages and schedule replicas in batches. Nothing is certain
// to happen before flush.
type dispatcher struct {
	host         *Host
	peers        []*peer
	replicas     []*Replica
	messageCount int
}

func (d *dispatcher) send(e *envelope) {
	p := e.peer
	p.outboxMutex.Lock()
	if p.outbox = e.appendTo(p.outbox); len(p.outbox) >= maxOutboxSize {
		p.flushLocked()
	}
	p.outboxMutex.Unlock()
	if d.messageCount++; !e.isBackground {
		d.addPeer(p)
	}
}

// addPeer makes flush send the outbox of p.
func (d *dispatcher) addPeer(p *peer) {
	if !slices.Contains(d.peers, p) {
		d.peers = append(d.peers, p)
	}
}

func (d *dispatcher) schedule(replica *Replica) {
	if replica.markScheduled() {
		d.replicas = append(d.replicas, replica)
	}
}

func (d *dispatcher) flush() {
	for _, p := range d.peers {
		p.outboxMutex.Lock()
		if len(p.outbox) > 0 {
			p.flushLocked()
		}
		p.outboxMutex.Unlock()
	}
	if len(d.replicas) > 0 {
		d.host.scheduler.push(d.replicas...)
		clear(d.replicas)
	}
	if d.messageCount > 0 {
		d.host.metrics.messages.Add(float64(d.messageCount))
	}
	d.peers, d.replicas, d.messageCount = d.peers[:0], d.replicas[:0], 0
}

func (h *Host) handleRaftBatch(batch *protocol.RaftBatch, path *transport.ReplyPath) {
	if protocol.NodeID(batch.ToNodeId) != h.config.NodeID || h.ctx.Err() != nil {
		return
	}
	source := h.peers.getPeer(protocol.NodeID(batch.FromNodeId))
	if path != nil && source.nodeID < h.config.NodeID {
		source.outboxMutex.Lock()
		source.replyPath, source.replyDeadline = path, h.getTick()+replyPathTicks
		source.outboxMutex.Unlock()
	}
	h.receiveEnvelopes(source, batch.Envelopes)
}

func (h *Host) receiveEnvelopes(source *peer, envelopes []byte) {
	output := dispatcher{host: h}
	defer output.flush()
	for input := (decoder{input: envelopes}); len(input.input) > 0; {
		e := input.readEnvelope()
		if input.err != nil {
			h.config.Logger.Error("dropped a malformed Raft batch", "from_node_id", source.nodeID, "error", input.err)
			return
		}
		e.peer = source
		replica := h.GetReplica(e.regionID)
		if replica != nil && uint64(replica.replicaID) == e.message.GetTo() && replica.inbox.pushEnvelope(e) {
			output.schedule(replica)
		} else {
			h.answerForMissingReplica(&e, &output)
		}
	}
}

// answerForMissingReplica handles a message for a replica that the node does not have. A message never
// creates a replica, so no replica votes before it holds the region's data.
func (h *Host) answerForMissingReplica(request *envelope, output *dispatcher) {
	switch request.message.GetType() {
	case raftpb.MsgApp, raftpb.MsgHeartbeat, raftpb.MsgPreVote:
	default:
		return
	}
	kind := replicaMissing
	if minReplicaID := h.index.getMinReplicaID(request.regionID); minReplicaID == mergedTombstone {
		kind = regionMerged
	} else if request.message.GetTo() < uint64(minReplicaID) {
		return
	}
	notice := newNotice(kind, request)
	output.send(&notice)
}
