package placement

import (
	"cmp"
	"math"
	"slices"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/routing"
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

// updateMinConflicts follows a change of the stores. If they now allow a better placement, it has the regions checked that lack it.
func (s *Scheduler) updateMinConflicts() {
	zones, machines := map[string]bool{}, map[machineKey]bool{}
	for _, store := range s.listEligibleStores() {
		zones[store.Zone], machines[store.getMachineKey()] = true, true
	}
	previous := s.minConflicts
	if s.minConflicts = countSharingPairs(len(zones)) + machineConflictWeight*countSharingPairs(len(machines)); s.minConflicts >= previous {
		return
	}
	for _, region := range s.regions {
		if sumConflicts(region.stores) > s.minConflicts {
			s.blocked[region] = struct{}{}
		}
	}
}

// countSharingPairs returns the fewest pairs of a region's replicas that share one of domainCount failure domains.
func countSharingPairs(domainCount int) (pairCount int) {
	for index := range ReplicaCount {
		pairCount += index / max(domainCount, 1)
	}
	return pairCount
}

// selectStore returns the candidate outside excluded that shares the fewest failure domains with
// kept, and among those the least loaded reachable one. It returns nil if there is none.
func selectStore(candidates, kept, excluded []*store, table keys.TableID) *store {
	var best *store
	for _, candidate := range candidates {
		if candidate.acceptsReplicas() && !slices.Contains(excluded, candidate) && (best == nil || cmp.Or(
			cmp.Compare(countConflicts(candidate, kept), countConflicts(best, kept)),
			cmp.Compare(candidate.getChoiceRank(), best.getChoiceRank()),
			compareLoads(candidate, best, replicaLoad, table),
		) < 0) {
			best = candidate
		}
	}
	return best
}

func (s *store) getChoiceRank() int {
	if s.isLastChoice {
		return 1
	}
	return 0
}

// selectStores returns the best stores of candidates for a whole region.
func selectStores(candidates []*store, table keys.TableID) []*store {
	var selected []*store
	for range min(ReplicaCount, len(candidates)) {
		if added := selectStore(candidates, selected, selected, table); added != nil {
			selected = append(selected, added)
		}
	}
	return selected
}

// selectLeader returns the live store of stores that is fast, is reachable, is meant to lead and leads the fewest regions, or nil.
func selectLeader(region *region, stores []*store, table keys.TableID) *store {
	getRank := func(candidate *store) int {
		switch {
		case candidate.isSlow || candidate.isLastChoice || candidate.machine.isUnreachable:
			return 2
		case !candidate.isMeantToLead(stores):
			return 1
		default:
			return 0
		}
	}
	var best *store
	for _, candidate := range stores {
		if candidate.isLive() && !candidate.isQuarantined(region) &&
			(best == nil || cmp.Or(cmp.Compare(getRank(candidate), getRank(best)), compareLoads(candidate, best, leaderLoad, table)) < 0) {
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

// SelectNextMove returns the voter that the next step from route toward target removes, and the store
// that it adds. Either is 0 if there is none left. It pairs them so that the voters after the step share
// the fewest failure domains: otherwise the loss of one zone between two steps would take the region's
// majority. Among equal pairs, the replica on a machine that lacks CPU time moves first, and the leader's last.
func (s *Scheduler) SelectNextMove(route *routing.Region, target Target) (removedID, addedID protocol.NodeID) {
	voters := make([]*store, len(route.Voters))
	for i, id := range route.Voters {
		voters[i] = s.getStore(id)
	}
	bestCost := math.MaxInt
	for _, removed := range listMoveCandidates(voters, target.stores) {
		for _, added := range listMoveCandidates(target.stores, voters) {
			cost := 3 * sumConflicts(removeStore(append(removeStore(voters, removed), added), nil))
			if removed.getID() == route.Leader {
				cost += 2
			} else if removed != nil && !removed.machine.lacksCPUTime() {
				cost++
			}
			if cost < bestCost {
				bestCost, removedID, addedID = cost, removed.getID(), added.getID()
			}
		}
	}
	return removedID, addedID
}

// listMoveCandidates returns the stores that are not in excluded, or one nil if there are none.
func listMoveCandidates(stores, excluded []*store) []*store {
	candidates := slices.DeleteFunc(slices.Clone(stores), func(candidate *store) bool { return slices.Contains(excluded, candidate) })
	if len(candidates) == 0 {
		return []*store{nil}
	}
	return candidates
}

// getID returns 0 for a nil store.
func (s *store) getID() protocol.NodeID {
	if s == nil {
		return 0
	}
	return s.ID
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
