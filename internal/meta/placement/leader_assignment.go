package placement

import (
	"slices"
	"time"

	"tessel/internal/timeutil"
)

// Machines of one size differ in speed by a factor of two, and each commit and scan waits for the leaders on the slowest. A slow
// follower delays neither. So a machine that is nearly saturated gives a whole triple to a partner that has time for it.

const (
	// leaderCost is the work that leading all its triples adds to a machine that follows in them, as a multiple of that.
	leaderCost = 1.65
	// A machine gives a triple away from minBusyShare, to a partner that has no more triples and then stays below maxTargetShare. The transfers
	// cost both machines time, so a smaller gap makes things worse. After returnDelay, the machine takes one back on the same condition.
	minBusyShare, maxTargetShare = 0.75, 0.62
	returnDelay                  = 2 * time.Minute
	// settlingTime lets the busyShare of a machine show a change.
	settlingTime, reassignmentInterval = 5 * time.Second, time.Second
)

// reassignmentBackoff is how long a machine that has given a triple away gets none. It grows, because
// the estimate is too low for a triple with a hot region, which would otherwise move back and forth.
var reassignmentBackoff = timeutil.Backoff{Min: settlingTime, Max: 3 * time.Minute}

// leaderAssignment tells which store of a triple leads its regions. It is not replicated: a new meta leader adopts what it finds.
type leaderAssignment struct {
	groups []machineGroup
	// stores has the sole leader of each triple, once one has been chosen.
	stores       map[CopysetID]*store
	lastPassTime time.Time
}

// machineGroup is three machines with the triples that they share. The stores of a triple are in the order of the machines.
type machineGroup struct {
	machines [ReplicaCount]*machine
	triples  [][]*store
}

// reassignLeaders changes the sole leader of at most one triple in each group. Balancing then transfers the regions.
func (s *Scheduler) reassignLeaders(now time.Time) {
	elapsed := now.Sub(s.leaders.lastPassTime)
	if elapsed < reassignmentInterval {
		return
	} else if s.leaders.lastPassTime = now; elapsed > settlingTime {
		s.leaders.adoptCurrentLeaders()
	}
	for _, group := range s.leaders.groups {
		if triple, target := group.findReassignment(now); triple != nil {
			for _, member := range triple {
				if !member.isFollowerOnly {
					member.machine.recordRelief(now)
				}
			}
			target.machine.reassignmentTime = now
			s.leaders.assign(triple, target)
			for table := range target.loads[replicaLoad].byTable {
				s.markUnbalanced(target, table)
			}
		}
	}
}

func (a *leaderAssignment) adoptCurrentLeaders() {
	a.stores = map[CopysetID]*store{}
	for _, group := range a.groups {
		for _, triple := range group.triples {
			for _, member := range triple {
				if 2*member.countRegions(leaderLoad, allTables) > max(member.countRegions(replicaLoad, allTables), 2*ReplicaCount) {
					a.assign(triple, member)
				}
			}
		}
	}
}

func (a *leaderAssignment) assign(triple []*store, leader *store) {
	a.stores[leader.Copyset] = leader
	setSoleLeader(triple, leader)
}

// findReassignment returns the triple whose move to the leader target lowers the highest busyShare most, or nil.
func (g machineGroup) findReassignment(now time.Time) (triple []*store, target *store) {
	var ledCounts [ReplicaCount]int
	findLeader := func(candidate []*store) int {
		return slices.IndexFunc(candidate, func(member *store) bool { return !member.isFollowerOnly })
	}
	for _, candidate := range g.triples {
		leaderIndex := findLeader(candidate)
		if leader := candidate[leaderIndex]; 4*leader.countRegions(leaderLoad, allTables) < 3*leader.countRegions(replicaLoad, allTables) {
			return nil, nil // The busy shares do not show the assignment yet.
		}
		ledCounts[leaderIndex]++
	}
	getWork := func(ledCount int) float64 { return 1 + leaderCost*float64(ledCount)/float64(len(g.triples)) }
	bestGain := -1.0
	for _, candidate := range g.triples {
		from := findLeader(candidate)
		for to, member := range candidate {
			if to == from || !member.isLive() || member.isSlow || member.machine.isUnreachable ||
				now.Sub(member.machine.reassignmentTime) < max(member.machine.reliefDuration, settlingTime) || now.Sub(g.machines[from].reassignmentTime) < settlingTime {
				continue
			}
			sourceShare, targetShare := g.machines[from].busyShare, member.machine.busyShare*getWork(ledCounts[to]+1)/getWork(ledCounts[to])
			isEvener := ledCounts[from] > ledCounts[to]+1
			isRelief := sourceShare >= minBusyShare && targetShare > 0 && ledCounts[to] <= ledCounts[from]
			isReturn := isEvener && now.Sub(member.machine.reassignmentTime) >= returnDelay
			isSafe := targetShare <= maxTargetShare || isRelief && isEvener && targetShare < minBusyShare
			if gain := sourceShare - targetShare; (isRelief || isReturn) && isSafe && gain > bestGain {
				triple, target, bestGain = candidate, member, gain
			}
		}
	}
	return triple, target
}

func (m *machine) recordRelief(now time.Time) {
	if now.Sub(m.reassignmentTime) > reassignmentBackoff.Max {
		m.reliefDuration = 0
	}
	m.reassignmentTime, m.reliefDuration = now, reassignmentBackoff.GetNextDelay(m.reliefDuration)
}
