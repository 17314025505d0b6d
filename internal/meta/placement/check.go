package placement

import (
	"cmp"
	"slices"
	"time"

	"tessel/internal/keys"
	"tessel/internal/routing"
)

// mergeSizeDivisor limits the result of an automatic merge to this fraction of the region size. A
// split leaves halves, so the gap between the two keeps a region from alternating.
const mergeSizeDivisor = 4

// growthWindow is how long after a split the last region of a table counts as growing.
const growthWindow = time.Second

// checkRegion starts the repair or merge that the region needs, if any.
func (s *Scheduler) checkRegion(region *region, now time.Time) {
	if region.operator != nil {
		return // Finish schedules the next check.
	}
	if region.retryTime.After(now) {
		s.scheduleCheck(region, region.retryTime)
		return
	}
	if region.pinEnd.After(now) {
		s.scheduleCheck(region, region.pinEnd)
	} else {
		for _, store := range region.stores {
			s.markUnbalanced(store, region.table)
		}
	}
	if region.leader != nil && region.leader.isLeaving() {
		if successor := selectLeader(region, region.stores, region.table); successor != nil {
			s.startOrWait(newOperator(PurposeDrain, newTargetWithLeader(region, region.stores, successor)))
			return
		}
	}
	if stores := s.planRepair(region); stores != nil {
		s.startOrWait(s.newRepairOperator(region, stores))
		return
	}
	if stores := s.planReturnToPair(region); stores != nil {
		s.startOrWait(newOperator(PurposeRepair, newTarget(region, stores)))
		return
	}
	needsReplacement := slices.ContainsFunc(region.stores, func(member *store) bool {
		return s.isLost(member) || member.State == StoreDecommissioning || member.IsDiskFull
	})
	if needsReplacement || len(region.stores) < ReplicaCount || sumConflicts(region.stores) > s.minConflicts || !isInOneCopyset(region.stores) {
		s.blocked[region] = struct{}{}
	}
	if s.checkGrowingEnd(region, now) {
		return
	}
	if !s.checkMerge(region, s.findRegion(s.table.Find(region.Region.Span.End)), now) {
		s.checkMerge(s.findRegion(s.table.FindEndingAt(region.Region.Span.Start)), region, now)
	}
}

// checkGrowingEnd moves the last region of a table right after a split, if its stores have too much
// of the table, and reports whether it does. A table with increasing keys grows there, so this one
// move spares the moves of all regions that will split off it. It does not wait for the limits, which
// those moves would use up.
func (s *Scheduler) checkGrowingEnd(region *region, now time.Time) bool {
	isLast := region.Region.Span.Contains(keys.Span{Start: region.Region.Span.Start, End: keys.TableSpan(region.table).End})
	if !isLast || s.balancePauseCount > 0 || now.Sub(region.spanChangeTime) > growthWindow || !region.isIdle(now) || region.pinEnd.After(now) || s.usesTriples && s.isPlacedByLoad(region, now) {
		return false
	}
	lightest := s.findLightestCopyset(region.table)
	if lightest == nil {
		return false
	}
	stores := selectStores(lightest.stores, region.table)
	pass := balancePass{scheduler: s, kind: replicaLoad, table: region.table, now: now}
	if !pass.isBetterPlacement(region, region.stores, stores, stores) {
		return false
	}
	s.started = append(s.started, s.reserve(newOperator(PurposeBalanceReplica, newTarget(region, stores))))
	return true
}

func (s *Scheduler) findRegion(route *routing.Region) *region {
	if route == nil {
		return nil
	}
	return s.regions[route.ID]
}

// isHealthy reports whether all of the region's stores are live, with replicas that are neither quarantined nor disputed.
func (r *region) isHealthy() bool {
	return !r.isDisputed() && !slices.ContainsFunc(r.stores, func(s *store) bool { return !s.isLive() || s.isQuarantined(r) })
}

// isDisputed reports whether any replica may be the only complete one, so that none may be moved.
func (r *region) isDisputed() bool { return r.Region.Route.Region.IsDisputed }

// isIdle reports whether an optional operator may start on the region.
func (r *region) isIdle(now time.Time) bool { return r.isUnoccupied(now) && r.isHealthy() }

func (r *region) isUnoccupied(now time.Time) bool {
	return r.operator == nil && !r.retryTime.After(now) && r.leader != nil
}

func countStores(stores []*store, isCounted func(*store) bool) int {
	count := 0
	for _, store := range stores {
		if isCounted(store) {
			count++
		}
	}
	return count
}

// planRepair returns the region's stores after the next step of its repair, or nil if it needs
// none or none is possible.
func (s *Scheduler) planRepair(region *region) []*store {
	stores := region.stores
	if 2*(countStores(stores, (*store).isLive)+countStores(stores, (*store).isLeaving)) <= len(stores) {
		return nil
	}
	if len(stores) > ReplicaCount {
		return removeStore(stores, selectWorstStore(stores, region.table))
	}
	kept := stores
	isReplaceable := func(member *store) bool { return s.isLost(member) && (!member.MayReturn || !region.isDisputed()) }
	if index := slices.IndexFunc(stores, isReplaceable); index >= 0 {
		kept = removeStore(stores, stores[index])
	} else if index = slices.IndexFunc(stores, func(store *store) bool { return store.State == StoreDecommissioning }); index >= 0 && !region.isDisputed() {
		kept = removeStore(stores, stores[index])
	}
	if len(kept) < ReplicaCount {
		if added := s.selectAdditionalStore(region, kept); added != nil {
			return append(slices.Clone(kept), added)
		}
	} else if relieved := s.replaceFullStore(region); relieved != nil {
		return relieved
	} else if improved := s.improvePlacement(region); improved != nil && !region.isDisputed() {
		return improved
	}
	if region.Region.Route.Region.HasUnfinishedChange() {
		return stores
	}
	return nil
}

// replaceFullStore returns the region's stores after a move off a full disk, or nil if it needs none or each would join two replicas.
func (s *Scheduler) replaceFullStore(region *region) []*store {
	for _, full := range region.stores {
		if !full.IsDiskFull || !region.isHealthy() {
			continue
		}
		kept := removeStore(region.stores, full)
		if added := s.selectAdditionalStore(region, kept); added != nil && countConflicts(added, kept) <= countConflicts(full, kept) {
			return append(kept, added)
		}
	}
	return nil
}

// selectAdditionalStore returns the store without a replica of the region that shares the fewest failure domains with kept.
// It prefers the region's copyset, and then the neighbors of a triple, which bounds the peers of its members.
func (s *Scheduler) selectAdditionalStore(region *region, kept []*store) *store {
	home := findHomeCopyset(region.stores)
	preferred := selectStore(home.listStores(), kept, region.stores, region.table)
	isOptimal := func(added *store) bool {
		return added != nil && sumConflicts(kept)+countConflicts(added, kept) <= s.minConflicts
	}
	replaceIfBetter := func(candidates []*store) {
		if best := selectStore(candidates, kept, region.stores, region.table); preferred == nil || best != nil && countConflicts(best, kept) < countConflicts(preferred, kept) {
			preferred = best
		}
	}
	if !isOptimal(preferred) && home != nil && s.usesTriples {
		replaceIfBetter(s.listReceiverStores(home))
	}
	if !isOptimal(preferred) {
		replaceIfBetter(s.listEligibleStores())
	}
	return preferred
}

func isInOneCopyset(stores []*store) bool {
	return !slices.ContainsFunc(stores, func(other *store) bool { return other.Copyset != stores[0].Copyset })
}

func selectWorstStore(stores []*store, table keys.TableID) *store {
	home := findHomeCopyset(stores)
	rank := func(store *store) int {
		switch {
		case !store.isLive():
			return 2
		case store.copyset != home:
			return 1
		default:
			return 0
		}
	}
	return slices.MaxFunc(stores, func(a, b *store) int {
		return cmp.Or(
			cmp.Compare(rank(a), rank(b)),
			cmp.Compare(countConflicts(a, stores), countConflicts(b, stores)),
			compareLoads(a, b, replicaLoad, table),
		)
	})
}

// improvePlacement returns the region's stores after a move that separates two replicas, or that brings
// one into the region's copyset and joins none, or nil.
func (s *Scheduler) improvePlacement(region *region) []*store {
	stores, conflicts := region.stores, sumConflicts(region.stores)
	if !region.isHealthy() || (conflicts <= s.minConflicts && isInOneCopyset(stores)) {
		return nil
	}
	home, worst := findHomeCopyset(stores), selectWorstStore(stores, region.table)
	for _, removed := range append([]*store{worst}, removeStore(stores, worst)...) {
		kept := removeStore(stores, removed)
		added := s.selectAdditionalStore(region, kept)
		if added == nil {
			return nil
		}
		improved := append(kept, added)
		if change := sumConflicts(improved) - conflicts; change < 0 || (change == 0 && removed.copyset != home && added.copyset == home) {
			return improved
		}
	}
	return nil
}

// checkMerge reports whether the neighbors left and right, which may be nil, merge now.
func (s *Scheduler) checkMerge(left, right *region, now time.Time) bool {
	if left == nil || right == nil || left.SizeBytes+right.SizeBytes > s.regionSizeBytes/mergeSizeDivisor {
		return false
	}
	if s.isHot(left) || s.isHot(right) {
		return false // The region is checked when it has cooled.
	}
	boundary := right.Region.Span.Start
	isDropped := s.droppedSpans.Contains(keys.PointSpan(boundary))
	if len(boundary) == keys.TablePrefixLength && !isDropped {
		return false
	}
	var earliest time.Time
	if !isDropped {
		earliest = slices.MaxFunc([]time.Time{
			left.MergeHoldEnd, right.MergeHoldEnd, left.spanChangeTime.Add(minMergeAge), right.spanChangeTime.Add(minMergeAge),
		}, time.Time.Compare)
	}
	if earliest.After(now) {
		s.scheduleCheck(left, earliest)
		return false
	}
	if !left.isIdle(now) || !right.isIdle(now) {
		return false // The region that is not idle is checked when that changes.
	}
	s.startOrWait(newMergeOperator(PurposeMerge, left, right))
	return true
}

// newMergeOperator moves the smaller region to the stores of the larger, unless those are not all live.
func newMergeOperator(purpose Purpose, left, right *region) *Operator {
	stores := left.stores
	if !left.isHealthy() || (right.SizeBytes > left.SizeBytes && right.isHealthy()) {
		stores = right.stores
	}
	return newOperator(purpose, newTarget(left, stores), newTarget(right, stores))
}
