package replication

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// On a large cluster, a write finds its region idle and its store's peers quiet, so each message would be
// a packet and each append an fsync. Background work starts neither. That is an entry of background
// proposals, a heartbeat that only carries a commit index or proposes to go idle, and the responses to
// both. Its messages leave with the next urgent batch for their peer, or with the peer's heartbeat, and its
// log writes are synced with the next urgent write or on a tick. To Raft, all of that is only a delay.

const (
	// A heartbeat travels on another connection than batches. It carries up to maxCarriedSize bytes, and
	// only minCarrierDelay after the last batch, which it could otherwise overtake.
	maxCarriedSize  = 16 << 10
	minCarrierDelay = 20 * time.Millisecond
)

// backgroundState tells a replica's background work from its urgent work.
type backgroundState struct {
	// urgentIndex and previousUrgentIndex are, on a leader, the last two entries that somebody waits for.
	urgentIndex, previousUrgentIndex uint64
	// isHeartbeatBackground describes a leader's last heartbeat.
	isHeartbeatBackground bool
	// isInputBackground is set if the current step has messages from peers, and all are background.
	isInputBackground bool
}

func (s *backgroundState) noteUrgentEntry(index uint64) {
	s.previousUrgentIndex, s.urgentIndex = s.urgentIndex, index
}

func (s *backgroundState) noteInput(envelopes []envelope) {
	s.isInputBackground = slices.ContainsFunc(envelopes, func(e envelope) bool { return e.isBackground }) &&
		!slices.ContainsFunc(envelopes, func(e envelope) bool { return e.peer != nil && !e.isBackground })
}

func (r *Replica) isBackgroundMessageLocked(message *raftpb.Message) bool {
	switch message.GetType() {
	case raftpb.MsgApp:
		return r.areBackgroundEntriesLocked(message.Entries)
	case raftpb.MsgHeartbeat:
		return r.background.isHeartbeatBackground
	case raftpb.MsgAppResp, raftpb.MsgHeartbeatResp:
		return r.background.isInputBackground && !message.GetReject()
	default:
		return false
	}
}

func (r *Replica) isBackgroundWriteLocked(entries []*raftpb.Entry) bool {
	if r.role == raft.StateFollower {
		return r.background.isInputBackground
	}
	return r.areBackgroundEntriesLocked(entries)
}

// areBackgroundEntriesLocked is false while a replica becomes the leader, because role is as of the last Ready.
func (r *Replica) areBackgroundEntriesLocked(entries []*raftpb.Entry) bool {
	return r.isLeader() && len(entries) > 0 && entries[0].GetIndex() > r.background.urgentIndex
}

// takeBackgroundEnvelopes empties the outbox, and returns what a heartbeat should carry of it.
func (p *peer) takeBackgroundEnvelopes() (envelopes []byte) {
	p.outboxMutex.Lock()
	defer p.outboxMutex.Unlock()
	switch {
	case len(p.outbox) == 0:
	case len(p.outbox) > maxCarriedSize || time.Since(p.flushTime) < minCarrierDelay:
		p.flushLocked()
	default:
		envelopes, p.outbox = p.outbox, nil
	}
	return envelopes
}
