package placement

import (
	"slices"
	"time"

	"tessel/internal/timeutil"
)

// Machines of one size differ in speed by a factor of two or more. Each commit and scan waits for the leaders on the slowest, but
// for no single follower, and leading a triple is a third of a machine's work. So a saturated machine gives its triple to a partner.

const (
	// A machine gives a triple away from a sustained minSheddingBusyShare, or if it leads two more than its partner. With the
	// triple, the partner must stay minReassignmentGain below the machine's present share, so that the reverse is no gain.
	// It must also stay below maxAssignedBusyShare: writes wait during a transfer, which a saturated partner takes seconds to accept.
	minReassignmentGain, maxAssignedBusyShare = 0.1, 0.75
	// leaderCostFactor is the cost of leading a triple, as a multiple of that of following it.
	leaderCostFactor = 2.5
	// A busyShare from urgentBusyShare need not be sustained, and may give one machine all triples.
	urgentBusyShare = 0.82
	// reassignmentInterval separates two passes. A reassignment needs the same result in two of them.
	reassignmentInterval = time.Second
	// settlingTime lets the busyShare of a group's machines show a reassignment.
	settlingTime = 8 * time.Second
)

// reliefBackoff is how long a machine that has given a triple away gets none. It grows, because a hot region may saturate each of its leaders.
var reliefBackoff = timeutil.Backoff{Min: 30 * time.Second, Max: 8 * time.Minute}

// leaderAssignment tells which store of a triple leads its regions. It is not replicated: a new meta leader adopts what it finds.
type leaderAssignment struct {
	groups []machineGroup
	// stores has the sole leader of each triple, once one has been chosen.
	stores map[CopysetID]*store
	// candidates has the new leaders that the last pass has found.
	candidates   map[*store]bool
	lastPassTime time.Time
}

// machineGroup has the triples that three machines share. The stores of each are in the order of the machines.
type machineGroup [][]*store

// reassignLeaders changes the sole leader of at most one triple in each group. gatherLeaders then transfers the regions.
func (s *Scheduler) reassignLeaders(now time.Time) {
	a := &s.leaders
	if s.balancePauseCount > 0 || now.Sub(a.lastPassTime) < reassignmentInterval {
		return
	}
	a.lastPassTime = now
	candidates := map[*store]bool{}
	for _, group := range a.groups {
		triple, target := group.findReassignment(now)
		if triple == nil {
			continue
		}
		for _, member := range triple {
			member.machine.settlingEnd = now.Add(2 * reassignmentInterval)
		}
		if candidates[target] = true; !a.candidates[target] {
			continue
		}
		triple[findSoleLeaderIndex(triple)].machine.relief.start(reliefBackoff, now)
		for _, member := range triple {
			member.machine.reassignmentTime, member.machine.settlingEnd = now, now.Add(settlingTime)
		}
		a.assign(triple, target)
	}
	a.candidates = candidates
}

// AdoptLeaders keeps the reassignments of the previous meta leader. It leaves out the triples with a store that is down.
func (s *Scheduler) AdoptLeaders() {
	s.refreshStores()
	a := &s.leaders
	clear(a.stores)
	for _, group := range a.groups {
		for _, triple := range group {
			if index := slices.IndexFunc(triple, (*store).leadsMostRegions); index >= 0 && countStores(triple, (*store).isLive) == ReplicaCount {
				a.assign(triple, triple[index])
			}
		}
	}
}

func (a *leaderAssignment) assign(triple []*store, leader *store) {
	a.stores[leader.Copyset] = leader
	setSoleLeader(triple, leader)
}

// findReassignment returns the triple and its new leader with the largest gain, or nil.
func (g machineGroup) findReassignment(now time.Time) (triple []*store, target *store) {
	var ledCounts [ReplicaCount]int
	for _, candidate := range g {
		leaderIndex := findSoleLeaderIndex(candidate)
		if leader := candidate[leaderIndex]; !leader.leadsMostRegions() || now.Sub(leader.machine.reassignmentTime) < settlingTime {
			return nil, nil // The busy shares do not show the assignment yet.
		}
		ledCounts[leaderIndex]++
	}
	getCost := func(ledCount int) float64 { return float64(len(g)) + (leaderCostFactor-1)*float64(ledCount) }
	largestGain := minReassignmentGain
	for _, candidate := range g {
		from := findSoleLeaderIndex(candidate)
		source := candidate[from].machine
		sourceShare := source.getSustainedBusyShare()
		if source.busyShare >= urgentBusyShare {
			sourceShare = source.busyShare
		}
		for to, member := range candidate {
			targetShare := member.machine.getPeakBusyShare() * getCost(ledCounts[to]+1) / getCost(ledCounts[to])
			isUseful := targetShare < maxAssignedBusyShare &&
				(sourceShare >= urgentBusyShare || sourceShare >= minSheddingBusyShare && ledCounts[from] >= ledCounts[to] || ledCounts[from] >= ledCounts[to]+2)
			if gain := sourceShare - targetShare; isUseful && gain > largestGain && member.acceptsTriple(now) {
				triple, target, largestGain = candidate, member, gain
			}
		}
	}
	return triple, target
}

func findSoleLeaderIndex(triple []*store) int {
	return slices.IndexFunc(triple, func(member *store) bool { return !member.isFollowerOnly })
}

func (s *store) leadsMostRegions() bool {
	return 4*s.countRegions(leaderLoad, allTables) >= 3*max(s.countRegions(replicaLoad, allTables), 2*ReplicaCount)
}

func (s *store) acceptsTriple(now time.Time) bool {
	return s.isLive() && s.acceptsLeaders() && s.machine.busyShare > 0 && !now.Before(s.machine.relief.end)
}
