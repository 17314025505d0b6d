package placement

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/protocol"
)

// runWithBusyShares reports for each machine the result of getBusyShare with the number of its stores that lead, once a second. It returns
// how often that number has changed.
func (m *model) runWithBusyShares(duration time.Duration, getBusyShare func(machine *machine, ledCount int) float64) (changeCount int) {
	previous := m.countLeadingStores()
	for end := m.now.Add(duration); m.now.Before(end); m.now = m.now.Add(time.Second) {
		for _, store := range m.stores {
			m.RecordHeartbeat(store.ID, getBusyShare(store.machine, previous[store.machine]), m.now)
		}
		for operators := m.Schedule(m.now); len(operators) > 0; operators = m.Schedule(m.now) {
			for _, operator := range operators {
				m.execute(operator)
			}
		}
		current := m.countLeadingStores()
		for _, known := range m.machines {
			if current[known] > previous[known] {
				changeCount++
			}
		}
		previous = current
	}
	return changeCount
}

func (m *model) countLeadingStores() map[*machine]int {
	counts := map[*machine]int{}
	for _, store := range m.stores {
		if store.countRegions(leaderLoad, allTables) > 0 {
			counts[store.machine]++
		}
	}
	return counts
}

func newTripleModel(t *testing.T) (*model, *machine) {
	m := newModel(t, 0, 3)
	for index := range 90 {
		m.SetStore(newStoreOfMachine(index, index/3))
	}
	m.assignCopysets()
	m.addTable(100, 600, largeSize, m.SelectInitialStores())
	m.settle()
	return m, m.stores[1].machine
}

// newBusyShares returns a function for machines that follow with baseShare, except slow, which needs slowFactor times as long.
func newBusyShares(slow *machine, baseShare, slowFactor float64) func(*machine, int) float64 {
	return func(measured *machine, ledCount int) float64 {
		share := baseShare * (1 + 0.55*float64(ledCount))
		if measured == slow {
			share *= slowFactor
		}
		return min(share, 1)
	}
}

func TestSaturatedMachineLeadsNothingUntilItHasRecovered(t *testing.T) {
	m, slow := newTripleModel(t)
	require.Equal(t, 1, m.runWithBusyShares(time.Minute, newBusyShares(slow, 0.27, 2)))
	require.Zero(t, m.countLeadingStores()[slow])

	// A new meta leader keeps what it finds.
	clear(m.leaders.stores)
	m.isLayoutStale = true
	m.AdoptLeaders()
	require.Zero(t, m.runWithBusyShares(time.Minute, newBusyShares(slow, 0.27, 2)))

	require.Equal(t, 1, m.runWithBusyShares(time.Minute, newBusyShares(slow, 0.27, 1)))
	require.Equal(t, 1, m.countLeadingStores()[slow])
}

func TestLeadersStayWhenAllMachinesAreBusyOrNoneReports(t *testing.T) {
	m, slow := newTripleModel(t)
	require.Zero(t, m.runWithBusyShares(time.Minute, newBusyShares(slow, 0.55, 1.2)))
	require.Zero(t, m.runWithBusyShares(time.Minute, newBusyShares(slow, 0, 1)))
}

func TestSaturatedMachineHandsOverItsLeadersTogether(t *testing.T) {
	m, slow := newTripleModel(t)
	var started []*Operator
	for range 2 {
		m.now = m.now.Add(reassignmentInterval)
		for _, store := range m.stores {
			m.RecordHeartbeat(store.ID, newBusyShares(slow, 0.27, 3)(store.machine, 1), m.now)
		}
		started = m.Schedule(m.now)
	}
	require.Greater(t, len(started), baseOperatorCounts[proposalLimit])
	require.Zero(t, m.countLeadingStores()[slow])
}

func TestShortSaturationMovesNoLeader(t *testing.T) {
	m, slow := newTripleModel(t)
	for range 10 {
		require.Zero(t, m.runWithBusyShares(time.Second, newBusyShares(slow, 0.27, 3)))
		require.Zero(t, m.runWithBusyShares(2*time.Second, newBusyShares(slow, 0.27, 1)))
	}
}

func TestLeadersLeaveAMachineThatIsLongBusierThanItsPartners(t *testing.T) {
	m, slow := newTripleModel(t)
	require.Equal(t, 1, m.runWithBusyShares(5*time.Minute, newBusyShares(slow, 0.25, 2)))
	require.Zero(t, m.countLeadingStores()[slow])
}

// K1241.
func TestLeadersDoNotSaturateAPartner(t *testing.T) {
	m, slow := newTripleModel(t)
	require.Zero(t, m.runWithBusyShares(time.Minute, newBusyShares(slow, 0.45, 2)))
}

// K1242.
func TestForcedMoveDoesNotKeepALeaderOnASaturatedMachine(t *testing.T) {
	m, _ := newTripleModel(t)
	move, err := m.ForceMove(1, m.now)
	require.NoError(t, err)
	m.execute(move)
	slow := m.regions[1].leader.machine
	m.runWithBusyShares(5*time.Second, newBusyShares(slow, 0.27, 3))
	require.Zero(t, m.countLeadingStores()[slow])
}

func TestTripleThatSaturatesAnyLeaderMovesLessAndLessOften(t *testing.T) {
	m, _ := newTripleModel(t)
	hot := m.regions[1]
	getBusyShare := func(measured *machine, _ int) float64 {
		if hot.leader.machine == measured {
			return 1
		}
		return 0.35
	}
	require.Positive(t, m.runWithBusyShares(10*time.Minute, getBusyShare))
	require.LessOrEqual(t, m.runWithBusyShares(10*time.Minute, getBusyShare), 10)
}

func newStoreOfMachine(storeIndex, machineIndex int) StoreInfo {
	return StoreInfo{ID: protocol.NodeID(storeIndex + 1), Zone: fmt.Sprint(machineIndex % 3), Machine: fmt.Sprint(machineIndex), State: StoreLive}
}
