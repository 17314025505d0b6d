package replication

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// A leader whose disk is slow is replaced only in the regions that have work. A transaction may need several of them in
// turn, so no step of that replacement waits for a tick.

// maxTrustedSyncTicks is the age of a follower's own sync up to which it acts on a slowLeader notice at once. When all disks stall
// together, the leader may know of its own a tick before the followers know of theirs.
const maxTrustedSyncTicks = 1

// Equally slow disks are overdue at different times, because a sync that waits for another write of the engine takes twice as long.
// So syncs count as equally slow from longSyncDuration, unless one takes maxSyncDurationRatio times as long as the other.
const longSyncDuration, maxSyncDurationRatio = slowSyncTicks * tickInterval / 2, 2.5

// getLastSyncDuration returns that of p, or of this node if p is nil. It is 0 if unknown.
func (h *Host) getLastSyncDuration(p *peer) time.Duration {
	if p == nil {
		return time.Duration(h.logWriter.lastSyncDuration.Load())
	}
	return time.Duration(p.liveness.lastSyncDuration.Load())
}

// areAllDisksAsSlowLocked reports whether the last syncs of p, which may be nil, and of all live voters were equally slow.
func (r *Replica) areAllDisksAsSlowLocked(p *peer) bool {
	minDuration := max(longSyncDuration, time.Duration(float64(r.host.getLastSyncDuration(p))/maxSyncDurationRatio))
	return !slices.ContainsFunc(r.members, func(m *member) bool {
		return m.isVoter() && m.peer.isLive() && r.host.getLastSyncDuration(m.peer) < minDuration
	})
}

// requestSuccessorLocked tells the followers, at most once a tick, that this leader has work and a slow disk.
func (r *Replica) requestSuccessorLocked(output *dispatcher) {
	if now := r.host.getTick(); r.timers.lastSlowNotice < now {
		r.timers.lastSlowNotice = now
		r.notifyFollowersLocked(slowLeader, output)
	}
}

// yieldIfSlowLocked is called when the replica gets work that needs a leader.
func (r *Replica) yieldIfSlowLocked() {
	if r.isLeader() && r.isDiskStragglerLocked(nil) {
		output := dispatcher{host: r.host}
		defer output.flush()
		r.wakeLocked()
		r.requestSuccessorLocked(&output)
	}
}

// handleSlowLeaderLocked gives up the leader unless the local disk may be slow too. The first of the other voters then campaigns.
// It passes the notice on before that, because a voter that has not received it would ignore the pre-vote.
func (r *Replica) handleSlowLeaderLocked(notice *raftpb.Message, sender *member, output *dispatcher) {
	r.wakeLocked()
	leader := r.leader
	if leader == nil || r.isLeader() || notice.GetTerm() != r.term || r.host.logWriter.getSyncTicks(r.host.getTick()) > maxTrustedSyncTicks ||
		!r.hasResponsiveQuorumLocked(leader) {
		return
	}
	r.forgetLeaderLocked()
	if sender == leader && r.getCampaignRankLocked(leader) == 0 && !r.recovery.IsWaiting() && r.isFitToLeadLocked() {
		r.notifyFollowersLocked(slowLeader, output)
		r.campaignLocked(output)
	}
}

// abandonBehindSlowDiskLocked ends the proposals of a former leader that would learn late what became of them. Their callers can ask the new leader.
func (r *Replica) abandonBehindSlowDiskLocked() {
	if !r.isLeader() && r.host.isDiskSlow(nil) {
		r.proposals.abandonAppended(neverTick)
	}
}
