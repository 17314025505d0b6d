package replication

import (
	"maps"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"tessel/internal/protocol"
)

// laggingVoter is a voter that lacked index, which its leader had committed a tick before startTime.
type laggingVoter struct {
	replica   *Replica
	member    *member
	index     uint64
	startTime time.Time
}

// trackLagLocked lists m if matchIndex is behind, so that a sample costs nothing for the other replicas.
func (r *Replica) trackLagLocked(m *member, matchIndex uint64) {
	if index := r.timers.previousCommitIndex; matchIndex < index && !m.isLagging && m.peer != nil && m.isVoter() {
		m.isLagging = true
		r.host.lagging.push(laggingVoter{replica: r, member: m, index: index, startTime: time.Now()})
	}
}

// checkLag reports whether the voter still lacks its index, and otherwise lets trackLagLocked list it again.
func (v laggingVoter) checkLag() bool {
	r := v.replica
	r.mutex.Lock()
	defer r.mutex.Unlock()
	v.member.isLagging = false
	if r.isLeader() {
		r.raft.WithProgress(func(replicaID uint64, _ raft.ProgressType, progress tracker.Progress) {
			if replicaID == v.member.replicaID {
				v.member.isLagging = progress.Match < v.index
			}
		})
	}
	return v.member.isLagging
}

// SampleFollowerLags returns the nodes whose voters have lacked, for over a tick, entries that this node has committed as the leader.
func (h *Host) SampleFollowerLags() []*protocol.FollowerLag {
	lags := map[protocol.NodeID]*protocol.FollowerLag{}
	voters := slices.DeleteFunc(h.lagging.takeAll(), func(voter laggingVoter) bool { return !voter.checkLag() })
	for _, voter := range voters {
		id := voter.member.nodeID
		if lags[id] == nil {
			lags[id] = &protocol.FollowerLag{NodeId: uint64(id)}
		}
		lags[id].RegionCount++
		lags[id].LagSeconds = max(lags[id].LagSeconds, (time.Since(voter.startTime) + tickInterval).Seconds())
	}
	h.lagging.push(voters...)
	return slices.Collect(maps.Values(lags))
}
