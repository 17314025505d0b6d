package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const testDiskReserve = 10 * largeSize

// runWithDiskCapacity reports the free space of limited once in ten rounds of operators, and requires that it keeps its reserve.
func (m *model) runWithDiskCapacity(limited *store, replicaCapacity int) {
	for round := range 200 {
		freeCount := replicaCapacity - limited.countRegions(replicaLoad, allTables)
		require.GreaterOrEqual(m.t, freeCount, 0)
		if round%10 == 0 {
			m.RecordDiskSpace(limited.ID, uint64(testDiskReserve+freeCount*replicaDiskFactor*largeSize), testDiskReserve)
		}
		for _, operator := range m.Schedule(m.now) {
			m.execute(operator)
		}
		m.now = m.now.Add(100 * time.Millisecond)
	}
}

func TestMovesOffAFullDiskLeaveTheReserveOfTheirTarget(t *testing.T) {
	m := newModel(t, 4, 1)
	m.addTable(100, 40, largeSize, m.SelectInitialStores())
	m.settle()
	full, limited := m.stores[1], m.stores[2]
	capacity := limited.countRegions(replicaLoad, allTables) + 3
	info := full.StoreInfo
	info.IsDiskFull = true
	m.SetStore(info)
	m.runWithDiskCapacity(limited, capacity)
	require.Equal(t, capacity, limited.countRegions(replicaLoad, allTables))
	m.runWithDiskCapacity(limited, 100)
	require.Zero(t, full.countRegions(replicaLoad, allTables))
}

func TestBalancerLeavesTheReserveOfASmallDisk(t *testing.T) {
	m := newModel(t, 3, 1)
	m.addTable(100, 40, largeSize, m.SelectInitialStores())
	m.addStores(1, 1)
	m.runWithDiskCapacity(m.stores[4], 7)
	require.Equal(t, 7, m.stores[4].countRegions(replicaLoad, allTables))
}

func TestFirstRegionNeedsNoReserve(t *testing.T) {
	m := newModel(t, 3, 1)
	for id := range m.stores {
		require.False(t, m.RecordDiskSpace(id, testDiskReserve-1, testDiskReserve))
	}
	require.Len(t, m.SelectInitialStores(), ReplicaCount)
	m.addTable(100, 1, largeSize, m.SelectInitialStores())
	require.True(t, m.RecordDiskSpace(1, testDiskReserve-1, testDiskReserve))
	require.False(t, m.RecordDiskSpace(1, testDiskReserve-1, testDiskReserve))
}
