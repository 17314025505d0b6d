package placement

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"tessel/internal/protocol"
)

const (
	// maxWideClusterSize is the number of stores above which copysets have only ReplicaCount members.
	maxWideClusterSize = 64
	// maxSpareDivisor limits the stores that fit into no triple to this fraction. A cluster whose zones or machines
	// are more uneven keeps wide copysets.
	maxSpareDivisor = 8
	// neighborCopysetCount is the number of triples that take the replicas which cannot stay in their own.
	neighborCopysetCount = 12
	// maxSharedTripleCount is the number of triples that one set of machines gets in a row.
	maxSharedTripleCount = 4
)

// isMember reports whether the store counts toward its copyset.
func (s *store) isMember() bool { return s.State != StoreDown && s.State != StoreDecommissioning }

func (s *Scheduler) listMembers() []*store { return s.selectStoresIf((*store).isMember) }

// fitsTriples reports whether the stores are many, and nearly all can be in triples that span zones and machines.
func fitsTriples(stores []*store) bool {
	zoneSizes, machineSizes := map[machineKey]int{}, map[machineKey]int{}
	for _, store := range stores {
		zoneSizes[machineKey{zone: store.Zone}]++
		machineSizes[store.getMachineKey()]++
	}
	if len(stores) <= maxWideClusterSize {
		return false
	}
	tripleCount := (len(stores) - len(stores)/maxSpareDivisor) / ReplicaCount
	canFill := func(sizes map[machineKey]int) bool {
		maxSharePerTriple, usableCount := (ReplicaCount+len(sizes)-1)/len(sizes), 0
		for _, size := range sizes {
			usableCount += min(size, maxSharePerTriple*tripleCount)
		}
		return usableCount >= ReplicaCount*tripleCount
	}
	return canFill(zoneSizes) && canFill(machineSizes)
}

// storePool holds the stores that are free to join a triple, by machine.
type storePool struct {
	machines []*pooledMachine
	// zoneSizes counts the pool's stores.
	zoneSizes map[string]*int
	// maxConflictCount is that of the best triple among all stores of the cluster.
	maxConflictCount int
}

type pooledMachine struct {
	stores   []*store
	zoneSize *int
}

func newStorePool(stores []*store, maxConflictCount int) *storePool {
	pool := &storePool{zoneSizes: map[string]*int{}, maxConflictCount: maxConflictCount}
	slices.SortFunc(stores, compareLocations)
	for i, store := range stores {
		if pool.zoneSizes[store.Zone] == nil {
			pool.zoneSizes[store.Zone] = new(int)
		}
		*pool.zoneSizes[store.Zone]++
		if i == 0 || stores[i-1].Zone != store.Zone || stores[i-1].Machine != store.Machine {
			pool.machines = append(pool.machines, &pooledMachine{zoneSize: pool.zoneSizes[store.Zone]})
		}
		last := pool.machines[len(pool.machines)-1]
		last.stores = append(last.stores, store)
	}
	return pool
}

func (m *pooledMachine) takeStore() (taken *store) {
	taken, m.stores = m.stores[0], m.stores[1:]
	*m.zoneSize--
	return taken
}

// completeTriple adds stores of the pool to members, and returns the machines that they came from. It changes
// nothing unless it can complete the triple. The largest machines come first, so that they share their triples.
func (p *storePool) completeTriple(members []*store) (triple []*store, sources []*pooledMachine) {
	triple = slices.Clone(members)
	for len(triple) < ReplicaCount {
		var best *pooledMachine
		var bestRank [4]int
		for _, candidate := range p.machines {
			if len(candidate.stores) == 0 {
				continue
			}
			next := candidate.stores[0]
			rank := [...]int{countConflicts(next, triple), -next.CoreCount, -len(candidate.stores), -*candidate.zoneSize}
			if best == nil || slices.Compare(rank[:], bestRank[:]) < 0 {
				best, bestRank = candidate, rank
			}
		}
		if best == nil || sumConflicts(triple)+bestRank[0] > p.maxConflictCount {
			for i, source := range slices.Backward(sources) {
				source.stores = slices.Insert(source.stores, 0, triple[len(members)+i])
				*source.zoneSize++
			}
			return members, nil
		}
		triple, sources = append(triple, best.takeStore()), append(sources, best)
	}
	return triple, sources
}

// takeTriples empties the pool. The stores of a machine get the same partner machines. Those that fit into no triple stay alone.
func (p *storePool) takeTriples() (groups [][]*store) {
	for triple, sources := p.completeTriple(nil); sources != nil; triple, sources = p.completeTriple(nil) {
		groups = append(groups, triple)
		for range maxSharedTripleCount - 1 {
			if slices.ContainsFunc(sources, func(source *pooledMachine) bool { return len(source.stores) == 0 }) {
				break
			}
			triple, _ = (&storePool{machines: sources, maxConflictCount: p.maxConflictCount}).completeTriple(nil)
			if triple != nil {
				groups = append(groups, triple)
			}
		}
	}
	for _, spare := range p.machines {
		for len(spare.stores) > 0 {
			groups = append(groups, []*store{spare.takeStore()})
		}
	}
	return groups
}

// selectCore returns up to ReplicaCount of stores that share few failure domains and have the most replicas, and the others.
func selectCore(stores []*store, maxConflictCount int) (core, others []*store) {
	for others = stores; len(others) > 0 && len(core) < ReplicaCount; {
		next := slices.MinFunc(others, func(a, b *store) int {
			return cmp.Or(cmp.Compare(countConflicts(a, core), countConflicts(b, core)), compareLoads(b, a, replicaLoad, allTables))
		})
		if sumConflicts(core)+countConflicts(next, core) > maxConflictCount {
			break
		}
		core, others = append(core, next), removeStore(others, next)
	}
	return core, others
}

// assignTriples is AssignCopysets for a large cluster. A copyset with replicas keeps its best three members, and
// replaces lost ones by spare stores. Those without replicas form anew when stores join, since a machine's stores join one by one.
func (s *Scheduler) assignTriples() map[protocol.NodeID]CopysetID {
	all, members := s.listMembers(), map[CopysetID][]*store{}
	slices.SortFunc(all, compareLocations)
	for _, store := range all {
		if store.Copyset != 0 || store.isLive() {
			members[store.Copyset] = append(members[store.Copyset], store)
		}
	}
	best, _ := selectCore(all, math.MaxInt)
	free, hasNewStores := members[0], len(members[0]) > 0
	delete(members, 0)
	for id, stores := range members {
		core, others := selectCore(stores, sumConflicts(best))
		if sumLoads(core, replicaLoad, allTables) == 0 && (hasNewStores || len(core) < ReplicaCount) {
			delete(members, id)
			others = stores
		} else {
			members[id] = core
		}
		free = append(free, others...)
	}
	pool := newStorePool(s.assignSuccessors(members, free), sumConflicts(best))
	for _, id := range slices.Sorted(maps.Keys(members)) {
		members[id], _ = pool.completeTriple(members[id])
	}
	var lastID CopysetID
	for _, store := range s.stores {
		lastID = max(lastID, store.Copyset)
	}
	for _, group := range pool.takeTriples() {
		id := group[0].Copyset
		if id == 0 || members[id] != nil || slices.ContainsFunc(group, func(store *store) bool { return store.Copyset != id }) {
			lastID++
			id = lastID
		}
		members[id] = group
	}
	return listChangedAssignments(members)
}

// assignSuccessors gives the position of a store that is down to one of free on its machine, and returns the others.
// Machines that return with empty disks thereby keep their partners, however many triples are incomplete.
func (s *Scheduler) assignSuccessors(members map[CopysetID][]*store, free []*store) []*store {
	for _, lost := range slices.SortedFunc(slices.Values(s.selectStoresIf(func(candidate *store) bool { return candidate.State == StoreDown })), compareLocations) {
		index := slices.IndexFunc(free, func(candidate *store) bool { return candidate.getMachineKey() == lost.getMachineKey() })
		if triple := members[lost.Copyset]; index >= 0 && len(triple) == ReplicaCount-1 && countConflicts(free[index], triple) == 0 {
			members[lost.Copyset] = append(triple, free[index])
			free = slices.Delete(free, index, index+1)
		}
	}
	return free
}

// listNeighborStores returns the stores of the copysets that follow home in the ring of their IDs.
func (s *Scheduler) listNeighborStores(home *copyset) (stores []*store) {
	s.refreshStores()
	ids := s.copysetRing
	index, _ := slices.BinarySearch(ids, home.stores[0].Copyset)
	for i := range min(neighborCopysetCount, len(ids)-1) {
		stores = append(stores, s.copysets[ids[(index+1+i)%len(ids)]].stores...)
	}
	return stores
}

// selectNeighborTriple returns the stores of the lightest neighbor that can take a healthy region whole, or nil.
func (s *Scheduler) selectNeighborTriple(region *region) []*store {
	home := findHomeCopyset(region.stores)
	if !s.usesTriples || home == nil || !region.isHealthy() {
		return nil
	}
	candidates := slices.DeleteFunc(s.listNeighborStores(home), func(store *store) bool {
		return !s.acceptsLoad(store.copyset) || !store.copyset.acceptsRegions() && !store.copyset.hasSubstitute()
	})
	if len(candidates) == 0 {
		return nil
	}
	lightest := slices.MinFunc(candidates, func(a, b *store) int {
		return cmp.Or(compareSaturation(a.copyset, b.copyset), compareLoads(a, b, replicaLoad, region.table))
	})
	return selectStores(s.listLoadStores(lightest.copyset, region), region.table)
}
