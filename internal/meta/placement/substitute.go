package placement

import (
	"cmp"
	"slices"
)

// Most of what a busy triple costs a store is fixed: a packet and a sync for each tick, however few regions it has there. Many receivers
// speed up the repair of one triple. If most triples lack a member, as after the loss of a zone, all stores are busy anyway, and each further
// receiver would only add that cost for good. So each triple then gets one substitute, on the machine with the most idle time.

// substituteCores is about what it costs to follow a busy triple.
const substituteCores = 0.1

// minAdoptedRegionCount keeps adoptSubstitute from a choice by chance.
const minAdoptedRegionCount = 8

// listReceiverStores returns the stores that take the replicas which cannot stay in home.
func (s *Scheduler) listReceiverStores(home *copyset) []*store {
	if len(home.stores) >= ReplicaCount || !s.areNeighborsIncomplete(home) {
		return s.listNeighborStores(home)
	}
	if s.adoptSubstitute(home); !home.hasSubstitute() {
		home.substitute = s.selectSubstitute(home)
	}
	if home.substitute == nil {
		return nil
	}
	return []*store{home.substitute}
}

// areNeighborsIncomplete reports whether most triples that follow home lack a member.
func (s *Scheduler) areNeighborsIncomplete(home *copyset) bool {
	neighbors := s.listNeighborStores(home)
	return 2*countStores(neighbors, func(neighbor *store) bool { return len(neighbor.copyset.stores) < ReplicaCount }) > len(neighbors)
}

func (c *copyset) hasSubstitute() bool {
	return c.substitute != nil && c.substitute.copyset != nil && c.substitute.acceptsReplicas()
}

// adoptSubstitute finds the choice of an earlier meta leader: the store that shares over a third of the regions that both survivors have.
func (s *Scheduler) adoptSubstitute(home *copyset) {
	if home.substitute != nil || len(home.stores) != ReplicaCount-1 {
		return
	}
	sharedCount, counts := 0, map[*store]int{}
	for shared := range home.stores[0].iterateRegions(replicaLoad, allTables) {
		if slices.Contains(shared.stores, home.stores[1]) {
			sharedCount++
			for _, member := range shared.stores {
				counts[member]++
			}
		}
	}
	for candidate, count := range counts {
		if candidate.copyset != nil && candidate.copyset != home && 3*count > sharedCount && count >= minAdoptedRegionCount {
			home.substitute = candidate
		}
	}
}

// selectSubstitute prefers the stores that are no substitute yet, so that none gets more than twice its replicas. The result may be nil.
func (s *Scheduler) selectSubstitute(home *copyset) *store {
	storeCounts, machineCounts := map[*store]int{}, map[*machine]int{}
	for _, triple := range s.copysets {
		if triple.substitute != nil {
			storeCounts[triple.substitute]++
			machineCounts[triple.substitute.machine]++
		}
	}
	predictBusyShare := func(candidate *store) float64 {
		return candidate.machine.getPeakBusyShare() + substituteCores*float64(machineCounts[candidate.machine]+1)/float64(candidate.machine.capacity)
	}
	candidates := s.selectStoresIf(func(candidate *store) bool {
		return candidate.copyset != nil && candidate.copyset != home && candidate.acceptsReplicas()
	})
	if len(candidates) == 0 {
		return nil
	}
	return slices.MinFunc(candidates, func(a, b *store) int {
		return cmp.Or(
			cmp.Compare(countConflicts(a, home.stores), countConflicts(b, home.stores)),
			cmp.Compare(storeCounts[a], storeCounts[b]),
			cmp.Compare(predictBusyShare(a), predictBusyShare(b)),
			compareLoads(a, b, replicaLoad, allTables),
			cmp.Compare(a.ID, b.ID),
		)
	})
}
