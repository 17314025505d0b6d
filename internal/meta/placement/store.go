package placement

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"time"

	"tessel/internal/keys"
	"tessel/internal/protocol"
)

// StoreState is a store's availability.
type StoreState uint8

const (
	// StoreSuspect has missed heartbeats. It keeps its replicas and gets no new ones.
	StoreSuspect StoreState = iota
	// StoreLive sends heartbeats.
	StoreLive
	// StoreDown has been silent for long, or was replaced. Its replicas are rebuilt elsewhere.
	StoreDown
	// StoreDraining runs, but is about to stop. It gives up its leaders, keeps its replicas and gets no new ones.
	StoreDraining
	// StoreDecommissioning runs, and its replicas move elsewhere.
	StoreDecommissioning
)

// StoreInfo describes a store.
type StoreInfo struct {
	ID      protocol.NodeID
	Zone    string
	Machine string
	// Copyset is 0 until the store is assigned to one. Until then it gets no replicas.
	Copyset CopysetID
	State   StoreState
	// IsDiskFull makes the regions of a live store refuse rows, so its replicas move.
	IsDiskFull bool
	// MayReturn is set for a store that is down only because it is silent: it is neither replaced nor decommissioned.
	MayReturn bool
	// IsCatchingUp is set while some replicas of a restarted store do not count in quorums yet.
	IsCatchingUp bool
	// CoreCount is that of the machine, or 0 if it is unknown.
	CoreCount int
}

// loadKind selects one of the quantities that are balanced.
type loadKind uint8

const (
	replicaLoad loadKind = iota
	leaderLoad
	loadKindCount
)

// load is the set of regions that count for a store.
type load struct {
	// byTable has no empty set.
	byTable map[keys.TableID]map[*region]struct{}
	total   int
}

type store struct {
	StoreInfo
	// quarantines is the node with its quarantined spans, or nil.
	quarantines *protocol.Node
	// copyset is nil while the store is unassigned or not live.
	copyset *copyset
	machine *machine
	disk    diskSpace
	// ownCoreCount is the store's share of CoreCount, which may be 0.
	ownCoreCount int
	// isFollowerOnly is set if another store of its triple is to lead all their regions.
	isFollowerOnly bool
	loads          [loadKindCount]load
	// isSlow is set while the store refuses leaderships.
	isSlow bool
	// isLastChoice is set by RecordUnreachable, until lastChoicePeriod ends.
	isLastChoice     bool
	lastChoicePeriod exclusion
	// deposition starts when the store loses a leadership without an operator. heartbeatTime is that of its last heartbeat.
	deposition    exclusion
	heartbeatTime time.Time
	// returnTime is that of the last heartbeat that has followed a silence of settlingTime.
	returnTime time.Time
	// loadReportTime is when the last report of a hot region arrived.
	loadReportTime time.Time
	activity       activitySample
	// operatorCounts counts the running operators that occupy the store, by kind of limit.
	operatorCounts [limitKindCount]int
}

func (s *store) isLive() bool { return s.State == StoreLive }

func (s *store) acceptsReplicas() bool {
	return !s.IsDiskFull && !s.disk.lacksSpace && !s.machine.isUnreachable && !s.machine.isDedicated
}

func (s *store) isQuarantined(region *region) bool {
	return s.quarantines.HasQuarantinedReplica(region.Region.Span)
}

// isLeaving reports whether the store still votes, but is to lead nothing.
func (s *store) isLeaving() bool { return s.State == StoreDraining || s.State == StoreDecommissioning }

// countRegions returns the store's load from table, or from all tables if table is allTables.
func (s *store) countRegions(kind loadKind, table keys.TableID) int {
	if table == allTables {
		return s.loads[kind].total
	}
	return len(s.loads[kind].byTable[table])
}

// iterateRegions yields the regions that countRegions counts, starting at a random one.
func (s *store) iterateRegions(kind loadKind, table keys.TableID) iter.Seq[*region] {
	if table != allTables {
		return maps.Keys(s.loads[kind].byTable[table])
	}
	return func(yield func(*region) bool) {
		for _, regions := range s.loads[kind].byTable {
			for region := range regions {
				if !yield(region) {
					return
				}
			}
		}
	}
}

// compareLoads orders stores by their load from table, and then by their total load.
func compareLoads(a, b *store, kind loadKind, table keys.TableID) int {
	return cmp.Or(
		cmp.Compare(a.countRegions(kind, table), b.countRegions(kind, table)),
		cmp.Compare(a.loads[kind].total, b.loads[kind].total),
	)
}

func (s *store) addLoad(kind loadKind, region *region) {
	load := &s.loads[kind]
	if load.byTable[region.table] == nil {
		load.byTable[region.table] = newRegionSet()
	}
	load.byTable[region.table][region] = struct{}{}
	load.total++
	if kind == replicaLoad {
		s.copyset.addReplicas(region.table, 1)
	}
}

func (s *store) removeLoad(kind loadKind, region *region) {
	load := &s.loads[kind]
	delete(load.byTable[region.table], region)
	if len(load.byTable[region.table]) == 0 {
		delete(load.byTable, region.table)
	}
	load.total--
	if kind == replicaLoad {
		s.copyset.addReplicas(region.table, -1)
	}
}

func newRegionSet() map[*region]struct{} { return map[*region]struct{}{} }

// getStore returns the store with the ID. A store that SetStore has not described is suspect.
func (s *Scheduler) getStore(id protocol.NodeID) *store {
	found := s.stores[id]
	if found == nil {
		found = &store{StoreInfo: StoreInfo{ID: id}, machine: &machine{capacity: 1}}
		for kind := range found.loads {
			found.loads[kind].byTable = map[keys.TableID]map[*region]struct{}{}
		}
		s.stores[id] = found
	}
	return found
}

// SetStore adds or updates a store.
func (s *Scheduler) SetStore(info StoreInfo) {
	changed := s.getStore(info.ID)
	previous := changed.StoreInfo
	if previous.IsCatchingUp = info.IsCatchingUp; previous == info {
		changed.StoreInfo = info
		return
	}
	s.leaveCopyset(changed)
	changed.StoreInfo = info
	s.joinCopyset(changed)

	hasReturned := changed.isLive() && previous.State != StoreLive
	if info.State == StoreDown || changed.isLeaving() || hasReturned || info.IsDiskFull || info.Copyset != previous.Copyset {
		s.checkRegionsOf(changed)
	}
	s.hasStoreChanged, s.isLayoutStale = true, true
	s.needsAssignment = s.needsAssignment || previous.State != info.State
}

func (s *Scheduler) checkRegionsOf(member *store) {
	for region := range member.iterateRegions(replicaLoad, allTables) {
		s.scheduleCheck(region, urgent)
	}
}

// refreshStores updates what is derived from all stores together.
func (s *Scheduler) refreshStores() {
	if s.isLayoutStale {
		// The layout outlasts an outage: otherwise it would change twice while the stores of a zone return one by one.
		isCounted := func(counted *store) bool {
			return counted.isMember() || counted.MayReturn && counted.loads[replicaLoad].total > 0
		}
		s.isLayoutStale, s.usesTriples = false, fitsTriples(s.selectStoresIf(isCounted))
		s.copysetRing = slices.Sorted(maps.Keys(s.copysets))
		s.assignMachines()
		s.assignCores()
		s.concentrateLeaders()
	}
}

// SetQuarantines records which replicas of the store are quarantined.
func (s *Scheduler) SetQuarantines(node *protocol.Node) { s.getStore(node.ID()).quarantines = node }

// SetSlow records whether the store refuses leaderships. It ignores other nodes.
func (s *Scheduler) SetSlow(id protocol.NodeID, isSlow bool) {
	if store := s.stores[id]; store != nil && store.isSlow != isSlow {
		store.isSlow = isSlow
		for table := range store.loads[replicaLoad].byTable {
			s.markUnbalanced(store, table)
		}
	}
}

// IsSlow returns the last value of SetSlow.
func (s *Scheduler) IsSlow(id protocol.NodeID) bool {
	return s.stores[id] != nil && s.stores[id].isSlow
}

// ListSpans returns the key ranges in which the store is a voter, and stays one after the running operators.
func (s *Scheduler) ListSpans(id protocol.NodeID) (spans []keys.Span) {
	if store := s.stores[id]; store != nil {
		for region := range store.iterateRegions(replicaLoad, allTables) {
			if slices.Contains(region.Region.Voters, id) {
				spans = append(spans, region.Region.Span)
			}
		}
	}
	return spans
}

// listEligibleStores returns the stores that may receive replicas.
func (s *Scheduler) listEligibleStores() []*store {
	return s.selectStoresIf(func(candidate *store) bool { return candidate.copyset != nil })
}

func (s *Scheduler) selectStoresIf(isSelected func(*store) bool) []*store {
	selected := make([]*store, 0, len(s.stores))
	for _, candidate := range s.stores {
		if isSelected(candidate) {
			selected = append(selected, candidate)
		}
	}
	return selected
}
