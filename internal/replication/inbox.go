package replication

import (
	"slices"
	"sync"
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"

	"tessel/internal/protocol"
	"tessel/internal/replication/codec"
	"tessel/internal/replication/raftlog"
	"tessel/internal/transport"
)

// maxInboxLength bounds the messages that wait for one replica. Raft repeats those that are dropped.
const maxInboxLength = 4096

// inbox holds a replica's input. Its mutex is held only briefly, so network readers do not wait for Raft.
type inbox struct {
	mutex     sync.Mutex
	envelopes []envelope
	// held has the envelopes from peers, from the first whose files are not written yet.
	held []envelope
	// completionCount is the number of log writes that have completed.
	completionCount int
	// areCompletionsDeferred is set while a completion is no reason to schedule the replica.
	areCompletionsDeferred bool
	isClosed               bool
	// backlogSize is Host.appendBacklogSize, which includes the entries of envelopes and held.
	backlogSize *atomic.Int64
}

// pushEnvelope returns false if the replica is stopped.
func (b *inbox) pushEnvelope(e envelope) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if !b.isClosed && len(b.envelopes) < maxInboxLength {
		b.envelopes = append(b.envelopes, e)
	}
	return !b.isClosed
}

// pushOrHoldEnvelope is pushEnvelope, but holds e if it has files or if others are held. The caller that holds the first must release them all.
func (b *inbox) pushOrHoldEnvelope(e envelope, hasFiles bool) (isOpen, isFirstHeld bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	switch {
	case b.isClosed || len(b.envelopes)+len(b.held) >= maxInboxLength:
		return !b.isClosed, false
	case hasFiles || len(b.held) > 0:
		b.held = append(b.held, e)
		isFirstHeld = len(b.held) == 1
	default:
		b.envelopes = append(b.envelopes, e)
	}
	if e.entrySize > 0 {
		b.backlogSize.Add(int64(e.entrySize))
	}
	return true, isFirstHeld
}

// releaseEntries removes envelopes that have left the inbox from the node's backlog.
func (b *inbox) releaseEntries(envelopes []envelope) {
	for i := range envelopes {
		if size := envelopes[i].entrySize; size > 0 {
			b.backlogSize.Add(-int64(size))
		}
	}
}

// releaseFirstHeld pushes the first held envelope, and returns the next.
func (b *inbox) releaseFirstHeld() (next envelope, hasNext bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.isClosed {
		b.releaseEntries(b.held[:1])
	} else {
		b.envelopes = append(b.envelopes, b.held[0])
	}
	if b.held = slices.Delete(b.held, 0, 1); len(b.held) == 0 {
		b.held = nil
		return envelope{}, false
	}
	return b.held[0], true
}

func (b *inbox) pushLogCompletion(responses []*raftpb.Message) (needsWorker bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.completionCount++
	for _, response := range responses {
		b.envelopes = append(b.envelopes, envelope{message: response})
	}
	return !b.areCompletionsDeferred
}

// deferCompletions sets areCompletionsDeferred, and reports whether a completion that has arrived needs a worker.
func (b *inbox) deferCompletions(isDeferred bool) (needsWorker bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.areCompletionsDeferred = isDeferred
	return !isDeferred && b.completionCount > 0
}

// countCompletions returns the number of completed log writes that take has not returned.
func (b *inbox) countCompletions() int {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.completionCount
}

// take appends the envelopes to buffer.
func (b *inbox) take(buffer []envelope) (envelopes []envelope, completionCount int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	envelopes, completionCount = append(buffer, b.envelopes...), b.completionCount
	clear(b.envelopes)
	if b.envelopes, b.completionCount = b.envelopes[:0], 0; cap(b.envelopes) > 16 {
		b.envelopes = nil
	}
	return envelopes, completionCount
}

func (b *inbox) close() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.releaseEntries(b.envelopes)
	b.envelopes, b.isClosed = nil, true
}

func (h *Host) handleRaftBatch(batch *protocol.RaftBatch, path *transport.ReplyPath) {
	if protocol.NodeID(batch.ToNodeId) != h.config.NodeID || h.ctx.Err() != nil || h.isAbandoned(protocol.NodeID(batch.FromNodeId)) {
		return
	}
	h.disk.RaiseHighestTimestamp(protocol.Timestamp(batch.HighestTimestamp))
	source := h.peers.getPeer(protocol.NodeID(batch.FromNodeId))
	if !source.liveness.hasTraffic.Load() {
		source.liveness.hasTraffic.Store(true)
	}
	if path != nil && source.nodeID < h.config.NodeID {
		source.outboxMutex.Lock()
		source.replyPath, source.replyDeadline = path, h.getTick()+replyPathTicks
		source.outboxMutex.Unlock()
	}
	envelopes := batch.Envelopes
	if batch.IsCompressed {
		buffer := compressionBuffers.Get().(*[]byte)
		defer compressionBuffers.Put(buffer)
		var err error
		if envelopes, err = codec.Decompress(buffer, envelopes); err != nil {
			h.config.Logger.Error("dropped a malformed Raft batch", "from_node_id", source.nodeID, "error", err)
			return
		}
	}
	output := dispatcher{host: h}
	h.receiveEnvelopes(source, envelopes, &output)
	output.flushInline()
}

func (h *Host) receiveEnvelopes(source *peer, envelopes []byte, output *dispatcher) {
	for input := (codec.Decoder{Input: envelopes}); len(input.Input) > 0; {
		e := readEnvelope(&input)
		if input.Err != nil {
			h.config.Logger.Error("dropped a malformed Raft batch", "from_node_id", source.nodeID, "error", input.Err)
			return
		}
		e.peer = source
		replica := h.GetReplica(e.regionID)
		if replica != nil && uint64(replica.replicaID) == e.message.GetTo() && replica.deliverEnvelope(e) {
			output.schedule(replica)
		} else if replica == nil || uint64(replica.replicaID) != e.message.GetTo() || !replica.IsQuarantined() {
			h.answerForMissingReplica(&e, output)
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
	if minReplicaID := h.index.getTombstone(request.regionID).getMinReplicaID(uint64(request.epoch)); minReplicaID == mergedTombstone {
		kind = regionMerged
	} else if request.message.GetTo() < uint64(minReplicaID) {
		return
	}
	notice := newNotice(kind, request)
	output.send(&notice)
}

// stepLocalLocked passes a message to Raft. Raft's errors concern messages from unknown or removed
// replicas, which are dropped.
func (r *Replica) stepLocalLocked(message *raftpb.Message) { _ = r.raft.Step(message) }

// stepLocked handles one envelope of the inbox.
func (r *Replica) stepLocked(e *envelope, output *dispatcher) {
	if e.peer == nil {
		r.stepLocalLocked(e.message)
		return
	}
	if e.peer.liveness.isFenced.Load() {
		return
	} else if e.kind == replicaRemoved || e.kind == regionMerged {
		if e.kind == regionMerged || e.epoch > r.epoch {
			r.startRemovalLocked(e.kind == regionMerged)
		}
		return
	} else if e.kind == forwardedAppend {
		if r.findSender(e.message.GetFrom()) == nil {
			return // Only a message of the leader itself tells on which node it is, and whether that is fenced.
		}
		e.kind = raftMessage
	}
	sender := r.identifySenderLocked(e, output)
	if sender == nil || sender.peer != e.peer && sender.peer != nil && !sender.peer.mayAcknowledge() {
		return // A follower may forward an append of a leader that this node has fenced.
	} else if r.recovery.IsWaiting() {
		if r.recovery.NoteEpoch(uint64(e.epoch)); e.kind == raftMessage && len(r.recovery.ListAwaited()) > 0 {
			r.sendNoticeLocked(replicaWaiting, sender, output)
		}
		return
	}
	sender.isWaiting = e.kind == replicaWaiting
	switch e.kind {
	case replicaMissing:
		r.handleMissingReplicaLocked(sender)
	case slowLeader:
		r.handleSlowLeaderLocked(e.message, sender, output)
	case leaderInquiry:
		r.handleInquiryLocked(e.message, sender)
	case raftMessage:
		sender.missingSince = 0
		if r.acceptMessageLocked(e, sender, output) {
			r.stepLocalLocked(e.message)
		}
	}
}

// identifySenderLocked returns nil if the sender is not a member and this replica's descriptor is not the older one.
func (r *Replica) identifySenderLocked(e *envelope, output *dispatcher) *member {
	from := e.message.GetFrom()
	if sender := r.findMember(from); sender != nil {
		return sender
	} else if e.kind == replicaMissing {
		return nil
	} else if e.epoch < r.epoch {
		// The sender is in its own, older descriptor, and replica IDs are never reused.
		notice := newNotice(replicaRemoved, e)
		notice.epoch = r.epoch
		output.send(&notice)
		return nil
	}
	if r.outsider = r.findSender(from); r.outsider == nil {
		r.outsider = &member{replicaID: from, nodeID: e.peer.nodeID, peer: e.peer}
	}
	return r.outsider
}

// acceptMessageLocked updates the timers for a Raft message, and reports whether Raft should get it.
func (r *Replica) acceptMessageLocked(e *envelope, sender *member, output *dispatcher) bool {
	message := e.message
	switch message.GetType() {
	case raftpb.MsgApp, raftpb.MsgHeartbeat:
		if message.GetTerm() < r.term {
			return true
		}
		r.wakeLocked()
		r.timers.lastContact = r.host.getTick()
		r.truncationIndex = e.truncationIndex
		if message.GetType() == raftpb.MsgApp {
			return !r.detectDivergenceLocked(message)
		} else if r.detectLostEntriesLocked(message) {
			return false
		}
		r.lastAcknowledgement = raftlog.Position{}
		r.timers.isIdle = e.idleIndex == r.log.GetLastIndex() && e.idleIndex == message.GetCommit()
	case raftpb.MsgAppResp:
		if r.isLeader() && !message.GetReject() {
			r.recordAcknowledgementLocked(sender, message.GetIndex())
		}
	case raftpb.MsgHeartbeatResp:
		if sender.idleIndex = e.idleIndex; e.idleIndex == 0 {
			r.wakeLocked()
		}
	case raftpb.MsgPreVote, raftpb.MsgVote:
		return r.acceptVoteRequestLocked(message, sender, output)
	case raftpb.MsgTimeoutNow:
		return r.acceptTimeoutNowLocked(message)
	case raftpb.MsgTransferLeader:
		if r.isLeader() {
			r.transferLeaderLocked(sender)
		}
		return false
	}
	return true
}
