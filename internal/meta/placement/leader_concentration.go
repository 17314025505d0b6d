package placement

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"tessel/internal/timeutil"
)

// A store that leads any busy region costs its machine a request, two appends and an fsync on each of three
// machines for every tick, however few rows they carry. Where three machines share three triples, each machine
// therefore leads one triple whole, instead of a third of each. The machines lead as many regions as before, with
// a third of the packets and fsyncs.

// A store that has lost a leadership by an election gets none from balancing until it has sent a heartbeat after this
// time. It may have failed, which meta notices seconds later, or be too busy to lead.
var depositionBackoff = timeutil.Backoff{Min: 2 * time.Second, Max: 4 * time.Minute}

// concentrateLeaders sets isFollowerOnly. A store that is silent keeps its position until another has taken that, so a failure
// moves only its own leaders: to the partner that has won most of them.
func (s *Scheduler) concentrateLeaders() {
	members := map[CopysetID][]*store{}
	for _, store := range s.stores {
		if store.isFollowerOnly = false; s.usesTriples && store.Copyset != 0 {
			members[store.Copyset] = append(members[store.Copyset], store)
		}
	}
	byMachines := map[[ReplicaCount]*machine][][]*store{}
	for _, id := range slices.Sorted(maps.Keys(members)) {
		triple := members[id]
		if len(triple) > ReplicaCount {
			triple = slices.DeleteFunc(triple, func(former *store) bool { return !former.isMember() })
		}
		if len(triple) == ReplicaCount {
			slices.SortFunc(triple, compareLocations)
			machines := [...]*machine{triple[0].machine, triple[1].machine, triple[2].machine}
			byMachines[machines] = append(byMachines[machines], triple)
		}
	}
	s.leaders.groups = nil
	for _, triples := range byMachines {
		triples = triples[:len(triples)-len(triples)%ReplicaCount]
		s.leaders.groups = append(s.leaders.groups, triples)
		for tripleIndex, triple := range triples {
			leader := triple[tripleIndex%ReplicaCount]
			if assigned := s.leaders.stores[leader.Copyset]; slices.Contains(triple, assigned) {
				leader = assigned
			}
			if !leader.isMember() || leader.State == StoreSuspect {
				leader = slices.MaxFunc(removeStore(triple, leader), func(a, b *store) int { return cmp.Compare(a.loads[leaderLoad].total, b.loads[leaderLoad].total) })
			}
			setSoleLeader(triple, leader)
		}
	}
}

func setSoleLeader(triple []*store, leader *store) {
	for _, member := range triple {
		member.isFollowerOnly = member != leader
	}
}

// isConcentrated reports whether one store, which need not be live, is to lead all regions of the copyset.
func (c *copyset) isConcentrated() bool {
	return slices.ContainsFunc(c.stores, func(member *store) bool { return member.isFollowerOnly })
}

// findSoleLeader returns the store that is to lead all regions of the copyset, or nil.
func (c *copyset) findSoleLeader() *store {
	isLeader := func(candidate *store) bool { return !candidate.isFollowerOnly }
	if index := slices.IndexFunc(c.stores, isLeader); index >= 0 && len(c.stores) > 1 && countStores(c.stores, isLeader) == 1 {
		return c.stores[index]
	}
	return nil
}

// isMeantToLead reports whether the store may lead a region on stores. A substitute leads only the regions of its own triple.
func (s *store) isMeantToLead(stores []*store) bool {
	return !s.isFollowerOnly && !slices.ContainsFunc(stores, func(member *store) bool {
		return member.copyset != nil && member.copyset.substitute == s && member.copyset == findHomeCopyset(stores)
	})
}

func (s *store) acceptsLeaders() bool {
	return !s.isSlow && !s.machine.isUnreachable && !s.IsCatchingUp && !s.heartbeatTime.Before(s.deposition.end)
}

// defersTriple reports whether the store, which leads few of its regions, lacks the time to take the others from source.
// After its return it catches up and builds segments, which its busy share shows only after some seconds.
func (s *store) defersTriple(source *store, now time.Time) bool {
	return 4*s.countRegions(leaderLoad, allTables) < source.countRegions(leaderLoad, allTables) && s.machine.busyShare > 0 &&
		(s.machine.getPeakBusyShare() >= maxAssignedBusyShare || now.Sub(s.returnTime) < settlingTime)
}

// gatherLeaders transfers the leaders of the stores that are only to follow. Those with the fewest come first, because the
// packets of a store end only with its last leader.
func (s *Scheduler) gatherLeaders(now time.Time) {
	if !s.usesTriples || s.balancePauseCount > 0 || !s.mayBalance(replicaLoad) {
		return
	}
	var sources []*store
	for _, members := range s.copysets {
		for _, source := range members.stores {
			if !source.isFollowerOnly || source.loads[leaderLoad].total == 0 {
				continue
			}
			if leader := members.findSoleLeader(); leader != nil && leader.acceptsLeaders() && !leader.defersTriple(source, now) {
				sources = append(sources, source)
			}
		}
	}
	slices.SortFunc(sources, func(a, b *store) int {
		return cmp.Or(cmp.Compare(a.loads[leaderLoad].total, b.loads[leaderLoad].total), cmp.Compare(a.ID, b.ID))
	})
	for _, source := range sources {
		s.transferLeadersOf(source, now)
	}
}

func (s *Scheduler) transferLeadersOf(source *store, now time.Time) {
	purpose, kind, remainingCount := PurposeBalanceLeader, leaderLoad, sampleCount
	// Two leaders in a triple double the packets of both. One transfer at a time would keep a machine saturated for a minute.
	if slices.ContainsFunc(source.copyset.stores, func(member *store) bool {
		return member.machine.isSaturated && (member == source || !member.isFollowerOnly)
	}) {
		purpose, kind = PurposeHandOver, replicaLoad
	}
	// A transfer needs no replica on a store that is down, unless that is about to be rebuilt. Only a saturated machine does not wait for a suspect one.
	isUnavailable := func(member *store) bool {
		return member.isLeaving() || s.isLost(member) || member.State == StoreSuspect && purpose != PurposeHandOver
	}
	for region := range source.iterateRegions(leaderLoad, allTables) {
		if remainingCount--; remainingCount < 0 || !s.mayBalance(kind) {
			return
		}
		if region.operator != nil || region.retryTime.After(now) || region.leaderPinEnd.After(now) || region.isDisputed() ||
			slices.ContainsFunc(region.stores, func(member *store) bool { return isUnavailable(member) || member.isQuarantined(region) }) {
			continue
		}
		leader := selectLeader(region, region.stores, region.table)
		if !leader.isFollowerOnly && leader.acceptsLeaders() && !s.tryStart(newOperator(purpose, newTargetWithLeader(region, region.stores, leader))) {
			return
		}
	}
}
