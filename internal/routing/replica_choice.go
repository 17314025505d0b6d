package routing

import (
	"slices"

	"tessel/internal/protocol"
)

// leaderHintAttemptCount is how many consecutive attempts follow the leader hint before one asks
// another replica, which corrects a hint to a store that no longer has the region.
const leaderHintAttemptCount = 2

// ChooseStore returns the store to send the region's work to. attempt counts the work's earlier
// failures; as it grows, the choice rotates through the voters.
//
// While stores are healthy the choice is stable, which keeps their caches warm. REPLICA_READ_ANY
// starts at the leader, whose read barrier takes one round trip fewer. If the leader is unknown or
// has failed and has no relay, REPLICA_READ_LEADER yields a follower, whose rejection names the leader.
// REPLICA_READ_FOLLOWER yields the leader if no follower is usable, and on every third attempt.
func (r *Router) ChooseStore(region *Region, replicaRead protocol.ReplicaRead, attempt int) *Store {
	prefersFollower := replicaRead == protocol.ReplicaRead_REPLICA_READ_FOLLOWER
	rotation := attempt / (leaderHintAttemptCount + 1)
	followsHint := attempt%(leaderHintAttemptCount+1) < leaderHintAttemptCount
	if prefersFollower != followsHint && region.Leader != 0 {
		// Meta's suspicion alone does not rule out a leader, which may only be cut off from meta.
		leader := r.GetStore(region.Leader)
		if leader.isHealthy() && !leader.isSuspected() || attempt > 0 && leader.isReachable() ||
			replicaRead == protocol.ReplicaRead_REPLICA_READ_LEADER && leader.hasFailed.Load() && !leader.isSuspected() && leader.chooseRelays(region.Voters) {
			return leader
		}
		rotation = attempt
	} else if prefersFollower || region.Leader == 0 {
		rotation = attempt
	}
	if voter := r.chooseRelayedVoter(region, attempt); voter != nil {
		return voter
	}
	var storage [8]*Store
	for _, isCandidate := range []func(*Store) bool{
		func(store *Store) bool { return store.ID != region.Leader && store.isHealthy() && !store.isSuspected() },
		(*Store).isReachable,
		func(*Store) bool { return true },
	} {
		candidates := storage[:0]
		for _, id := range region.Voters {
			candidates = append(candidates, r.GetStore(id))
		}
		candidates = slices.DeleteFunc(candidates, func(store *Store) bool { return !isCandidate(store) })
		if len(candidates) > 0 {
			return candidates[(uint64(region.ID)+uint64(rotation))%uint64(len(candidates))]
		}
	}
	return r.GetStore(0) // A descriptor without voters: calls fail as to an unknown store.
}

// chooseReadStore is ChooseStore, except that the first attempts prefer any other allowed replica to a
// slow or stopping store or to excluded.
func (r *Router) chooseReadStore(region *Region, replicaRead protocol.ReplicaRead, attempt int, excluded []*Store) *Store {
	chosen := r.ChooseStore(region, replicaRead, attempt)
	if replicaRead == protocol.ReplicaRead_REPLICA_READ_LEADER || attempt >= leaderHintAttemptCount || !slices.Contains(excluded, chosen) && !chosen.isAvoided() {
		return chosen
	}
	for i := range region.Voters {
		store := r.GetStore(region.Voters[(int(region.ID)+i)%len(region.Voters)])
		isAllowed := replicaRead != protocol.ReplicaRead_REPLICA_READ_FOLLOWER || store.ID != region.Leader
		if isAllowed && !slices.Contains(excluded, store) && store.isResponsive() {
			return store
		}
	}
	return chosen
}
