package placement

import (
	"cmp"
	"math"
	"slices"
	"time"

	"tessel/internal/keys"
)

const (
	// sampleCount is how many regions of an overloaded store are tried for one operator.
	sampleCount = 32
	// toleranceDivisor sets the difference between two stores that is left alone: this fraction of the larger load.
	toleranceDivisor = 16
	// maxScopeCount bounds the scopes that one call of Schedule balances.
	maxScopeCount = 32
	// heavyCopysetCount is how many of the most loaded copysets are tried as the source of a move.
	heavyCopysetCount = 4
)

// balanceScope is what one change can unbalance: the load from a table, or from allTables, within a
// copyset, or between all copysets if copyset is nil. Comparing a store with all others instead would
// find, at each change, the many stores that exceed the minimum and still have no better placement.
type balanceScope struct {
	copyset *copyset
	table   keys.TableID
}

// markUnbalanced queues the scopes of the store's load from table.
func (s *Scheduler) markUnbalanced(store *store, table keys.TableID) {
	for _, scope := range [...]balanceScope{{nil, table}, {store.copyset, table}, {nil, allTables}, {store.copyset, allTables}} {
		// One region is balanced within its table wherever it is.
		if scope.table == allTables || s.regionCounts[table] > 1 {
			s.unbalanced[scope] = struct{}{}
		}
	}
}

// PauseBalancing stops the balancing by count until each call has been matched by ResumeBalancing.
func (s *Scheduler) PauseBalancing() { s.balancePauseCount++ }

// ResumeBalancing ends one PauseBalancing.
func (s *Scheduler) ResumeBalancing() { s.balancePauseCount-- }

// balance starts operators for some of the queued scopes. A scope stays queued while limits keep
// its operators from starting.
func (s *Scheduler) balance(now time.Time) {
	if s.balancePauseCount > 0 {
		return
	}
	var scopes []balanceScope
	for scope := range s.unbalanced {
		if len(scopes) == maxScopeCount {
			break
		}
		delete(s.unbalanced, scope)
		scopes = append(scopes, scope)
	}
	// Moves between copysets come first, since they would waste a move within one.
	slices.SortFunc(scopes, func(a, b balanceScope) int {
		return cmp.Or(cmp.Compare(a.table, b.table), cmp.Compare(len(a.copyset.listStores()), len(b.copyset.listStores())))
	})
	for _, scope := range scopes {
		pass := balancePass{scheduler: s, kind: replicaLoad, table: scope.table, now: now}
		if scope.copyset == nil {
			for pass.moveBetweenCopysets() {
			}
		} else {
			pass.balanceCopyset(scope.copyset, pass.planReplicaMove)
			if pass.kind = leaderLoad; !scope.copyset.isConcentrated() {
				pass.balanceCopyset(scope.copyset, pass.planLeaderTransfer)
			}
		}
		if pass.wasLimited {
			s.unbalanced[scope] = struct{}{}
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

// operatorPlanner returns an operator that takes the region's load from source, or nil.
type operatorPlanner func(region *region, source *store) *Operator

func (p *balancePass) sortByDescendingLoad(stores []*store) []*store {
	return slices.SortedFunc(slices.Values(stores), func(a, b *store) int { return compareLoads(b, a, p.kind, p.table) })
}

func (p *balancePass) balanceCopyset(members *copyset, plan operatorPlanner) {
	stores := p.sortByDescendingLoad(members.stores)
	for i, source := range stores {
		for p.isUneven(stores[i:i+1], stores[len(stores)-1:]) && p.unload(source, plan) {
		}
	}
}

// moveBetweenCopysets starts the move of one whole region to the lightest copyset, and reports whether it found one.
func (p *balancePass) moveBetweenCopysets() bool {
	lightest := p.scheduler.findLightestCopyset(p.table)
	if lightest == nil {
		return false
	}
	var heavy []*copyset
	for _, candidate := range p.scheduler.copysets {
		if p.exceedsTolerance(candidate.getMeanLoad(p.table), lightest) {
			heavy = append(heavy, candidate)
		}
	}
	slices.SortFunc(heavy, func(a, b *copyset) int { return cmp.Compare(b.getMeanLoad(p.table), a.getMeanLoad(p.table)) })
	targets := selectStores(lightest.stores, p.table)
	plan := func(region *region, _ *store) *Operator {
		if !p.isBetterPlacement(region, region.stores, targets, targets) {
			return nil
		}
		return newOperator(PurposeBalanceReplica, newTarget(region, targets))
	}
	remainingCount := heavyCopysetCount
	for _, candidate := range heavy {
		sources := p.sortByDescendingLoad(candidate.stores)
		if p.scheduler.usesTriples && !p.exceedsTolerance(float64(p.countMovableRegions(sources[0])), lightest) {
			continue
		}
		if slices.ContainsFunc(sources, func(source *store) bool { return p.unload(source, plan) }) {
			return true
		}
		if remainingCount--; remainingCount == 0 {
			break
		}
	}
	return false
}

// exceedsTolerance reports whether a copyset with meanLoad should give a region to lightest. Random splits, merges and moves
// change the count of a triple by about its square root, and even out over the triples of a machine.
func (p *balancePass) exceedsTolerance(meanLoad float64, lightest *copyset) bool {
	lightestLoad, tolerance := lightest.getMeanLoad(p.table), meanLoad/toleranceDivisor
	if p.scheduler.usesTriples {
		tolerance = max(tolerance, math.Sqrt(lightestLoad))
	}
	return meanLoad-lightestLoad > 1+tolerance
}

// countMovableRegions leaves out the regions that are placed by load, each of which would otherwise displace a cold one.
func (p *balancePass) countMovableRegions(source *store) (count int) {
	for region := range source.iterateRegions(p.kind, p.table) {
		if !p.scheduler.isPlacedByLoad(region, p.now) {
			count++
		}
	}
	return count
}

// mayBalance reports whether the limits of the whole cluster allow one more operator for the kind of load. The
// transfers of a small cluster are bounded by its stores.
func (s *Scheduler) mayBalance(kind loadKind) bool {
	return s.runningCount < maxBalancingCount && (kind != leaderLoad || !s.usesTriples || s.transferCount < maxTransferCount)
}

// unload starts one operator for a region of source, and reports whether it found one.
func (p *balancePass) unload(source *store, plan operatorPlanner) bool {
	if !p.scheduler.mayBalance(p.kind) {
		p.wasLimited = true
		return false
	}
	remainingCount := sampleCount
	for region := range source.iterateRegions(p.kind, p.table) {
		if remainingCount--; remainingCount < 0 {
			break
		}
		if !region.isIdle(p.now) || region.pinEnd.After(p.now) || p.scheduler.isPlacedByLoad(region, p.now) {
			continue
		}
		operator := plan(region, source)
		if operator == nil {
			continue
		}
		if p.kind == replicaLoad && p.scheduler.tryStartColdMove(operator, p.now) || p.kind == leaderLoad && p.scheduler.tryStart(operator) {
			return true
		}
		p.wasLimited = true
	}
	return false
}

func (p *balancePass) planLeaderTransfer(region *region, source *store) *Operator {
	leader := selectLeader(region, region.stores, p.table)
	if !p.isImprovement(region, []*store{source}, []*store{leader}) {
		return nil
	}
	if p.scheduler.usesTriples && !leader.acceptsLeaders() {
		p.wasLimited = true
		return nil
	}
	return newOperator(PurposeBalanceLeader, newTargetWithLeader(region, region.stores, leader))
}

func (p *balancePass) planReplicaMove(region *region, source *store) *Operator {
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
