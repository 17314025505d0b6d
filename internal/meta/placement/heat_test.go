package placement

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/routing"
)

// hotRange is a write load that is uniform over the rows [start, end) of table 1.
type hotRange struct {
	start, end   uint32
	load         int
	isSplittable bool
}

func encodeRow(row uint32) keys.Key { return binary.BigEndian.AppendUint32(keys.TablePrefix(1), row) }

// listLoads returns the load of each region that overlaps the range.
func (m *model) listLoads(hot hotRange) map[*region]*protocol.RegionLoad {
	loads := map[*region]*protocol.RegionLoad{}
	for span, route := range m.table.Cut(keys.Span{Start: encodeRow(hot.start), End: encodeRow(hot.end)}) {
		start, end := binary.BigEndian.Uint32(span.Start[keys.TablePrefixLength:]), binary.BigEndian.Uint32(span.End[keys.TablePrefixLength:])
		load := &protocol.RegionLoad{RegionId: uint64(route.ID), Epoch: uint64(route.Epoch), WriteLoad: uint64(hot.load * int(end-start) / int(hot.end-hot.start))}
		if hot.isSplittable {
			for i := uint32(1); i < 16; i++ {
				if row := start + (end-start)*i/16; row > start {
					load.SplitKeys = slices.CompactFunc(append(load.SplitKeys, encodeRow(row)), bytes.Equal)
				}
			}
		}
		loads[m.regions[route.ID]] = load
	}
	return loads
}

// runLoad reports the ranges' loads with a noise of 4%, and returns the number of operators and the highest load of a core.
func (m *model) runLoad(duration time.Duration, ranges ...hotRange) (operatorCount, maxLoad int) {
	for endTime := m.now.Add(duration); m.now.Before(endTime); m.now = m.now.Add(protocol.LoadReportInterval) {
		m.refreshStores()
		storeLoads := map[*machine]int{}
		maxLoad = 0
		for _, hot := range ranges {
			for region, load := range m.listLoads(hot) {
				(&heat{leaderLoad: 2 * int(load.WriteLoad), followerLoad: int(load.WriteLoad)}).addTo(storeLoads, 1, region.stores, region.leader)
				load.WriteLoad = load.WriteLoad * (96 + rand.Uint64N(9)) / 100
				load.NodeId = uint64(region.leader.ID)
				m.RecordLoad(&protocol.ReportLoadRequest{Regions: []*protocol.RegionLoad{load}}, m.now)
			}
		}
		for loaded, load := range storeLoads {
			maxLoad = max(maxLoad, load/loaded.capacity)
		}
		for _, operator := range m.Schedule(m.now) {
			operatorCount++
			if operator.SplitKeys == nil {
				m.execute(operator)
				continue
			}
			m.splitRegion(operator.Targets[0].region.Region, operator.SplitKeys, 1)
			m.Finish(operator, true, m.now)
		}
	}
	return operatorCount, maxLoad
}

func (m *model) splitRegion(parent *routing.Region, splitKeys []keys.Key, sizeBytes uint64) {
	id, start := parent.ID, parent.Span.Start
	for _, end := range append(splitKeys, parent.Span.End) {
		m.putRegion(id, keys.Span{Start: start, End: end}, parent.Voters, parent.Leader, sizeBytes)
		m.lastRegionID++
		id, start = protocol.RegionID(m.lastRegionID), end
	}
}

// newFleetModel has 300 machines with three stores each, of which the first six have four cores.
func newFleetModel(t *testing.T) *model {
	m := newModel(t, 0, 3)
	for index := range 900 {
		info := StoreInfo{ID: protocol.NodeID(index + 1), Zone: fmt.Sprint(index / 3 % 3), Machine: fmt.Sprint(index / 3), State: StoreLive, CoreCount: 1}
		if index < 18 {
			info.CoreCount = 4
		}
		m.SetStore(info)
	}
	m.assignCopysets()
	m.addTable(1, 1, 1, []protocol.NodeID{100, 103, 106})
	m.addTable(2, 3000, largeSize, m.SelectInitialStores())
	m.settle()
	return m
}

func TestHotRangeOfAFleetIsSpreadInAFewReports(t *testing.T) {
	m := newFleetModel(t)
	_, maxLoad := m.runLoad(12*protocol.LoadReportInterval, hotRange{start: 1 << 20, end: 1 << 21, load: 300_000, isSplittable: true})
	require.Less(t, maxLoad, 3*minOverload)
}

func TestGrowingEndGetsALargeMachineAndItsFilledRegionsLeave(t *testing.T) {
	m := newFleetModel(t)
	const splitCount = 30
	var end *region
	for row := range uint32(splitCount) {
		m.runLoad(2*protocol.LoadReportInterval, hotRange{start: row + 1, end: row + 2, load: 80_000})
		end = m.findRegion(m.table.Find(encodeRow(row + 1)))
		require.Equal(t, 4, end.leader.CoreCount)
		m.splitRegion(end.Region, []keys.Key{encodeRow(row + 2)}, largeSize)
	}
	require.LessOrEqual(t, end.leader.countRegions(replicaLoad, 1), 4)
}

func TestFilledRegionsLeaveABusyLargeMachineAsFastAsTheyFill(t *testing.T) {
	m := newFleetModel(t)
	m.runLoad(2*protocol.LoadReportInterval, hotRange{start: 1, end: 2, load: 80_000})
	var running [][]*Operator
	var end *region
	for row := range uint32(30) {
		end = m.findRegion(m.table.Find(encodeRow(row + 1)))
		m.splitRegion(end.Region, []keys.Key{encodeRow(row + 2)}, largeSize)
		for id := range m.stores {
			m.RecordHeartbeat(id, 0.55, m.now)
		}
		for loaded, load := range m.listLoads(hotRange{start: row + 2, end: row + 3, load: 80_000}) {
			load.NodeId = uint64(loaded.leader.ID)
			m.RecordLoad(&protocol.ReportLoadRequest{Regions: []*protocol.RegionLoad{load}}, m.now)
		}
		// A move takes three times as long as a region needs to fill.
		if running = append(running, m.Schedule(m.now)); row >= 3 {
			for _, operator := range running[row-3] {
				m.execute(operator)
			}
		}
		m.now = m.now.Add(protocol.LoadReportInterval)
	}
	require.Equal(t, 4, end.leader.CoreCount)
	require.LessOrEqual(t, end.leader.countRegions(replicaLoad, 1), 8)
}

func TestHotRangeIsSplitAndSpreadUntilItCools(t *testing.T) {
	for _, storeCount := range []int{3, 6, 36} {
		m := newModel(t, storeCount, 1)
		m.addTable(1, 1, 1, m.SelectInitialStores())
		m.addTable(2, 10*storeCount, largeSize, m.SelectInitialStores())
		m.settle()
		hot := hotRange{start: 1 << 20, end: 1 << 21, load: 20_000 * storeCount, isSplittable: true}
		_, maxLoad := m.runLoad(30*time.Minute, hot)
		require.Less(t, maxLoad, 4*hot.load/storeCount*8/5, "%d stores", storeCount)
		require.Less(t, m.regionCounts[1], 8*storeCount)

		operatorCount, _ := m.runLoad(30*time.Minute, hot)
		require.LessOrEqual(t, operatorCount, storeCount/3, "%d stores", storeCount)
		m.runLoad(10 * time.Minute)
		require.Equal(t, 1, m.regionCounts[1])
		m.settle()
		m.requireBalance(allTables, 0.1)
	}
}

func TestHotRowsAreSeparatedButNotSplit(t *testing.T) {
	m := newModel(t, 9, 1)
	m.addTable(1, 4, largeSize, m.SelectInitialStores())
	rows := []hotRange{{start: 1, end: 2, load: 50_000}, {start: 2, end: 3, load: 50_000}, {start: 3, end: 4, load: 50_000}}
	_, maxLoad := m.runLoad(5*time.Minute, rows...)
	require.Equal(t, 100_000, maxLoad, "each leader has its store to itself")
	require.Equal(t, 4, m.regionCounts[1])
	operatorCount, _ := m.runLoad(30*time.Minute, rows...)
	require.Zero(t, operatorCount)
}

func TestLightLoadChangesNothing(t *testing.T) {
	m := newModel(t, 6, 1)
	m.addTable(1, 1, 1, m.SelectInitialStores())
	m.settle()
	operatorCount, _ := m.runLoad(5*time.Minute, hotRange{start: 1, end: 1000, load: minOverload / 3, isSplittable: true})
	require.Zero(t, operatorCount)
}

func TestHotRegionsPreferTheMachinesWithMostIdleTime(t *testing.T) {
	m := newModel(t, 90, 3)
	m.addTable(100, 300, largeSize, m.SelectInitialStores())
	m.settle()
	for _, store := range m.stores {
		m.RecordHeartbeat(store.ID, 0.7, m.now)
	}
	expected := m.regions[1].leader.copyset
	for _, store := range expected.stores {
		m.RecordHeartbeat(store.ID, 0.3, m.now)
	}
	pass := heatPass{scheduler: m.Scheduler, now: m.now}
	for _, store := range pass.findLeastLoadedCopyset(minOverload).stores {
		require.InDelta(t, 0.3, store.machine.busyShare, 0)
	}
}
