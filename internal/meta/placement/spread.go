package placement

import (
	"cmp"
	"maps"
	"slices"

	"tessel/internal/keys"
	"tessel/internal/protocol"
)

const (
	// More seeds mix a table's key ranges better, but each costs up to three moves. A store of a small cluster leads up
	// to maxSeedsPerStore of at least minRegionsPerSeed regions, and a triple has one for each store.
	maxSeedsPerStore, minRegionsPerSeed = 32, 8
	// laneCount is the number of passes over the machines in which the triples take turns.
	laneCount = 3
)

// Seed is a run of consecutive regions that moves as one region, and then splits where it is.
type Seed struct {
	RegionCount int

	stores []*store
	leader *store
	// copysetIndex and rank, which counts the seeds of the copyset, give the order of the seeds.
	copysetIndex, rank, lane int
}

// PlanSpread divides regionCount new regions of table evenly into seeds, and returns those in key order. Each branch visits
// the machines in the same order, so that moves along a tree over each branch use the same few links.
//
// The plan does not depend on where the table's regions are now. A new meta leader therefore derives the same one.
func (s *Scheduler) PlanSpread(table keys.TableID, regionCount int) (branches [][]Seed) {
	s.refreshStores()
	var copysets []*copyset
	storeCount := 0
	for _, id := range slices.Sorted(maps.Keys(s.copysets)) {
		if members := s.copysets[id]; members.acceptsRegions() {
			copysets, storeCount = append(copysets, members), storeCount+len(members.stores)
		}
	}
	if storeCount == 0 {
		return nil
	}
	seedsPerStore := 1
	if !s.usesTriples {
		seedsPerStore = max(min(regionCount/minRegionsPerSeed/storeCount, maxSeedsPerStore), 1)
	}
	var seeds []Seed
	tripleCounts := map[*machine]int{}
	for index, members := range copysets {
		first := slices.MinFunc(members.stores, compareLocations).machine
		for _, seed := range planCopysetSeeds(members, table, seedsPerStore) {
			seed.copysetIndex, seed.lane = index, tripleCounts[first]%laneCount
			seeds = append(seeds, seed)
		}
		tripleCounts[first]++
	}

	// The remainder goes to the copysets that have least of the other tables.
	getOtherLoad := func(seed Seed) int {
		counts := copysets[seed.copysetIndex].replicaCounts
		return counts[allTables] - counts[table]
	}
	slices.SortStableFunc(seeds, func(a, b Seed) int {
		return cmp.Or(cmp.Compare(a.rank, b.rank), cmp.Compare(getOtherLoad(a), getOtherLoad(b)))
	})
	for i := range seeds {
		seeds[i].RegionCount = (regionCount + len(seeds) - 1 - i) / len(seeds)
	}
	seeds = seeds[:min(len(seeds), regionCount)]
	slices.SortFunc(seeds, func(a, b Seed) int {
		return cmp.Or(cmp.Compare(a.rank, b.rank), cmp.Compare(a.lane, b.lane), cmp.Compare(a.copysetIndex, b.copysetIndex))
	})
	for i, seed := range seeds {
		if i == 0 || s.usesTriples && (seed.rank != seeds[i-1].rank || seed.lane != seeds[i-1].lane) {
			branches = append(branches, nil)
		}
		branches[len(branches)-1] = append(branches[len(branches)-1], seed)
	}
	return branches
}

// PlanCopy returns seeds with one region for each of templateIDs, on the stores and with the leader of that one.
// A template that is gone or is being moved counts as its neighbor. The result is empty if that applies to all.
func (s *Scheduler) PlanCopy(templateIDs []uint64) (seeds []Seed) {
	regionCount := 0
	for _, id := range templateIDs {
		regionCount++
		if template := s.regions[protocol.RegionID(id)]; template != nil && template.leader != nil && len(template.stores) == ReplicaCount {
			if last := len(seeds) - 1; last < 0 || seeds[last].leader != template.leader || !slices.Equal(seeds[last].stores, template.stores) {
				seeds = append(seeds, Seed{stores: slices.Clone(template.stores), leader: template.leader})
			}
		}
		if last := len(seeds) - 1; last >= 0 {
			seeds[last].RegionCount, regionCount = seeds[last].RegionCount+regionCount, 0
		}
	}
	return seeds
}

// planCopysetSeeds returns seeds whose replicas and leaders are even within the copyset.
func planCopysetSeeds(members *copyset, table keys.TableID, seedsPerStore int) []Seed {
	receivers := slices.DeleteFunc(slices.Clone(members.stores), func(store *store) bool { return !store.acceptsReplicas() })
	var plannedCounts [loadKindCount]map[*store]int
	for kind := range plannedCounts {
		plannedCounts[kind] = map[*store]int{}
	}
	compare := func(a, b *store, kind loadKind) int {
		getOtherLoad := func(store *store) int { return store.countRegions(kind, allTables) - store.countRegions(kind, table) }
		return cmp.Or(cmp.Compare(plannedCounts[kind][a], plannedCounts[kind][b]), cmp.Compare(getOtherLoad(a), getOtherLoad(b)), cmp.Compare(a.ID, b.ID))
	}
	seeds := make([]Seed, seedsPerStore*len(receivers))
	for rank := range seeds {
		leader := slices.MinFunc(receivers, func(a, b *store) int { return compare(a, b, leaderLoad) })
		stores := []*store{leader}
		for candidates := removeStore(receivers, leader); len(stores) < ReplicaCount; {
			added := slices.MinFunc(candidates, func(a, b *store) int {
				// A store that has led fewer seeds has more replicas to come.
				getShare := func(store *store) int { return plannedCounts[replicaLoad][store] - plannedCounts[leaderLoad][store] }
				return cmp.Or(cmp.Compare(countConflicts(a, stores), countConflicts(b, stores)), cmp.Compare(getShare(a), getShare(b)),
					cmp.Compare(plannedCounts[leaderLoad][a], plannedCounts[leaderLoad][b]), compare(a, b, replicaLoad))
			})
			stores, candidates = append(stores, added), removeStore(candidates, added)
		}
		for _, store := range stores {
			plannedCounts[replicaLoad][store]++
		}
		plannedCounts[leaderLoad][leader]++
		seeds[rank] = Seed{stores: stores, leader: cmp.Or(members.findSoleLeader(), leader), rank: rank}
	}
	return seeds
}

// ForceSeed starts to give the region the seed's stores and leader. It returns nil if the region has them
// already or is disputed, or if one of them can no longer take it.
func (s *Scheduler) ForceSeed(id protocol.RegionID, seed Seed) (*Operator, error) {
	region, err := s.findFreeRegion(id)
	if err != nil {
		return nil, err
	}
	isPlaced := region.leader == seed.leader && countStores(seed.stores, func(store *store) bool { return slices.Contains(region.stores, store) }) == ReplicaCount
	if isPlaced || region.isDisputed() || slices.ContainsFunc(seed.stores, func(store *store) bool { return !store.isLive() || !store.acceptsReplicas() }) {
		return nil, nil
	}
	return s.reserve(newOperator(PurposeForced, newTargetWithLeader(region, seed.stores, seed.leader))), nil
}
