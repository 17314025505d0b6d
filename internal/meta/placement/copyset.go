package placement

import (
	"cmp"
	"maps"
	"slices"

	"tessel/internal/keys"
	"tessel/internal/protocol"
)

// CopysetID identifies a copyset. Zero means none.
type CopysetID uint32

// maxCopysetSize is the number of stores above which a copyset is divided in two.
const maxCopysetSize = 11

// copyset holds the live members of one copyset.
type copyset struct {
	// stores is not empty.
	stores []*store
	// replicaCounts sums the members' replicas by table, and under allTables. No value is 0.
	replicaCounts map[keys.TableID]int
	// receiver is the triple to which this one has last shed regions, or nil.
	receiver *copyset
	// substitute is the store that takes the replicas of a lost member while most triples lack one, or nil.
	substitute *store
}

// addReplicas does nothing on a nil copyset.
func (c *copyset) addReplicas(table keys.TableID, count int) {
	if c == nil {
		return
	}
	for _, key := range [...]keys.TableID{table, allTables} {
		if c.replicaCounts[key] += count; c.replicaCounts[key] == 0 {
			delete(c.replicaCounts, key)
		}
	}
}

// listStores returns none for a nil copyset.
func (c *copyset) listStores() []*store {
	if c == nil {
		return nil
	}
	return c.stores
}

func (c *copyset) acceptsRegions() bool {
	return countStores(c.stores, (*store).acceptsReplicas) >= ReplicaCount
}

// compareSaturation orders copysets by their stores on machines that lack CPU time.
func compareSaturation(a, b *copyset) int {
	isSaturated := func(member *store) bool { return member.machine.lacksCPUTime() }
	return cmp.Compare(countStores(a.stores, isSaturated), countStores(b.stores, isSaturated))
}

// hasFullMachine reports whether a member lacks the CPU time to copy cold regions. c may be nil.
func (c *copyset) hasFullMachine() bool {
	return slices.ContainsFunc(c.listStores(), func(member *store) bool { return member.machine.busyShare >= urgentBusyShare })
}

func (c *copyset) getMeanLoad(table keys.TableID) float64 {
	return float64(c.replicaCounts[table]) / float64(len(c.stores))
}

func (s *Scheduler) joinCopyset(member *store) {
	if !member.isLive() || member.Copyset == 0 {
		return
	}
	if s.copysets[member.Copyset] == nil {
		s.copysets[member.Copyset] = &copyset{replicaCounts: map[keys.TableID]int{}}
	}
	member.copyset = s.copysets[member.Copyset]
	member.copyset.stores, member.copyset.substitute = append(member.copyset.stores, member), nil
	for table, regions := range member.loads[replicaLoad].byTable {
		member.copyset.addReplicas(table, len(regions))
	}
}

func (s *Scheduler) leaveCopyset(member *store) {
	if member.copyset == nil {
		return
	}
	for table, regions := range member.loads[replicaLoad].byTable {
		member.copyset.addReplicas(table, -len(regions))
	}
	member.copyset.stores = slices.DeleteFunc(member.copyset.stores, func(other *store) bool { return other == member })
	if len(member.copyset.stores) == 0 {
		delete(s.copysets, member.Copyset)
	}
	member.copyset = nil
}

// findLightestCopyset returns the copyset with the lowest mean load from table among those that can
// hold a region, or nil. It avoids saturated machines.
func (s *Scheduler) findLightestCopyset(table keys.TableID) *copyset {
	return s.selectLightestCopyset(table, (*copyset).acceptsRegions)
}

func (s *Scheduler) selectLightestCopyset(table keys.TableID, isCandidate func(*copyset) bool) *copyset {
	var lightest *copyset
	for _, candidate := range s.copysets {
		if isCandidate(candidate) && (lightest == nil || cmp.Or(
			compareSaturation(candidate, lightest),
			cmp.Compare(candidate.getMeanLoad(table), lightest.getMeanLoad(table)),
			cmp.Compare(candidate.getMeanLoad(allTables), lightest.getMeanLoad(allTables)),
		) < 0) {
			lightest = candidate
		}
	}
	return lightest
}

// AssignCopysets returns the copysets of the live stores that have none, and of the stores whose
// copyset has grown too large. The caller records them and passes them back through SetStore.
func (s *Scheduler) AssignCopysets() map[protocol.NodeID]CopysetID {
	s.needsAssignment = false
	if s.refreshStores(); s.usesTriples {
		return s.assignTriples()
	}
	members := map[CopysetID][]*store{}
	var unassigned []*store
	var lastID CopysetID
	for _, store := range slices.SortedFunc(maps.Values(s.stores), compareLocations) {
		lastID = max(lastID, store.Copyset)
		if store.Copyset == 0 && store.isLive() {
			unassigned = append(unassigned, store)
		} else if store.Copyset != 0 && store.isMember() {
			members[store.Copyset] = append(members[store.Copyset], store)
		}
	}
	if len(members) == 0 {
		lastID++
		members[lastID], unassigned = unassigned, nil
	}
	pending := slices.Sorted(maps.Keys(members))
	for _, store := range unassigned {
		// Among the copysets with the fewest stores in this zone, the largest has the most uneven zones.
		id := slices.MinFunc(pending, func(a, b CopysetID) int {
			return cmp.Or(
				cmp.Compare(countInZone(members[a], store.Zone), countInZone(members[b], store.Zone)),
				cmp.Compare(len(members[b]), len(members[a])),
				cmp.Compare(countConflicts(store, members[a]), countConflicts(store, members[b])),
			)
		})
		members[id] = append(members[id], store)
	}

	for len(pending) > 0 {
		id := pending[0]
		if len(members[id]) > maxCopysetSize {
			lastID++
			members[id], members[lastID] = divideStores(members[id])
			pending = append(pending, lastID)
			continue
		}
		pending = pending[1:]
	}
	return listChangedAssignments(members)
}

// NeedsAssignment reports whether a store has joined, left or returned since the last AssignCopysets. A spread relies on the
// copysets, and delays it.
func (s *Scheduler) NeedsAssignment() bool {
	s.refreshStores()
	return s.needsAssignment && s.usesTriples && s.balancePauseCount == 0
}

func listChangedAssignments(members map[CopysetID][]*store) map[protocol.NodeID]CopysetID {
	assignments := map[protocol.NodeID]CopysetID{}
	for id, stores := range members {
		for _, store := range stores {
			if store.Copyset != id {
				assignments[store.ID] = id
			}
		}
	}
	return assignments
}

func countInZone(stores []*store, zone string) int {
	count := 0
	for _, store := range stores {
		if store.Zone == zone {
			count++
		}
	}
	return count
}

// divideStores divides each zone and each machine evenly between two halves. If every region has a
// replica in every zone, a zone with fewer stores than the others overloads them, so the odd store of
// each zone then goes to the same half.
func divideStores(stores []*store) (first, second []*store) {
	slices.SortFunc(stores, compareLocations)
	zoneCount := len(slices.CompactFunc(slices.Clone(stores), func(a, b *store) bool { return a.Zone == b.Zone }))
	isFirst := false
	for i, store := range stores {
		startsZone := i == 0 || store.Zone != stores[i-1].Zone
		if isFirst = !isFirst || (startsZone && zoneCount <= ReplicaCount); isFirst {
			first = append(first, store)
		} else {
			second = append(second, store)
		}
	}
	return first, second
}

func compareLocations(a, b *store) int {
	return cmp.Or(cmp.Compare(a.Zone, b.Zone), cmp.Compare(a.Machine, b.Machine), cmp.Compare(a.ID, b.ID))
}
