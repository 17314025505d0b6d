package placement

import (
	"slices"
	"time"
)

// After the loss of a zone no triple is complete, each machine has more work, and a commit needs both survivors. So that is when load
// must be able to leave a busy machine. A region then moves between the survivors of two triples. It keeps its replica in the absent
// zone, or else takes the substitute of its new triple.

// isAbsent reports whether the store is silent with most of its zone, and keeps its replicas.
func (s *Scheduler) isAbsent(member *store) bool {
	return (member.State == StoreSuspect || member.MayReturn) && s.zoneOutages[member.Zone].isAwaited()
}

// isAwaited is false for nil.
func (o *zoneOutage) isAwaited() bool { return o != nil && !o.isRepairing && !o.hasEnded }

// isServingPair reports whether the triple has two members, and will not get a third soon.
func (s *Scheduler) isServingPair(triple *copyset) bool {
	if !s.usesTriples || len(triple.stores) != ReplicaCount-1 {
		return false
	}
	for _, outage := range s.zoneOutages {
		if outage.isAwaited() {
			return true
		}
	}
	return triple.hasSubstitute()
}

// acceptsLoad is acceptsRegions for the moves that relieve a machine.
func (s *Scheduler) acceptsLoad(members *copyset) bool {
	return members.acceptsRegions() || s.isServingPair(members) && countStores(members.stores, (*store).acceptsReplicas) == len(members.stores)
}

// listLoadStores returns the stores that the region may have in members, which may be nil. They may be too few.
func (s *Scheduler) listLoadStores(members *copyset, moved *region) []*store {
	stores := slices.Clone(members.listStores())
	if members == nil || !s.isServingPair(members) {
		return stores
	} else if index := slices.IndexFunc(moved.stores, s.isAbsent); index >= 0 {
		return append(stores, moved.stores[index])
	} else if members.hasSubstitute() {
		return append(stores, members.substitute)
	}
	return stores
}

// isHealthyForLoad is isHealthy, except that one store may be absent.
func (s *Scheduler) isHealthyForLoad(r *region) bool {
	return r.isHealthy() || !r.isDisputed() && countStores(r.stores, s.isAbsent) == 1 &&
		countStores(r.stores, func(member *store) bool { return member.isLive() && !member.isQuarantined(r) }) == ReplicaCount-1
}

// isIdleForLoad is isIdle with isHealthyForLoad.
func (s *Scheduler) isIdleForLoad(r *region, now time.Time) bool {
	return r.isUnoccupied(now) && s.isHealthyForLoad(r) && r.leader.isLive()
}

// planReturnToPair returns the survivors and the substitute of the region's triple, if a healthy region has other stores, and otherwise nil.
// Each such region would cost its stores further peers.
func (s *Scheduler) planReturnToPair(stray *region) []*store {
	home := findHomeCopyset(stray.stores)
	if !s.usesTriples || home == nil || len(home.stores) != ReplicaCount-1 || !stray.isHealthy() || len(stray.stores) != ReplicaCount {
		return nil
	}
	if !s.areNeighborsIncomplete(home) {
		return nil
	} else if s.adoptSubstitute(home); !home.hasSubstitute() || !s.acceptsLoad(home) {
		return nil
	}
	stores := s.listLoadStores(home, stray)
	if sumConflicts(stores) > sumConflicts(stray.stores) || !slices.ContainsFunc(stores, func(member *store) bool { return !slices.Contains(stray.stores, member) }) {
		return nil
	}
	return stores
}
