package replication

import "go.etcd.io/raft/v3/raftpb"

// A commit notice is an append without entries that only raises a follower's commit index. Raft sends
// one after each commit, which is a third of its messages, and no proposer waits for it. So the leader
// withholds it: the next append carries the index, or else the heartbeat that proposes to go idle.
// To Raft, that is a lost message. The notice is sent if a follower's barrier needs it, and for the
// entries that begin a term or change the region.

// commitNotices is a leader's state for one follower.
type commitNotices struct {
	// sentIndex is the commit index in the last append that was sent, and latestIndex that in the last
	// one that Raft made.
	sentIndex, latestIndex uint64
	// withheld is nil unless that append was withheld and no heartbeat has followed.
	withheld *raftpb.Message
	// acknowledgedIndex is the index in the follower's last acknowledgement.
	acknowledgedIndex uint64
}

// withholdCommitNoticeLocked is called for each message that Raft sends, and reports whether to skip it.
func (r *Replica) withholdCommitNoticeLocked(message *raftpb.Message) bool {
	receiver := r.findMember(message.GetTo())
	if receiver == nil {
		return false
	}
	notices := &receiver.notices
	switch message.GetType() {
	case raftpb.MsgHeartbeat:
		notices.withheld = nil
	case raftpb.MsgApp:
		// An empty append that repeats a commit index is a probe of the follower's log.
		isNotice := len(message.Entries) == 0 && message.GetCommit() > notices.latestIndex
		notices.latestIndex = message.GetCommit()
		if isNotice && notices.sentIndex >= r.promptCommitIndex {
			notices.withheld = message
			return true
		}
		notices.sentIndex, notices.withheld = message.GetCommit(), nil
	}
	return false
}

// recordAcknowledgementLocked repeats the commit index for a follower that has discarded an append. Raft discards one
// that starts below the follower's commit index, and acknowledges only that index, but the leader counts it as delivered.
func (r *Replica) recordAcknowledgementLocked(sender *member, index uint64) {
	if index < sender.notices.acknowledgedIndex {
		r.requestHeartbeatLocked(sender)
	}
	sender.notices.acknowledgedIndex = index
}

// announceCommitLocked makes the followers learn without delay when the log is committed through index.
func (r *Replica) announceCommitLocked(index uint64, output *dispatcher) {
	r.promptCommitIndex = max(r.promptCommitIndex, index)
	for _, m := range r.members {
		if notice := m.notices.withheld; notice != nil {
			m.notices.sentIndex, m.notices.withheld = notice.GetCommit(), nil
			e := r.newEnvelope(notice)
			output.send(&e)
		} else if m.peer != nil && !r.timers.isIdle {
			output.addPeer(m.peer) // A background message may hold the commit index.
		}
	}
}

func (r *Replica) hasWithheldNoticeLocked() bool {
	for _, m := range r.members {
		if m.notices.withheld != nil {
			return true
		}
	}
	return false
}
