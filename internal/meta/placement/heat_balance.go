package placement

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"tessel/internal/protocol"
)

const (
	// A store is overloaded from minOverload, a tenth of a core, if it also exceeds the mean by 1/overloadDivisor.
	minOverload     = 10_000
	overloadDivisor = 4
	// A change must lower the load of its busiest store by 1/gainDivisor, which is above the noise of the reports.
	gainDivisor = 10
	// A region is split only if it causes 1/splitShareDivisor of its store's load.
	splitShareDivisor = 3
	// minHeatAge keeps a burst from moving a region. loadMoveDelay lets the reports of its former stores expire.
	minHeatAge    = protocol.LoadReportInterval * 9 / 10
	loadMoveDelay = loadReportLifetime + protocol.LoadReportInterval
	// heatBalanceInterval separates two passes, and maxSourceCount bounds the stores of one.
	heatBalanceInterval = time.Second
	maxSourceCount      = 32
)

// heatPass reduces the load of overloaded stores. Each move lowers the highest load among the stores that it
// changes, so a steady load causes finitely many. Each split divides a load of at least
// minOverload/splitShareDivisor, and its parts stay too hot to merge.
type heatPass struct {
	scheduler *Scheduler
	now       time.Time
	loads     map[*store]int
	// leastLoaded is the copyset with the lowest mean load.
	leastLoaded *copyset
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
	if s.updateHeat(now); len(s.hotRegions) == 0 || len(s.copysets) == 0 {
		return
	}
	pass, regionsByStore := heatPass{scheduler: s, now: now, loads: map[*store]int{}}, map[*store][]*region{}
	for hot, heat := range s.hotRegions {
		heat.addTo(pass.loads, 1, hot.stores, hot.leader)
		for _, store := range hot.stores {
			regionsByStore[store] = append(regionsByStore[store], hot)
		}
	}
	meanLoad := pass.getMeanLoad(s.listEligibleStores())
	sources := slices.SortedFunc(maps.Keys(pass.loads), func(a, b *store) int { return pass.compareStores(b, a) })
	for _, source := range sources[:min(len(sources), maxSourceCount)] {
		if pass.loads[source] >= max(minOverload, meanLoad+meanLoad/overloadDivisor) && s.runningCount < maxRunningCount {
			pass.reduceLoad(source, regionsByStore[source])
		}
	}
}

func (p *heatPass) compareStores(a, b *store) int {
	return cmp.Or(cmp.Compare(p.loads[a], p.loads[b]), cmp.Compare(a.ID, b.ID))
}

func (p *heatPass) getMeanLoad(stores []*store) int {
	sum := 0
	for _, store := range stores {
		sum += p.loads[store]
	}
	return sum / max(len(stores), 1)
}

// reduceLoad starts at most one operator for the hot regions of source: a leader transfer, else a move, else a split.
func (p *heatPass) reduceLoad(source *store, regions []*region) {
	s := p.scheduler
	getLoad := func(hot *region) int { return s.hotRegions[hot].getLoad(hot.leader == source) }
	slices.SortFunc(regions, func(a, b *region) int { return cmp.Compare(getLoad(b), getLoad(a)) })
	hottest := regions[0]
	regions = slices.DeleteFunc(regions, func(hot *region) bool {
		return !hot.isIdle(p.now) || hot.pinEnd.After(p.now) || s.hotRegions[hot].age < minHeatAge
	})
	p.leastLoaded = slices.MinFunc(slices.Collect(maps.Values(s.copysets)), func(a, b *copyset) int {
		return cmp.Compare(p.getMeanLoad(a.stores), p.getMeanLoad(b.stores))
	})
	for _, listPlacements := range []func(*region, *store) []placement{p.listTransfers, p.listMoves} {
		for _, hot := range regions {
			for _, candidate := range listPlacements(hot, source) {
				if p.tryPlacement(hot, source, candidate) {
					return
				}
			}
		}
	}
	if len(regions) == 0 || regions[0] != hottest || splitShareDivisor*getLoad(hottest) < p.loads[source] {
		return
	}
	if splitKey := s.hotRegions[hottest].splitKey; len(splitKey) > 0 && hottest.Region.Span.ContainsKey(splitKey) {
		operator := newOperator(PurposeSplitLoad, newTarget(hottest, hottest.stores))
		operator.SplitKey = splitKey
		s.tryStart(operator)
	}
}

func (p *heatPass) listTransfers(hot *region, source *store) []placement {
	if hot.leader != source {
		return nil
	}
	return []placement{{hot.stores, slices.MinFunc(hot.stores, p.compareStores)}}
}

// listMoves returns the placement that replaces source within the region's copyset, and that in the least loaded copyset.
func (p *heatPass) listMoves(hot *region, source *store) (placements []placement) {
	home := findHomeCopyset(hot.stores)
	for _, target := range []struct {
		members *copyset
		kept    []*store
	}{{home, removeStore(hot.stores, source)}, {p.leastLoaded, nil}} {
		stores := p.addLeastLoadedStores(target.kept, removeStore(target.members.listStores(), source), len(hot.stores))
		if len(stores) == len(hot.stores) && sumConflicts(stores) <= sumConflicts(hot.stores) {
			leader := hot.leader
			if !slices.Contains(stores, leader) {
				leader = slices.MinFunc(stores, p.compareStores)
			}
			placements = append(placements, placement{stores, leader})
		}
	}
	return placements
}

// addLeastLoadedStores extends stores to up to count, by the candidates that share the fewest failure domains with them.
func (p *heatPass) addLeastLoadedStores(stores, candidates []*store, count int) []*store {
	for len(stores) < count {
		if candidates = slices.DeleteFunc(candidates, func(other *store) bool { return other.IsDiskFull || slices.Contains(stores, other) }); len(candidates) == 0 {
			break
		}
		stores = append(stores, slices.MinFunc(candidates, func(a, b *store) int {
			return cmp.Or(cmp.Compare(countConflicts(a, stores), countConflicts(b, stores)), p.compareStores(a, b))
		}))
	}
	return stores
}

// tryPlacement starts to give the region the placement, if that leaves source and each store that gains load well below source's load.
func (p *heatPass) tryPlacement(hot *region, source *store, candidate placement) (isStarted bool) {
	if candidate.leader != hot.leader && candidate.leader.isSlow {
		return false
	}
	heat, changes := p.scheduler.hotRegions[hot], map[*store]int{}
	heat.addTo(changes, -1, hot.stores, hot.leader)
	heat.addTo(changes, 1, candidate.stores, candidate.leader)
	for store, change := range changes {
		if (store == source || change > 0) && p.loads[store]+change > p.loads[source]-p.loads[source]/gainDivisor {
			return false
		}
	}
	if !p.scheduler.tryStart(newOperator(PurposeBalanceLoad, newTargetWithLeader(hot, candidate.stores, candidate.leader))) {
		return false
	}
	heat.isPlaced, hot.pinEnd = true, p.now.Add(loadMoveDelay)
	for store, change := range changes {
		p.loads[store] += change
	}
	return true
}
