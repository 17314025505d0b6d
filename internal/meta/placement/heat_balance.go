package placement

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"tessel/internal/protocol"
)

const (
	// A machine is overloaded from minOverload per core, a tenth of it, if it also exceeds the mean by 1/overloadDivisor.
	minOverload     = 10_000
	overloadDivisor = 4
	// A change must leave the machines that gain load 1/gainDivisor below its source, which is above the noise of the
	// reports. It must take 1/minReliefDivisor of the source's load, unless that is dedicated.
	gainDivisor, minReliefDivisor = 10, 16
	// Among triples it must also gain 1/movedGainDivisor of the moved load, so that the other regions leave a very hot one, and not it them.
	movedGainDivisor = 3
	// A region is split only if it causes 1/splitShareDivisor of its machine's load.
	splitShareDivisor = 3
	// busyMachineLoad is added to the utilization of a machine without idle time when a copyset is chosen, so that hot regions go to the
	// fast machines. It is half a core, because the measured time includes the hot regions.
	busyMachineLoad = 50_000
	// loadMoveDelay lets the reports of a region's former stores expire.
	loadMoveDelay = loadReportLifetime + protocol.LoadReportInterval
	// heatBalanceInterval separates two passes, and maxSourceCount bounds the machines of one.
	heatBalanceInterval = protocol.LoadReportInterval / 2
	maxSourceCount      = 64
	// Among triples, a machine with dedicationFactor times the load of an overloaded one is dedicated to its hot regions
	// for dedicationTime. The regions that have filled within that time on such a machine, on an overloaded one, or on one that
	// a growing end has left, move away: each scan would wait for their rows.
	dedicationFactor, dedicationTime = 3, 30 * time.Second
)

// heatPass reduces the load of overloaded machines. Each move lowers the highest load among the machines that it
// changes, so a steady load causes finitely many. Each split divides a load of at least
// minOverload/splitShareDivisor, and its parts stay too hot to merge.
type heatPass struct {
	scheduler *Scheduler
	now       time.Time
	// threshold is the utilization from which a machine is overloaded.
	threshold int
}

// placement is a set of stores for a region, with its leader.
type placement struct {
	stores []*store
	leader *store
}

func (s *Scheduler) balanceHeat(now time.Time) {
	if now.Before(s.nextHeatBalanceTime) {
		return
	}
	s.nextHeatBalanceTime = now.Add(heatBalanceInterval)
	s.expireExclusions(now)
	s.updateHeat(now)
	loads, regionsByMachine := map[*machine]int{}, map[*machine][]*region{}
	for hot, heat := range s.hotRegions {
		heat.addTo(loads, 1, hot.stores, hot.leader)
		for _, store := range hot.stores {
			regionsByMachine[store.machine] = append(regionsByMachine[store.machine], hot)
		}
	}
	for _, known := range s.machines {
		known.load = loads[known]
	}
	if len(loads) == 0 {
		return
	}
	mean := getMeanUtilization(s.listEligibleStores(), 0)
	pass := heatPass{scheduler: s, now: now, threshold: max(minOverload, mean+mean/overloadDivisor)}
	if s.usesTriples {
		// A move copies the region to three other machines, which costs more than a smaller excess.
		pass.threshold = max(pass.threshold, mean+minOverload)
	}
	s.meanUtilization = mean
	sources := slices.SortedFunc(maps.Keys(loads), func(a, b *machine) int { return cmp.Compare(b.getUtilization(0), a.getUtilization(0)) })
	for _, source := range sources[:min(len(sources), maxSourceCount)] {
		pass.reduceLoad(source, regionsByMachine[source])
	}
	for _, source := range s.machines {
		if s.usesTriples && source.getUtilization(0) >= dedicationFactor*pass.threshold {
			source.isDedicated, source.dedicationEnd = true, now.Add(dedicationTime)
		}
	}
	for _, store := range s.stores {
		if s.usesTriples && (pass.isOverloaded(store) || now.Sub(store.machine.endMoveTime) < dedicationTime) && !store.copyset.hasFullMachine() {
			pass.moveFilledRegion(store)
		}
	}
}

func (p *heatPass) isOverloaded(candidate *store) bool {
	return candidate.machine.isDedicated || candidate.machine.getUtilization(0) >= p.threshold
}

// compareStores orders stores by the load of their machines.
func compareStores(a, b *store) int {
	return cmp.Or(cmp.Compare(a.machine.getUtilization(0), b.machine.getUtilization(0)), cmp.Compare(a.ID, b.ID))
}

// selectLeastLoadedLeader prefers the live stores, and then those that are meant to lead.
func selectLeastLoadedLeader(stores []*store) *store {
	getRank := func(candidate *store) int {
		if !candidate.isLive() {
			return 2
		} else if !candidate.isMeantToLead(stores) {
			return 1
		}
		return 0
	}
	return slices.MinFunc(stores, func(a, b *store) int { return cmp.Or(cmp.Compare(getRank(a), getRank(b)), compareStores(a, b)) })
}

func getMeanUtilization(stores []*store, addedLoad int) int {
	sum := 0
	for _, store := range stores {
		sum += store.machine.getUtilization(addedLoad)
	}
	return sum / max(len(stores), 1)
}

// reduceLoad starts operators for the hot regions of source while that is overloaded. A region that dominates it, and would
// overload any machine of its size, is split at once. Others get a leader transfer, else a move, and the hottest a split if nothing else helps.
func (p *heatPass) reduceLoad(source *machine, regions []*region) {
	s := p.scheduler
	getLoad := func(hot *region) int {
		return s.hotRegions[hot].getLoad(hot.leader != nil && hot.leader.machine == source)
	}
	slices.SortFunc(regions, func(a, b *region) int { return cmp.Compare(getLoad(b), getLoad(a)) })
	hasStarted := false
	for _, hot := range regions {
		if source.getUtilization(0) < p.threshold || s.runningCount >= maxRunningCount || hot.operator != nil && hot.operator.SplitKeys != nil {
			return
		}
		pieceCount := s.hotRegions[hot].leaderLoad / source.capacity / p.threshold
		if pieceCount >= 2 && splitShareDivisor*getLoad(hot) >= source.load && p.trySplit(hot, pieceCount) {
			return
		}
		if !p.isChangeable(hot) || hot.pinEnd.After(p.now) {
			continue
		}
		// A transfer cannot help a triple whose followers are overloaded too.
		prefersMove := s.usesTriples && slices.MinFunc(hot.stores, compareStores).machine.getUtilization(0) >= p.threshold
		hasStarted = !prefersMove && p.tryTransfer(hot, source) || p.tryMove(hot, source) || prefersMove && p.tryTransfer(hot, source) || hasStarted
	}
	if hottest := regions[0]; !hasStarted && !hottest.pinEnd.After(p.now) && splitShareDivisor*getLoad(hottest) >= source.load {
		p.trySplit(hottest, 2)
	}
}

func (p *heatPass) isChangeable(hot *region) bool {
	return p.scheduler.isIdleForLoad(hot, p.now) && p.scheduler.hotRegions[hot].isCurrent
}

// trySplit starts a split into up to pieceCount parts of about equal load.
func (p *heatPass) trySplit(hot *region, pieceCount int) (isStarted bool) {
	candidates := p.scheduler.hotRegions[hot].splitKeys
	operator := newOperator(PurposeSplitLoad, newTarget(hot, hot.stores))
	pieceCount = min(pieceCount, len(candidates)+1)
	for i := 1; i < pieceCount; i++ {
		if key := candidates[i*(len(candidates)+1)/pieceCount-1]; hot.Region.Span.ContainsKey(key) {
			operator.SplitKeys = append(operator.SplitKeys, key)
		}
	}
	return operator.SplitKeys != nil && p.isChangeable(hot) && p.scheduler.tryStart(operator)
}

func (p *heatPass) tryTransfer(hot *region, source *machine) (isStarted bool) {
	return hot.leader.machine == source && p.tryPlacement(hot, source, placement{hot.stores, selectLeastLoadedLeader(hot.stores)})
}

// tryMove tries to replace the store on source within the region's copyset, and then the copyset that has most room for the region.
func (p *heatPass) tryMove(hot *region, source *machine) (isStarted bool) {
	isOnSource := func(store *store) bool { return store.machine == source }
	tryCopyset := func(members *copyset, kept []*store) bool {
		stores := addLeastLoadedStores(kept, slices.DeleteFunc(p.scheduler.listLoadStores(members, hot), isOnSource), len(hot.stores))
		if len(stores) != len(hot.stores) || sumConflicts(stores) > sumConflicts(hot.stores) {
			return false
		}
		leader := hot.leader
		if !slices.Contains(stores, leader) {
			leader = selectLeastLoadedLeader(stores)
		}
		return p.tryPlacement(hot, source, placement{stores, leader})
	}
	return tryCopyset(findHomeCopyset(hot.stores), slices.DeleteFunc(slices.Clone(hot.stores), isOnSource)) ||
		tryCopyset(p.findLeastLoadedCopyset(p.scheduler.hotRegions[hot].followerLoad), nil)
}

// findLeastLoadedCopyset returns the copyset whose machines have the lowest mean utilization with addedLoad, or nil.
func (p *heatPass) findLeastLoadedCopyset(addedLoad int) (best *copyset) {
	bestUtilization := math.MaxInt
	for _, candidate := range p.scheduler.copysets {
		busyShare := 0.0
		for _, member := range candidate.stores {
			if !p.scheduler.usesTriples {
				busyShare += member.machine.busyShare / float64(len(candidate.stores))
			} else if member.machine.hasShed {
				busyShare = max(busyShare, member.machine.busyShare, minSheddingBusyShare)
			} else {
				busyShare = max(busyShare, member.machine.busyShare)
			}
		}
		utilization := getMeanUtilization(candidate.stores, addedLoad) + int(busyShare*busyMachineLoad)
		if utilization < bestUtilization && p.scheduler.acceptsLoad(candidate) {
			best, bestUtilization = candidate, utilization
		}
	}
	return best
}

// moveFilledRegion moves the largest of the cold regions that have recently split off on source.
func (p *heatPass) moveFilledRegion(source *store) {
	s := p.scheduler
	var filled *region
	for candidate := range source.iterateRegions(leaderLoad, allTables) {
		age := p.now.Sub(candidate.spanChangeTime)
		isFilled := candidate.SizeBytes > s.regionSizeBytes/mergeSizeDivisor && age >= loadReportLifetime && age < dedicationTime && !s.isHot(candidate)
		if isFilled && s.isIdleForLoad(candidate, p.now) && (filled == nil || candidate.SizeBytes > filled.SizeBytes) {
			filled = candidate
		}
	}
	if filled == nil {
		return
	}
	target := s.selectLightestCopyset(filled.table, func(candidate *copyset) bool {
		return s.acceptsLoad(candidate) && !slices.ContainsFunc(candidate.stores, p.isOverloaded) && !candidate.isPausingMoves(false, p.now)
	})
	if stores := selectStores(s.listLoadStores(target, filled), filled.table); len(stores) == len(filled.stores) && sumConflicts(stores) <= sumConflicts(filled.stores) {
		s.tryStartColdMove(newOperator(PurposeMoveFilled, newTarget(filled, stores)), p.now)
	}
}

// addLeastLoadedStores extends stores to up to count, by the candidates that share the fewest failure domains with them.
func addLeastLoadedStores(stores, candidates []*store, count int) []*store {
	for len(stores) < count {
		if candidates = slices.DeleteFunc(candidates, func(other *store) bool { return !other.acceptsReplicas() || slices.Contains(stores, other) }); len(candidates) == 0 {
			break
		}
		stores = append(stores, slices.MinFunc(candidates, func(a, b *store) int {
			return cmp.Or(cmp.Compare(countConflicts(a, stores), countConflicts(b, stores)), compareStores(a, b))
		}))
	}
	return stores
}

// tryPlacement starts to give the region the placement, if that relieves source and leaves each machine that gains load well below it.
func (p *heatPass) tryPlacement(hot *region, source *machine, candidate placement) (isStarted bool) {
	if candidate.leader != hot.leader && (candidate.leader.isSlow || candidate.leader.isQuarantined(hot)) {
		return false
	}
	heat, changes := p.scheduler.hotRegions[hot], map[*machine]int{}
	heat.addTo(changes, -1, hot.stores, hot.leader)
	heat.addTo(changes, 1, candidate.stores, candidate.leader)
	if relief := -changes[source]; relief <= 0 || !source.isDedicated && relief < source.load/minReliefDivisor {
		return false
	}
	minGain := source.load / gainDivisor
	if p.scheduler.usesTriples {
		minGain = max(minGain, -changes[source]/movedGainDivisor)
	}
	for target, change := range changes {
		// Otherwise the target would shed the region again.
		isBusier := p.scheduler.usesTriples && (target.hasShed || target.busyShare >= minSheddingBusyShare) && target.busyShare > source.busyShare
		if change > 0 && (target.isUnreachable || isBusier || target.getUtilization(change) > source.getUtilization(-minGain)) {
			return false
		}
	}
	if !p.scheduler.tryStartLoadMove(PurposeBalanceLoad, hot, candidate) {
		return false
	}
	heat.isPlaced, hot.pinEnd = true, p.now.Add(loadMoveDelay)
	for changed, change := range changes {
		changed.load += change
	}
	return true
}
