package placement

import (
	"slices"
	"time"

	"tessel/internal/timeutil"
)

// Machines of one size differ in speed by a factor of two or more. Each commit and scan waits for the leaders on the slowest, but
// for no single follower, and leading a triple is a third of a machine's work. So a saturated machine gives its triple to a partner.

const (
	// A machine gives a triple away from minReliefBusyShare, or if it leads two more than its partner. The partner's busyShare must be
	// lower by minBusyShareGap, which is what the triple adds to it. With thresholds near the usual shares, triples move back and forth.
	minReliefBusyShare, minBusyShareGap = 0.82, 0.25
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
		} else if candidates[target] = true; !a.candidates[target] {
			continue
		}
		triple[findSoleLeaderIndex(triple)].machine.relief.start(reliefBackoff, now)
		for _, member := range triple {
			member.machine.reassignmentTime = now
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

// findReassignment returns the triple and its new leader with the largest gap between the busy shares, or nil.
func (g machineGroup) findReassignment(now time.Time) (triple []*store, target *store) {
	var ledCounts [ReplicaCount]int
	for _, candidate := range g {
		leaderIndex := findSoleLeaderIndex(candidate)
		if leader := candidate[leaderIndex]; !leader.leadsMostRegions() || now.Sub(leader.machine.reassignmentTime) < settlingTime {
			return nil, nil // The busy shares do not show the assignment yet.
		}
		ledCounts[leaderIndex]++
	}
	largestGap := minBusyShareGap
	for _, candidate := range g {
		from := findSoleLeaderIndex(candidate)
		sourceShare := candidate[from].machine.busyShare
		for to, member := range candidate {
			isUseful := sourceShare >= minReliefBusyShare && ledCounts[from] >= ledCounts[to] || ledCounts[from] >= ledCounts[to]+2
			if gap := sourceShare - member.machine.busyShare; isUseful && gap > largestGap && member.acceptsTriple(now) {
				triple, target, largestGap = candidate, member, gap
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
