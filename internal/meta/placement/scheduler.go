package placement

import (
	"slices"
	"time"

	"github.com/tidwall/btree"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/routing"
)

const (
	// ReplicaCount is the number of replicas of a region in a cluster with at least as many stores.
	ReplicaCount = 3

	// allTables stands for the sum over all tables. It is not a valid table ID.
	allTables = keys.MaxTableID + 1
	// maxCheckCount bounds the regions that one call of Schedule checks.
	maxCheckCount = 2000
	// minMergeAge is how long a region's key range is stable before it merges by itself. Its reported
	// size has settled by then.
	minMergeAge = 10 * time.Second
)

// urgent is the check time that precedes all others.
var urgent = time.Unix(0, 0)

// RegionInfo describes a region.
type RegionInfo struct {
	Region    *routing.Region
	SizeBytes uint64
	// MergeHoldEnd is the time before which the region is not merged automatically.
	MergeHoldEnd time.Time
}

type region struct {
	RegionInfo
	// table is the table of the region's start key.
	table keys.TableID
	// stores and leader are where the region counts as load: the target of its operator while it has
	// one, and otherwise its route. leader may be nil.
	stores []*store
	leader *store
	// operator is the running operator, or nil.
	operator *Operator
	// checkTime is the region's key in Scheduler.checks, or zero.
	checkTime time.Time
	// wait is nil unless the region is in Scheduler.waiting.
	wait *regionWait
	// spanChangeTime is when the key range last changed, and spanEpoch the epoch that it had then.
	spanChangeTime time.Time
	spanEpoch      protocol.Epoch
	// retryTime, after a failed operator, delays the next. pinEnd, after a forced one or one by load, delays balancing.
	retryTime, pinEnd time.Time
	// leaderPinEnd, after a forced transfer, keeps the leadership from the sole leader of a triple.
	leaderPinEnd time.Time
	// shedBy is the last machine that has shed the region, or nil.
	shedBy *machine
}

// Scheduler is not safe for concurrent use.
type Scheduler struct {
	table           *routing.Table
	regionSizeBytes uint64
	// largestRegionBytes is the highest size that any region has had, up to regionSizeBytes.
	largestRegionBytes uint64
	droppedSpans       keys.SpanSet

	stores   map[protocol.NodeID]*store
	copysets map[CopysetID]*copyset
	machines map[machineKey]*machine
	// copysetRing has the keys of copysets in ascending order, unless isLayoutStale.
	copysetRing []CopysetID
	// zoneOutages has the zones whose silent stores keep their replicas, by name.
	zoneOutages map[string]*zoneOutage
	// lastChoices has the stores with isLastChoice.
	lastChoices []*store
	// usesTriples tells whether copysets have ReplicaCount members. It and the stores' machines are out of date while isLayoutStale.
	usesTriples, isLayoutStale bool
	needsAssignment            bool
	leaders                    leaderAssignment

	regions map[protocol.RegionID]*region
	// regionCounts has the number of regions of each table. No value is 0.
	regionCounts map[keys.TableID]int

	// checks holds the regions to check, ordered by checkTime.
	checks *btree.BTreeG[*region]
	// blocked holds the regions to check when any store has changed. Each region is checked when one of its own stores has.
	blocked         map[*region]struct{}
	hasStoreChanged bool
	// minConflicts is a lower bound of sumConflicts for a region on the eligible stores.
	minConflicts int
	// waiting holds the regions to check when a store is below a limit again.
	waiting map[limit][]*region
	// unbalanced holds the scopes to balance.
	unbalanced        map[balanceScope]struct{}
	balancePauseCount int
	// hotRegions holds the regions that have a recent load report.
	hotRegions          map[*region]*heat
	nextHeatBalanceTime time.Time
	// endMoves holds the moves to start in the next call of Schedule.
	endMoves []*endMove
	// meanUtilization is that of the last heatPass.
	meanUtilization  int
	lastSheddingTime time.Time

	// runningCount counts the operators, transferCount those with PurposeBalanceLeader, and sheddingCount those with PurposeShedLoad.
	runningCount, transferCount, sheddingCount int
	// started collects the result of Schedule.
	started []*Operator
}

// NewScheduler returns a scheduler for the regions of table. The caller mirrors each change of
// table with SetRegion or RemoveRegion. Regions split above regionSizeBytes.
func NewScheduler(table *routing.Table, regionSizeBytes uint64) *Scheduler {
	return &Scheduler{
		table:           table,
		regionSizeBytes: regionSizeBytes,
		stores:          map[protocol.NodeID]*store{},
		copysets:        map[CopysetID]*copyset{},
		machines:        map[machineKey]*machine{},
		leaders:         leaderAssignment{stores: map[CopysetID]*store{}},
		zoneOutages:     map[string]*zoneOutage{},
		regions:         map[protocol.RegionID]*region{},
		regionCounts:    map[keys.TableID]int{},
		checks: btree.NewBTreeGOptions(func(a, b *region) bool {
			return a.checkTime.Before(b.checkTime) || (a.checkTime.Equal(b.checkTime) && a.Region.ID < b.Region.ID)
		}, btree.Options{NoLocks: true}),
		blocked:    newRegionSet(),
		waiting:    map[limit][]*region{},
		unbalanced: map[balanceScope]struct{}{},
		hotRegions: map[*region]*heat{},
	}
}

// SetRegion adds or updates a region.
func (s *Scheduler) SetRegion(info RegionInfo, now time.Time) {
	changed := s.regions[info.Region.ID]
	if changed == nil {
		changed = &region{table: keys.DecodeTableID(info.Region.Span.Start)}
		s.regions[info.Region.ID] = changed
		s.regionCounts[changed.table]++
	}
	if changed.Region == nil || !changed.Region.Span.Equal(info.Region.Span) {
		changed.spanChangeTime, changed.spanEpoch = now, info.Region.Epoch
	}
	changed.RegionInfo, s.largestRegionBytes = info, max(s.largestRegionBytes, min(info.SizeBytes, s.regionSizeBytes))
	if changed.operator == nil {
		if former := changed.leader; former != nil && former.ID != info.Region.Leader {
			former.deposition.start(depositionBackoff, now)
		}
		s.placeAtRoute(changed)
	}
	s.scheduleCheck(changed, now)
}

// RemoveRegion removes a region that has merged into another.
func (s *Scheduler) RemoveRegion(id protocol.RegionID) {
	removed := s.regions[id]
	s.assignLoad(removed, nil, nil)
	s.checks.Delete(removed)
	delete(s.blocked, removed)
	delete(s.regions, id)
	if s.regionCounts[removed.table]--; s.regionCounts[removed.table] == 0 {
		delete(s.regionCounts, removed.table)
	}
}

// SetDroppedSpans sets the spans whose data is being deleted. Region boundaries in them serve no purpose.
func (s *Scheduler) SetDroppedSpans(spans keys.SpanSet, now time.Time) {
	for _, span := range spans.Subtract(s.droppedSpans).Spans() {
		for _, dropped := range s.table.Cut(span) {
			if dropped != nil {
				s.scheduleCheck(s.regions[dropped.ID], now)
			}
		}
	}
	s.droppedSpans = spans
}

// Schedule returns the operators to start now. The caller executes each and then calls Finish.
func (s *Scheduler) Schedule(now time.Time) []*Operator {
	s.started = nil
	s.refreshStores()
	if s.hasStoreChanged {
		s.hasStoreChanged = false
		s.updateMinConflicts()
		s.findZoneOutages(now)
		for region := range s.blocked {
			s.scheduleCheck(region, now)
		}
		clear(s.blocked)
		for _, members := range s.copysets {
			for table := range members.replicaCounts {
				s.markUnbalanced(members.stores[0], table)
			}
		}
	}
	s.startEndMoves(now)
	s.expireZoneOutages(now)
	s.refillRepairBudgets(now)
	s.checkWaitingRegions(now)
	for range maxCheckCount {
		next, ok := s.checks.Min()
		if !ok || next.checkTime.After(now) || s.runningCount >= maxRunningCount {
			break
		}
		s.checks.Delete(next)
		next.checkTime = time.Time{}
		s.checkRegion(next, now)
	}
	s.balanceHeat(now)
	s.balance(now)
	s.reassignLeaders(now)
	s.gatherLeaders(now)
	s.shedRegions(now)
	return s.started
}

// scheduleCheck has the region checked at checkTime, unless it is due earlier.
func (s *Scheduler) scheduleCheck(region *region, checkTime time.Time) {
	if !s.isCurrent(region) || (!region.checkTime.IsZero() && !region.checkTime.After(checkTime)) {
		return
	}
	s.checks.Delete(region)
	region.checkTime = checkTime
	s.checks.Set(region)
}

// isCurrent reports whether the region is still in the routing table.
func (s *Scheduler) isCurrent(region *region) bool { return s.regions[region.Region.ID] == region }

func (s *Scheduler) placeAtRoute(region *region) {
	stores := make([]*store, len(region.Region.Voters))
	var leader *store
	for i, id := range region.Region.Voters {
		stores[i] = s.getStore(id)
		if id == region.Region.Leader {
			leader = stores[i]
		}
	}
	s.assignLoad(region, stores, leader)
}

// assignLoad moves the region's load to stores and leader.
func (s *Scheduler) assignLoad(region *region, stores []*store, leader *store) {
	if leader == region.leader && slices.Equal(stores, region.stores) {
		return
	}
	for _, store := range region.stores {
		store.removeLoad(replicaLoad, region)
		s.markUnbalanced(store, region.table)
	}
	if region.leader != nil {
		region.leader.removeLoad(leaderLoad, region)
	}
	region.stores, region.leader = stores, leader
	for _, store := range stores {
		store.addLoad(replicaLoad, region)
		s.markUnbalanced(store, region.table)
	}
	if leader != nil {
		leader.addLoad(leaderLoad, region)
	}
}
