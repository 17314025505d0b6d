package replication

import (
	"math"

	"go.etcd.io/raft/v3/raftpb"
)

// etcd's Raft has no interface for what a replica learns outside the protocol, so the replica forges the message
// that would have had the same effect. All such messages are built here, each with the reason why it is true.

// raftAdapter forges messages to the replica with this ID.
type raftAdapter uint64

func (r *Replica) getAdapter() raftAdapter { return raftAdapter(r.replicaID) }

func (a raftAdapter) forge(values messageValues) *raftpb.Message {
	values.to = uint64(a)
	return newMessage(values)
}

// forgeTermRaise makes the replica a follower in term, unless it is in that term or a later one. Any replica may enter any term.
func (a raftAdapter) forgeTermRaise(term uint64) *raftpb.Message {
	return a.forge(messageValues{messageType: raftpb.MsgHeartbeatResp, from: uint64(a), term: term})
}

// forgeAbstention is forgeTermRaise, after which the replica durably casts no new vote in term: it votes for itself
// without being a candidate.
func (a raftAdapter) forgeAbstention(term uint64) *raftpb.Message {
	return a.forge(messageValues{messageType: raftpb.MsgVote, from: uint64(a), term: term, logTerm: math.MaxUint64})
}

// forgeLeaderContact makes the replica follow leaderID, which is known to lead in term. The response makes the
// leader repeat what the replica has missed.
func (a raftAdapter) forgeLeaderContact(leaderID, term uint64) *raftpb.Message {
	return a.forge(messageValues{messageType: raftpb.MsgHeartbeat, from: leaderID, term: term})
}

// forgeCommit raises the commit index, and names no leader. Another replica has committed the local entry at index.
func (a raftAdapter) forgeCommit(term, index uint64) *raftpb.Message {
	return a.forge(messageValues{messageType: raftpb.MsgHeartbeat, term: term, commit: index})
}

// forgeCampaign makes a replica that is in term ask for votes without pre-votes.
func (a raftAdapter) forgeCampaign(term uint64) *raftpb.Message {
	return a.forge(messageValues{messageType: raftpb.MsgTimeoutNow, from: uint64(a), term: term})
}

// forgeSplitVote is the vote for the designated leader, with which each replica of a new region is created.
func (a raftAdapter) forgeSplitVote(voterID uint64) *raftpb.Message {
	return a.forge(messageValues{messageType: raftpb.MsgVoteResp, from: voterID, term: splitTerm})
}

// forgeSnapshotAcknowledgement tells a leader that followerID has installed a snapshot at index. That entry is
// committed, so it is in the log of the leader of any later term too.
func (a raftAdapter) forgeSnapshotAcknowledgement(followerID, term, index uint64) *raftpb.Message {
	return a.forge(messageValues{messageType: raftpb.MsgAppResp, from: followerID, term: term, index: index})
}
