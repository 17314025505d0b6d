package replication

// checkLeaderContact returns a rejection if a further round of a barrier is unlikely to reach a leader. In a partial
// partition other replicas do, and each statement would otherwise wait for refusalTimeout here first.
func (r *Replica) checkLeaderContact() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	hasFailedCampaign := r.election.schedule.GetAttemptCount() > 1
	if r.reads.hasBarrierTimedOut && !r.isLeader() || !r.hasLiveLeaderLocked() && (!r.hasLiveQuorumLocked() || hasFailedCampaign) {
		return newUnavailableError(r.regionID, "the replica is cut off from its leader")
	}
	return nil
}

// IsLeaderWithQuorum reports whether the replica leads, and suspects no majority. It is only a hint.
func (r *Replica) IsLeaderWithQuorum() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.isLeader() && r.hasLiveQuorumLocked()
}

// recordBarrierTimeout makes checkLeaderContact fail on a follower that still trusts a former leader, because it cannot reach the new one.
func (r *Replica) recordBarrierTimeout() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.reads.hasBarrierTimedOut = true
}
