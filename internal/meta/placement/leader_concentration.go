package placement

import (
	"maps"
	"slices"
)

// A store that leads any busy region costs its machine a request, two appends and an fsync on each of three
// machines for every tick, however few rows they carry. Where three machines share three triples, each machine
// therefore leads one triple whole, instead of a third of each. The machines lead as many regions as before, with
// a third of the packets and fsyncs.

// concentrateLeaders sets isFollowerOnly. It counts a store that is only suspect, so a failure moves no other leader.
func (s *Scheduler) concentrateLeaders() {
	members := map[CopysetID][]*store{}
	for _, store := range s.stores {
		if store.isFollowerOnly = false; s.usesTriples && store.isMember() && store.Copyset != 0 {
			members[store.Copyset] = append(members[store.Copyset], store)
		}
	}
	byMachines := map[[ReplicaCount]*machine][][]*store{}
	for _, id := range slices.Sorted(maps.Keys(members)) {
		if triple := members[id]; len(triple) == ReplicaCount {
			slices.SortFunc(triple, compareLocations)
			machines := [...]*machine{triple[0].machine, triple[1].machine, triple[2].machine}
			byMachines[machines] = append(byMachines[machines], triple)
		}
	}
	s.leaders.groups = nil
	for machines, triples := range byMachines {
		if triples = triples[:len(triples)-len(triples)%ReplicaCount]; len(triples) > 0 {
			s.leaders.groups = append(s.leaders.groups, machineGroup{machines, triples})
		}
		for tripleIndex, triple := range triples {
			leaderIndex := slices.Index(triple, s.leaders.stores[triple[0].Copyset])
			if leaderIndex < 0 {
				leaderIndex = tripleIndex % ReplicaCount
			}
			setSoleLeader(triple, triple[leaderIndex])
		}
	}
}

func setSoleLeader(triple []*store, leader *store) {
	for _, member := range triple {
		member.isFollowerOnly = member != leader
	}
}

// findSoleLeader returns the store that is to lead all regions of the copyset, or nil.
func (c *copyset) findSoleLeader() *store {
	isLeader := func(candidate *store) bool { return !candidate.isFollowerOnly }
	if index := slices.IndexFunc(c.stores, isLeader); index >= 0 && len(c.stores) > 1 && countStores(c.stores, isLeader) == 1 {
		return c.stores[index]
	}
	return nil
}

// gatherLeaders transfers the leaders of the copyset's other stores.
func (p *balancePass) gatherLeaders(members *copyset) {
	plan := func(region *region, _ *store) *Operator {
		if leader := selectLeader(region, region.stores, region.table); !leader.isFollowerOnly {
			return newOperator(PurposeBalanceLeader, newTargetWithLeader(region, region.stores, leader))
		}
		return nil
	}
	for _, source := range members.stores {
		for source.isFollowerOnly && p.unload(source, plan) {
		}
	}
}
