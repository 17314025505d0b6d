package placement

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/keys"
	"tessel/internal/protocol"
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
			load.SplitKey = encodeRow((start + end) / 2)
		}
		loads[m.regions[route.ID]] = load
	}
	return loads
}

// runLoad reports the ranges' loads with a noise of 4%, and returns the number of operators and the highest load of a store.
func (m *model) runLoad(duration time.Duration, ranges ...hotRange) (operatorCount, maxLoad int) {
	for endTime := m.now.Add(duration); m.now.Before(endTime); m.now = m.now.Add(protocol.LoadReportInterval) {
		storeLoads := map[*store]int{}
		maxLoad = 0
		for _, hot := range ranges {
			for region, load := range m.listLoads(hot) {
				(&heat{leaderLoad: 2 * int(load.WriteLoad), followerLoad: int(load.WriteLoad)}).addTo(storeLoads, 1, region.stores, region.leader)
				load.WriteLoad = load.WriteLoad * (96 + rand.Uint64N(9)) / 100
				m.RecordLoad(&protocol.ReportLoadRequest{NodeId: uint64(region.leader.ID), Regions: []*protocol.RegionLoad{load}}, m.now)
			}
		}
		for _, load := range storeLoads {
			maxLoad = max(maxLoad, load)
		}
		for _, operator := range m.Schedule(m.now) {
			operatorCount++
			if operator.SplitKey == nil {
				m.execute(operator)
				continue
			}
			parent := operator.Targets[0].region.Region
			m.lastRegionID++
			m.putRegion(parent.ID, keys.Span{Start: parent.Span.Start, End: operator.SplitKey}, parent.Voters, parent.Leader, 1)
			m.putRegion(protocol.RegionID(m.lastRegionID), keys.Span{Start: operator.SplitKey, End: parent.Span.End}, parent.Voters, parent.Leader, 1)
			m.Finish(operator, true, m.now)
		}
	}
	return operatorCount, maxLoad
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

func TestLightLoadAndBurstsChangeNothing(t *testing.T) {
	m := newModel(t, 6, 1)
	m.addTable(1, 1, 1, m.SelectInitialStores())
	m.settle()
	operatorCount, _ := m.runLoad(5*time.Minute, hotRange{start: 1, end: 1000, load: minOverload / 3, isSplittable: true})
	require.Zero(t, operatorCount)
	m.runLoad(time.Minute)
	burstCount, _ := m.runLoad(protocol.LoadReportInterval, hotRange{start: 1, end: 1000, load: 100 * minOverload, isSplittable: true})
	operatorCount, _ = m.runLoad(time.Minute)
	require.Zero(t, burstCount+operatorCount)
}
