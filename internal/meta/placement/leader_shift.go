package placement

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"tessel/internal/protocol"
)

// Machines of one size can differ in speed by a factor of three. Raft waits only for the faster follower, so a slow
// machine delays nothing unless it leads.
const (
	// A leading share is the part of a machine's CPU time that leading a third of its triples takes. It depends on the
	// workload, so each shift measures it for its group, in steps of minLeadingShare.
	minLeadingShare, defaultLeadingShare, maxLeadingShare = 0.1, 0.2, 0.65
	// A machine gives up a triple from minShiftBusyShare, or from minLoadedBusyShare if that evens out the leaders. The partner
	// must end below maxShiftRatio times that, and as much lower again for each triple that it then leads more than the
	// machine did: the requests and scans of all its triples queue on its cores.
	minShiftBusyShare, minLoadedBusyShare, maxShiftRatio = 0.6, 0.15, 0.85
	// A shift must be due for shiftDelay, which a burst of compactions is not. The machines' reports cover it after shiftCooldown.
	shiftDelay, shiftCooldown = 3 * time.Second, 10 * time.Second
	// maxShiftedGroupCount bounds the groups of one shiftInterval, since each shift transfers hundreds of leaders.
	shiftInterval, maxShiftedGroupCount = 500 * time.Millisecond, 16
	busyShareLifetime                   = 10 * time.Second
	maxSlowness                         = 4
	// coreLoad is the load of one core, in the units of protocol.RegionLoad.
	coreLoad = 100_000
)

// RecordBusyShare takes the share of its machine's CPU time that a node reports as busy. It ignores 0, and other nodes than stores.
func (s *Scheduler) RecordBusyShare(id protocol.NodeID, busyShare float64, now time.Time) {
	if store := s.stores[id]; store != nil && busyShare > 0 {
		store.machine.busyShare, store.machine.busyShareTime = busyShare, now
	}
}

// groupLoad predicts the busy shares of a machineGroup under other leaders.
type groupLoad struct {
	machineGroup
	// leaderIndexes has the machine that leads each triple.
	leaderIndexes []int
	busyShares    [ReplicaCount]float64
	leadingShare  float64
}

// shiftState is what a machineGroup remembers between calls of PlanLeaderShifts.
type shiftState struct {
	// dueCount is the number of triples whose shift has been worthwhile at each call since shiftDelay before dueTime.
	dueCount             int
	dueTime, cooldownEnd time.Time
	// previous is the load before the last shift, until the load after it is known.
	previous *groupLoad
	// leadingShare is 0 until it is measured.
	leadingShare float64
}

// getShiftState returns that of the first machine, which outlasts changes of the layout.
func (g machineGroup) getShiftState() *shiftState { return &g.machines[0].shift }

// measureGroup returns nil unless all machines have reported recently.
func measureGroup(group machineGroup, now time.Time) *groupLoad {
	load := &groupLoad{machineGroup: group}
	for i, member := range group.machines {
		if load.busyShares[i] = member.busyShare; now.Sub(member.busyShareTime) > busyShareLifetime {
			return nil
		}
	}
	for _, triple := range group.triples {
		load.leaderIndexes = append(load.leaderIndexes, slices.IndexFunc(triple, func(store *store) bool { return !store.isFollowerOnly }))
	}
	state := group.getShiftState()
	if state.previous != nil && state.previous.machines == group.machines {
		state.leadingShare = fitLeadingShare(*state.previous, *load)
	}
	state.previous, load.leadingShare = nil, cmp.Or(state.leadingShare, defaultLeadingShare)
	return load
}

// fitLeadingShare returns the leading share that best explains the change of the busy shares, apart from a common factor.
func fitLeadingShare(before, after groupLoad) (best float64) {
	bestSpread := math.Inf(1)
	for before.leadingShare = minLeadingShare; before.leadingShare < maxLeadingShare; before.leadingShare += minLeadingShare {
		var factors [ReplicaCount]float64
		for i := range factors {
			factors[i] = after.busyShares[i] / before.predictBusyShare(i, after.countLedTriples(i))
		}
		if spread := slices.Max(factors[:]) / slices.Min(factors[:]); spread < bestSpread {
			best, bestSpread = before.leadingShare, spread
		}
	}
	return best
}

func (g *groupLoad) countLedTriples(index int) (count int) {
	for _, leaderIndex := range g.leaderIndexes {
		if leaderIndex == index {
			count++
		}
	}
	return count
}

// predictBusyShare returns that of the machine if it led ledCount triples.
func (g *groupLoad) predictBusyShare(index, ledCount int) float64 {
	getWork := func(ledCount int) float64 {
		return 1 - g.leadingShare + g.leadingShare*float64(ledCount*ReplicaCount)/float64(len(g.triples))
	}
	return g.busyShares[index] * getWork(ledCount) / getWork(g.countLedTriples(index))
}

// shiftTriple gives a triple of the busiest leading machine to a partner, and reports whether that is worthwhile.
// hotLoads has what leading its hot regions costs each store.
func (g *groupLoad) shiftTriple(hotLoads map[*store]int) bool {
	// Of that machine's triples, the one with the least hot load moves.
	tripleIndex := 0
	for candidate, index := range g.leaderIndexes {
		source := g.leaderIndexes[tripleIndex]
		if g.busyShares[index] > g.busyShares[source] || index == source && hotLoads[g.triples[candidate][index]] < hotLoads[g.triples[tripleIndex][index]] {
			tripleIndex = candidate
		}
	}
	source := g.leaderIndexes[tripleIndex]
	target, targetShare, targetRatio := source, 0.0, 1.0
	for index, store := range g.triples[tripleIndex] {
		hotShare := float64(store.machine.scaleLoad(hotLoads[g.triples[tripleIndex][source]])) / coreLoad
		share := g.predictBusyShare(index, g.countLedTriples(index)+1) + hotShare
		addedCount := g.countLedTriples(index) + 1 - g.countLedTriples(source)
		isDue := g.busyShares[source] >= minShiftBusyShare || g.busyShares[source] >= minLoadedBusyShare && addedCount < 0
		ratio := share / g.busyShares[source] / math.Pow(maxShiftRatio, float64(addedCount+1))
		if isDue && index != source && ratio < targetRatio && store.isLive() && !store.machine.isUnreachable {
			target, targetShare, targetRatio = index, share, ratio
		}
	}
	if target == source {
		return false
	}
	g.busyShares[source], g.busyShares[target] = g.predictBusyShare(source, g.countLedTriples(source)-1), targetShare
	g.leaderIndexes[tripleIndex] = target
	return true
}

// PlanLeaderShifts returns new values of IsChosenLeader by node ID, which take the leaders off busy machines whose partners
// have room. The caller records them and passes them back through SetStore.
func (s *Scheduler) PlanLeaderShifts(now time.Time) map[uint64]bool {
	if now.Before(s.nextShiftTime) || s.balancePauseCount > 0 {
		return nil
	}
	s.nextShiftTime = now.Add(shiftInterval)
	s.refreshStores()
	var groups []*groupLoad
	for _, group := range s.machineGroups {
		if !now.After(group.getShiftState().cooldownEnd) {
			continue
		}
		if load := measureGroup(group, now); load != nil {
			groups = append(groups, load)
		}
	}
	updateSlowness(groups)
	hotLoads := map[*store]int{}
	for hot, heat := range s.hotRegions {
		hotLoads[hot.leader] += heat.leaderLoad - heat.followerLoad
	}
	slices.SortFunc(groups, func(a, b *groupLoad) int {
		return cmp.Compare(slices.Max(b.busyShares[:]), slices.Max(a.busyShares[:]))
	})
	chosen, shiftedCount := map[uint64]bool{}, 0
	for _, group := range groups {
		state, previous, shiftCount := group.getShiftState(), *group, 0
		previous.leaderIndexes = slices.Clone(group.leaderIndexes)
		if state.dueCount == 0 {
			state.dueCount, state.dueTime = len(group.triples), now.Add(shiftDelay)
		}
		for shiftCount < state.dueCount && group.shiftTriple(hotLoads) {
			shiftCount++
		}
		if state.dueCount = shiftCount; shiftCount > 0 && !now.Before(state.dueTime) && shiftedCount < maxShiftedGroupCount {
			state.dueCount, state.cooldownEnd, state.previous = 0, now.Add(shiftCooldown), &previous
			shiftedCount++
			for tripleIndex, triple := range group.triples {
				for index, store := range triple {
					chosen[uint64(store.ID)] = index == group.leaderIndexes[tripleIndex]
				}
			}
		}
	}
	return chosen
}

// updateSlowness compares the machines' CPU time for the same work with the median of their size, since more cores also spend
// more on waking each other. A machine with hot regions keeps its last value: their cost is only estimated, and an error would
// drive them from each machine to the next.
func updateSlowness(groups []*groupLoad) {
	busySharesBySize := map[int]map[*machine]float64{}
	for _, group := range groups {
		for index, member := range group.machines {
			if member.load >= minOverload/2 {
				continue
			} else if busySharesBySize[member.capacity] == nil {
				busySharesBySize[member.capacity] = map[*machine]float64{}
			}
			busySharesBySize[member.capacity][member] = group.predictBusyShare(index, len(group.triples)/ReplicaCount)
		}
	}
	for _, busyShares := range busySharesBySize {
		if median := slices.Sorted(maps.Values(busyShares))[len(busyShares)/2]; median >= minLoadedBusyShare {
			for member, share := range busyShares {
				member.slowness = min(share/median, maxSlowness)
			}
		}
	}
}
