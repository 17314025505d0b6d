package placement

import (
	"cmp"
	"slices"

	"tessel/internal/keys"
	"tessel/internal/protocol"
)

// machineConflictWeight makes one shared machine worse than any number of shared zones in a region.
const machineConflictWeight = ReplicaCount + 1

// countConflicts measures how many failure domains candidate shares with the other stores of group.
func countConflicts(candidate *store, group []*store) int {
	count := 0
	for _, other := range group {
		if other != candidate && other.Zone == candidate.Zone {
			count++
			if other.Machine == candidate.Machine {
				count += machineConflictWeight
			}
		}
	}
	return count
}

func sumConflicts(group []*store) int {
	sum := 0
	for i, member := range group {
		sum += countConflicts(member, group[:i])
	}
	return sum
}

// selectStore returns the candidate outside excluded that shares the fewest failure domains with
// kept, and among those the least loaded. It returns nil if there is none.
func selectStore(candidates, kept, excluded []*store, table keys.TableID) *store {
	var best *store
	for _, candidate := range candidates {
		if !slices.Contains(excluded, candidate) && (best == nil || cmp.Or(
			cmp.Compare(countConflicts(candidate, kept), countConflicts(best, kept)),
			compareLoads(candidate, best, replicaLoad, table),
		) < 0) {
			best = candidate
		}
	}
	return best
}

// selectStores returns the best stores of candidates for a whole region.
func selectStores(candidates []*store, table keys.TableID) []*store {
	var selected []*store
	for range min(ReplicaCount, len(candidates)) {
		selected = append(selected, selectStore(candidates, selected, selected, table))
	}
	return selected
}

// selectLeader returns the live store of stores that leads the fewest regions, or nil.
func selectLeader(stores []*store, table keys.TableID) *store {
	var best *store
	for _, candidate := range stores {
		if candidate.isLive() && (best == nil || compareLoads(candidate, best, leaderLoad, table) < 0) {
			best = candidate
		}
	}
	return best
}

// removeStore returns a copy of stores without removed.
func removeStore(stores []*store, removed *store) []*store {
	return slices.DeleteFunc(slices.Clone(stores), func(other *store) bool { return other == removed })
}

// findHomeCopyset returns the copyset that holds most of the live stores of a region, or nil.
func findHomeCopyset(stores []*store) *copyset {
	var home *store
	homeCount := 0
	for _, candidate := range stores {
		count := 0
		for _, other := range stores {
			if candidate.copyset != nil && other.Copyset == candidate.Copyset {
				count++
			}
		}
		if count > homeCount || (count == homeCount && home != nil && candidate.Copyset < home.Copyset) {
			home, homeCount = candidate, count
		}
	}
	if home == nil {
		return nil
	}
	return home.copyset
}

// replaceInCopyset returns stores with removed replaced by the best other member of their copyset, or nil.
func replaceInCopyset(stores []*store, removed *store, table keys.TableID) []*store {
	home := findHomeCopyset(stores)
	if home == nil {
		return nil
	}
	kept := removeStore(stores, removed)
	if added := selectStore(home.stores, kept, stores, table); added != nil {
		return append(kept, added)
	}
	return nil
}

// SelectInitialStores returns the stores of a new cluster's first region: ReplicaCount of them,
// or all if there are fewer.
func (s *Scheduler) SelectInitialStores() []protocol.NodeID {
	if lightest := s.findLightestCopyset(allTables); lightest != nil {
		return listStoreIDs(selectStores(lightest.stores, allTables))
	}
	return listStoreIDs(selectStores(s.listEligibleStores(), allTables))
}

func listStoreIDs(stores []*store) []protocol.NodeID {
	ids := make([]protocol.NodeID, len(stores))
	for i, store := range stores {
		ids[i] = store.ID
	}
	return ids
}
