package replication

import (
	"go.etcd.io/raft/v3/raftpb"
)

// A follower that is slower than its quorum delays no commit, so nothing slows its leaders. Its node counts the entries that
// wait for it in inboxes, for a sync and for an apply. Above Config.MaxAppendBacklogSize it drops large appends, as a network might,
// and the leaders repeat them within their catch-up windows. Entries that wait for a commit do not count, so the backlog always drains.

const (
	defaultMaxAppendBacklogSize = 32 << 20
	// minDroppedAppendSize, in bytes, exempts the appends of small commits from a backlog that other regions have caused.
	minDroppedAppendSize = 16 << 10
	// neededAppendFactor multiplies the limit for an append that a commit waits for. Each repetition costs as much as the first.
	neededAppendFactor = 3
)

// sumEntrySizes returns the size in bytes of the data of entries, or any size above maxSize.
func sumEntrySizes(entries []*raftpb.Entry, maxSize int) (size int) {
	for i := 0; i < len(entries) && size <= maxSize; i++ {
		size += len(entries[i].Data)
	}
	return size
}

// admitAppend reports whether the replica may receive message, whose entries have size bytes.
func (r *Replica) admitAppend(message *raftpb.Message, size int) bool {
	h := r.host
	if size == 0 {
		return true
	}
	backlogSize := h.appendBacklogSize.Load()
	if backlogSize < h.config.MaxAppendBacklogSize || size < minDroppedAppendSize && r.unappliedSize.Load() < maxBacklogSize {
		return true
	}
	// A repeated append that is still uncommitted shows that the quorum needs this replica.
	lastIndex := message.GetIndex() + uint64(len(message.Entries))
	isNeeded := message.GetIndex() < r.droppedIndex.Load() && message.GetCommit() <= message.GetIndex()
	if isNeeded && backlogSize < neededAppendFactor*h.config.MaxAppendBacklogSize {
		return true
	}
	r.droppedIndex.Store(lastIndex)
	h.metrics.appendsDropped.Inc()
	return false
}

// chargeUnappliedEntriesLocked updates the replica's part of the node's backlog: the committed entries that are due to be applied.
func (r *Replica) chargeUnappliedEntriesLocked() {
	var size int64
	if !r.isStopped && !r.isLeader() && (r.hasUnsyncedCommitLocked() || r.backlog.size >= maxBacklogSize) {
		handedOverIndex := r.appliedIndex + uint64(len(r.backlog.entries))
		size = int64(r.backlog.size) + r.log.EstimateSizeAfter(handedOverIndex) - r.log.EstimateSizeAfter(r.commitIndex)
	}
	if previous := r.unappliedSize.Load(); size != previous {
		r.unappliedSize.Store(size)
		r.host.appendBacklogSize.Add(size - previous)
	}
}

// deferAcknowledgementLocked holds response until the apply if it acknowledges only committed entries, and reports whether it does.
// No commit waits for it, and it returns the leader's catch-up window. appended are the entries that the replica is about to write.
func (r *Replica) deferAcknowledgementLocked(response *raftpb.Message, appended []*raftpb.Entry) bool {
	index := response.GetIndex()
	if response.GetType() != raftpb.MsgAppResp || response.GetReject() || response.GetTo() == uint64(r.replicaID) || index > r.commitIndex || index <= r.appliedIndex {
		return false
	} else if r.deferredAcknowledgement == nil && (len(appended) == 0 || index < appended[0].GetIndex() || appended[len(appended)-1].GetIndex() > r.commitIndex) {
		return false
	}
	r.deferredAcknowledgement = response
	return true
}

func (r *Replica) sendDeferredAcknowledgementLocked(output *dispatcher) {
	if response := r.deferredAcknowledgement; response != nil && response.GetIndex() <= r.appliedIndex && !r.isStopped {
		r.deferredAcknowledgement = nil
		var completion logCompletion
		if r.addDeferredMessage(&completion, response); len(completion.remote) > 0 {
			completion.remote[0].isBackground = false
			r.writeLogLocked(nil, false, completion, output)
		}
	}
}
