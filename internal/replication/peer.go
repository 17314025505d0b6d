package replication

import (
	"sync"
	"sync/atomic"
	"time"

	"tessel/internal/protocol"
	"tessel/internal/replication/codec"
	"tessel/internal/transport"
)

const (
	// maxOutboxSize is the size in bytes at which a peer's outbox is sent without waiting for a flush.
	maxOutboxSize = 256 << 10
	// replyPathTicks is how long after its last batch a peer's connection is assumed to work.
	replyPathTicks = 4
)

var compressionBuffers = sync.Pool{New: func() any { return new([]byte) }}

// peer is another node. It is never removed from the table.
type peer struct {
	host   *Host
	nodeID protocol.NodeID
	// regionCount is the number of local replicas that have a member on the node.
	regionCount atomic.Int64
	// learnedAddress and diskSpace come from the node's heartbeats.
	learnedAddress atomic.Pointer[string]
	diskSpace      atomic.Pointer[protocol.DiskSpace]
	liveness       peerLiveness
	barriers       batchRunner[barrierProbe]
	catchUp        [catchUpPriorityCount]catchUpSender
	// probeLatency is the recent duration of a ConfirmTerms call, as a time.Duration. A failed call counts as
	// barrierTimeout there, and not at all in answerLatency.
	probeLatency, answerLatency atomic.Int64
	// isReportRequested is true while a ReportLogPositions call is in flight.
	isReportRequested atomic.Bool
	// isPrefetchRequested is true unless prefetchReports has yet to run, or has failed.
	isPrefetchRequested atomic.Bool
	// hasReportedRegionIDLimit is true once a response has had a region_id_limit.
	hasReportedRegionIDLimit atomic.Bool
	// prefetchedReports is nil until it has succeeded.
	prefetchedReports atomic.Pointer[protocol.LogPositionsResponse]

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
		for priority := range catchUpPriorityCount {
			p.catchUp[priority].peer, p.catchUp[priority].priority = p, priority
		}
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

// MonitorPeer makes the host exchange heartbeats with the node for replyTicks, even if they share no region.
func (h *Host) MonitorPeer(nodeID protocol.NodeID) {
	h.peers.getPeer(nodeID).liveness.reportDeadline.Store(int64(h.getTick() + replyTicks))
}

func (t *peerTable) listPeers() []*peer {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.peers
}

// isLive is true for a nil peer, which stands for the local node.
func (p *peer) isLive() bool { return p == nil || !p.liveness.isSuspected.Load() }

func (h *Host) isAbandoned(nodeID protocol.NodeID) bool {
	return h.config.IsAbandoned != nil && h.config.IsAbandoned(nodeID)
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
	batch := &protocol.RaftBatch{
		FromNodeId: uint64(p.host.config.NodeID), ToNodeId: uint64(p.nodeID), Envelopes: p.outbox, HighestTimestamp: uint64(p.host.GetHighestTimestamp()),
	}
	buffer := compressionBuffers.Get().(*[]byte)
	defer compressionBuffers.Put(buffer)
	if compressed := compressBatch(buffer, p.outbox); compressed != nil {
		batch.Envelopes, batch.IsCompressed = compressed, true
	}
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

// compressBatch returns nil for the rows of a bulk write, whose sender has no time to spare.
func compressBatch(buffer *[]byte, envelopes []byte) []byte {
	const maxSize = 256 << 10
	if len(envelopes) > maxSize {
		return nil
	}
	return codec.Compress(buffer, envelopes)
}
