package replication

import (
	"go.etcd.io/raft/v3/raftpb"

	"tessel/internal/protocol"
)

// envelopeKind tells a Raft message from the notices that hosts exchange about replicas.
type envelopeKind uint8

const (
	raftMessage envelopeKind = iota
	// leaderInquiry comes from a replica without a leader, and carries its term and commit position.
	leaderInquiry
	// slowLeader asks the followers of a leader whose disk is slow to replace it.
	slowLeader
	// replicaMissing means that the sender needs a snapshot before it can take part.
	replicaMissing
	// replicaRemoved means that the receiver is no longer a member of its region.
	replicaRemoved
	// regionMerged means that the receiver's region was merged into its left neighbor.
	regionMerged
	// replicaWaiting means that the sender acknowledges nothing until an unreachable voter returns.
	replicaWaiting
	// forwardedAppend is a raftMessage of the leader that comes from the node of another follower.
	forwardedAppend
)

// envelope is a message between two replicas of a region. A notice uses some fields of message.
type envelope struct {
	kind     envelopeKind
	regionID protocol.RegionID
	// isBackground marks a message that nobody waits for; see background.go.
	isBackground bool
	// epoch is that of the sender's descriptor.
	epoch protocol.Epoch
	// idleIndex is the log index at which a heartbeat proposes to go idle, or its response agrees to; or 0.
	idleIndex uint64
	// truncationIndex is the index through which the leader allows the log to be truncated.
	truncationIndex uint64
	message         *raftpb.Message
	// entrySize is the size in bytes of the entries of a message in an inbox.
	entrySize int
	// peer is the other node: the destination before sending and the source after receiving.
	// It is nil for a message from the local node.
	peer *peer
}

// messageValues holds the scalar fields of a Raft message.
type messageValues struct {
	messageType                                        raftpb.MessageType
	from, to, term, logTerm, index, commit, rejectHint uint64
	reject                                             bool
}

// newMessage allocates a message together with the targets of its pointer fields.
func newMessage(values messageValues) *raftpb.Message {
	block := &struct {
		message raftpb.Message
		values  messageValues
	}{values: values}
	m, v := &block.message, &block.values
	m.Type, m.From, m.To, m.Term, m.LogTerm = &v.messageType, &v.from, &v.to, &v.term, &v.logTerm
	m.Index, m.Commit, m.RejectHint, m.Reject = &v.index, &v.commit, &v.rejectHint, &v.reject
	return m
}

// newLocalMessage returns a message to this replica that stands for something it learned outside Raft.
func (r *Replica) newLocalMessage(messageType raftpb.MessageType, from, term uint64) *raftpb.Message {
	return newMessage(messageValues{messageType: messageType, from: from, to: uint64(r.replicaID), term: term})
}

// newNotice returns the envelope that answers request with a notice.
func newNotice(kind envelopeKind, request *envelope) envelope {
	message := newMessage(messageValues{from: request.message.GetTo(), to: request.message.GetFrom()})
	return envelope{kind: kind, regionID: request.regionID, message: message, peer: request.peer}
}

func (r *Replica) sendNoticeLocked(kind envelopeKind, receiver *member, output *dispatcher) {
	committed := r.log.GetPosition(r.commitIndex)
	e := r.newEnvelope(newMessage(messageValues{
		from: uint64(r.replicaID), to: receiver.replicaID, term: r.term, logTerm: committed.Term, index: committed.Index,
	}))
	e.kind, e.peer = kind, receiver.peer
	output.send(&e)
}
