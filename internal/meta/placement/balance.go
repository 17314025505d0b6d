package placement

import (
	"slices"
	"time"

	"tessel/internal/keys"
)

const (
	// sampleCount is how many regions of an overloaded store are tried for one operator.
	sampleCount = 32
	// toleranceDivisor sets the difference between two stores that is left alone: this fraction of the larger load.
	toleranceDivisor = 16
	// maxBalancedTableCount bounds the tables that one call of Schedule balances.
	maxBalancedTableCount = 32
)

// balance starts operators for the changed tables, and then for the totals. A table stays in
// changedTables while limits keep its operators from starting.
func (s *Scheduler) balance(now time.Time) {
	if len(s.changedTables) == 0 {
		return
	}
	stores := s.listEligibleStores()
	var tables []keys.TableID
	for table := range s.changedTables {
		if len(tables) == maxBalancedTableCount {
			break
		}
		// One region is balanced within its table wherever it is.
		if delete(s.changedTables, table); s.regionCounts[table] > 1 {
			tables = append(tables, table)
		}
	}
	for _, table := range append(tables, allTables) {
		for kind := range loadKindCount {
			pass := balancePass{scheduler: s, kind: kind, table: table, now: now}
			if pass.run(stores); pass.wasLimited {
				s.changedTables[table] = struct{}{}
			}
		}
	}
}

// balancePass evens out one kind of load from one table, or from allTables. Each operator lowers
// the sum of the squared loads of a table, or that of the totals while it raises none of a table,
// so balancing ends.
type balancePass struct {
	scheduler  *Scheduler
	kind       loadKind
	table      keys.TableID
	now        time.Time
	wasLimited bool
}

func (p *balancePass) run(stores []*store) {
	if len(stores) == 0 {
		return
	}
	compare := func(a, b *store) int { return a.countRegions(p.kind, p.table) - b.countRegions(p.kind, p.table) }
	lightest := []*store{slices.MinFunc(stores, compare)}
	sources := slices.DeleteFunc(slices.Clone(stores), func(source *store) bool { return !p.isUneven([]*store{source}, lightest) })
	slices.SortFunc(sources, compare)
	for _, source := range slices.Backward(sources) {
		for p.unload(source) {
		}
	}
}

// unload starts one operator that takes load from source, and reports whether it found one.
func (p *balancePass) unload(source *store) bool {
	if p.scheduler.runningCount >= maxRunningCount {
		p.wasLimited = true
		return false
	}
	var lightest *copyset
	if p.kind == replicaLoad {
		lightest = p.scheduler.findLightestCopyset(p.table)
	}
	remainingCount := sampleCount
	for region := range source.iterateRegions(p.kind, p.table) {
		if remainingCount--; remainingCount < 0 {
			break
		}
		if !region.isIdle(p.now) || region.pinEnd.After(p.now) {
			continue
		}
		operator := p.plan(region, source, lightest)
		if operator == nil {
			continue
		}
		if _, isLimited := operator.findReachedLimit(); isLimited {
			p.wasLimited = true
			continue
		}
		p.scheduler.startOrWait(operator)
		return true
	}
	return false
}

func (p *balancePass) plan(region *region, source *store, lightest *copyset) *Operator {
	if p.kind == leaderLoad {
		leader := slices.MinFunc(region.stores, func(a, b *store) int { return compareLoads(a, b, leaderLoad, p.table) })
		if !p.isImprovement(region, []*store{source}, []*store{leader}) {
			return nil
		}
		return newOperator(PurposeBalanceLeader, newTargetWithLeader(region, region.stores, leader))
	}
	// A move between copysets comes first, since it would waste a move within the copyset.
	if lightest != nil && lightest != source.copyset && lightest.getMeanLoad(p.table) < source.copyset.getMeanLoad(p.table) {
		if stores := selectStores(lightest.stores, p.table); p.isBetterPlacement(region, region.stores, stores, stores) {
			return newOperator(PurposeBalanceReplica, newTarget(region, stores))
		}
	}
	stores := replaceInCopyset(region.stores, source, p.table)
	if stores == nil || !p.isBetterPlacement(region, []*store{source}, stores[len(stores)-1:], stores) {
		return nil
	}
	return newOperator(PurposeBalanceReplica, newTarget(region, stores))
}

func (p *balancePass) isBetterPlacement(region *region, removed, added, stores []*store) bool {
	return len(added) == len(removed) && sumConflicts(stores) <= sumConflicts(region.stores) && p.isImprovement(region, removed, added)
}

// isImprovement reports whether the region should count for added instead of removed.
func (p *balancePass) isImprovement(region *region, removed, added []*store) bool {
	keepsTableEven := sumLoads(removed, p.kind, region.table)-sumLoads(added, p.kind, region.table) >= len(removed)
	return keepsTableEven && p.isUneven(removed, added)
}

func (p *balancePass) isUneven(heavy, light []*store) bool {
	heavyLoad := sumLoads(heavy, p.kind, p.table)
	return heavyLoad-sumLoads(light, p.kind, p.table) > len(heavy)+heavyLoad/toleranceDivisor
}

func sumLoads(stores []*store, kind loadKind, table keys.TableID) int {
	sum := 0
	for _, store := range stores {
		sum += store.countRegions(kind, table)
	}
	return sum
}
