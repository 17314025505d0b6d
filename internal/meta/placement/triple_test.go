package placement

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/protocol"
)

// countPeers returns the highest number of other stores, and of other machines, that one shares regions with.
func (m *model) countPeers() (storeCount, machineCount int) {
	stores, machines := map[*store]map[*store]bool{}, map[string]map[string]bool{}
	for _, region := range m.regions {
		for _, member := range region.stores {
			if stores[member] == nil {
				stores[member] = map[*store]bool{}
			}
			if machines[member.Machine] == nil {
				machines[member.Machine] = map[string]bool{}
			}
			for _, other := range region.stores {
				stores[member][other], machines[member.Machine][other.Machine] = true, true
			}
			storeCount, machineCount = max(storeCount, len(stores[member])-1), max(machineCount, len(machines[member.Machine])-1)
		}
	}
	return storeCount, machineCount
}

func (m *model) requirePeers(expectedStoreCount, expectedMachineCount int) {
	m.t.Helper()
	storeCount, machineCount := m.countPeers()
	require.Equal(m.t, [2]int{expectedStoreCount, expectedMachineCount}, [2]int{storeCount, machineCount})
}

func TestMachinesSharePartnersAlthoughTheirStoresJoinOneByOne(t *testing.T) {
	const machineCount = 60
	m := newModel(t, 0, 3)
	for index := range 3 * machineCount {
		machine := index % machineCount
		m.SetStore(StoreInfo{ID: protocol.NodeID(index + 1), Zone: fmt.Sprint(machine % 3), Machine: fmt.Sprint(machine), State: StoreLive})
		m.assignCopysets()
	}
	m.addTable(100, 1200, largeSize, m.SelectInitialStores())
	m.settle()
	m.requirePeers(2, 2)
	m.requireBalance(100, 0.15)
	leaderCounts := map[string]int{}
	for _, store := range m.stores {
		if store.countRegions(leaderLoad, allTables) > 0 {
			leaderCounts[store.Machine]++
		}
	}
	require.Equal(t, slices.Repeat([]int{1}, machineCount), slices.Collect(maps.Values(leaderCounts)), "leading stores of each machine")
}

func TestLargeMachinesShareTheirTriples(t *testing.T) {
	m := newModel(t, 0, 3)
	for index := range 180 {
		machine := index / 3
		info := StoreInfo{ID: protocol.NodeID(index + 1), Zone: fmt.Sprint(machine % 3), Machine: fmt.Sprint(machine), State: StoreLive, CoreCount: 1}
		if machine%10 == 0 {
			info.CoreCount = 4
		}
		m.SetStore(info)
	}
	m.assignCopysets()
	for _, members := range m.copysets {
		for _, member := range members.stores {
			require.Equal(t, members.stores[0].CoreCount, member.CoreCount)
		}
	}
}

func TestUnevenZonesKeepWideCopysets(t *testing.T) {
	m := newModel(t, 0, 1)
	for index := range 90 {
		m.SetStore(StoreInfo{ID: protocol.NodeID(index + 1), Zone: fmt.Sprint(index / 40), Machine: fmt.Sprint(index), State: StoreLive})
	}
	m.assignCopysets()
	for _, members := range m.copysets {
		require.Greater(t, len(members.stores), ReplicaCount)
	}
}

func TestLostMemberOfTripleIsCoveredByNeighborsUntilAStoreJoins(t *testing.T) {
	m := newModel(t, 270, 3)
	m.addTable(100, 9000, largeSize, m.SelectInitialStores())
	m.settle()
	lost := m.stores[1].StoreInfo
	m.setState(lost.ID, StoreDown)
	m.assignCopysets()
	m.settle()
	replicaCount, _ := m.CountRegions(lost.ID)
	require.Zero(t, replicaCount)
	storeCount, _ := m.countPeers()
	require.LessOrEqual(t, storeCount, 1+neighborCopysetCount)

	m.SetStore(StoreInfo{ID: 1000, Zone: lost.Zone, Machine: lost.Machine, State: StoreLive})
	m.assignCopysets()
	require.Equal(t, lost.Copyset, m.stores[1000].Copyset)
	m.settle()
	m.requirePeers(2, 2)
}

func TestForcedMoveTakesTheRegionToAnotherTripleAndItsLeader(t *testing.T) {
	m := newModel(t, 90, 3)
	m.addTable(100, 300, largeSize, m.SelectInitialStores())
	m.settle()
	home := m.regions[1].leader.copyset
	operator, err := m.ForceMove(1, m.now)
	require.NoError(t, err)
	m.execute(operator)
	require.NotSame(t, home, m.regions[1].leader.copyset)
	require.False(t, m.regions[1].leader.isFollowerOnly)
	m.requirePeers(2, 2)
}
