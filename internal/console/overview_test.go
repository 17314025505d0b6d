package console

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/sql/catalog"
)

const (
	storeCount, regionsPerTable, tableCount = 3000, 7500, 20
	hotTableID, hotIndex, hotLoad           = keys.FirstUserTableID + 19, 4711, 90_000
)

func getRegionKey(index int) keys.Key {
	return binary.BigEndian.AppendUint32(keys.TablePrefix(keys.FirstUserTableID+keys.TableID(index/regionsPerTable)), uint32(index%regionsPerTable))
}

// newLargeSample returns 150,000 regions on 3,000 stores, each with a full sample. The last store is down.
func newLargeSample() *sample {
	s := &sample{status: &protocol.GetClusterStatusResponse{}, activity: &protocol.GetClusterActivityResponse{}, routes: &routing.Table{}}
	for i := range regionsPerTable * tableCount {
		region := &protocol.RegionDescriptor{RegionId: uint64(i + 1), Epoch: 1, StartKey: getRegionKey(i), EndKey: getRegionKey(i + 1)}
		s.routes.Insert(&protocol.RegionRoute{Region: region, LeaderNodeId: uint64(i%storeCount + 1)})
	}
	for i := range uint64(storeCount) {
		s.status.Nodes = append(s.status.Nodes, &protocol.NodeStatus{Node: &protocol.Node{NodeId: i + 1, Name: fmt.Sprint("store-", i+1), IsLive: i+1 < storeCount}})
		store := &protocol.StoreActivity{FollowerLags: []*protocol.FollowerLag{{NodeId: i/3 + 1, RegionCount: 1, LagSeconds: float64(i)}}}
		for j := range uint64(21) {
			store.RegionIds, store.WriteLoads, store.ReadLoads = append(store.RegionIds, 1+i+2*j*storeCount), append(store.WriteLoads, 30), append(store.ReadLoads, 0)
		}
		for j := range 8 {
			store.OldestLocks = append(store.OldestLocks, &protocol.HeldLocks{FirstKey: getRegionKey(j), AgeSeconds: float64(i)})
		}
		s.activity.Stores = append(s.activity.Stores, store)
	}
	hotRegionIndex := int(hotTableID-keys.FirstUserTableID)*regionsPerTable + hotIndex
	s.activity.Stores = append(s.activity.Stores, &protocol.StoreActivity{
		RegionIds: []uint64{uint64(hotRegionIndex + 1)}, WriteLoads: []uint32{0}, ReadLoads: []uint32{hotLoad},
	})
	s.activity.RecentChanges = []*protocol.CompletedChange{{Kind: "move", Key: getRegionKey(hotRegionIndex)}}
	return s
}

// summarizeWithTables removes the tables afterwards, because they have no codec to format keys.
func summarizeWithTables(s *sample) {
	s.formatter = catalog.KeyFormatter{}
	for i := range keys.TableID(tableCount) {
		s.formatter[keys.FirstUserTableID+i] = &catalog.Relation{Name: fmt.Sprint("table", i)}
	}
	s.summarize()
	s.formatter = nil
}

func TestLargeClusterShowsItsOutliers(t *testing.T) {
	s := newLargeSample()
	summarizeWithTables(s)
	described := s.describe(selection{})
	encoded, err := json.Marshal(described)
	require.NoError(t, err)
	require.Less(t, len(encoded), 400<<10)
	require.Equal(t, "store-3000", described.Nodes[0].Name)
	require.Equal(t, lagRow{Store: "store-1000", RegionCount: 3, LagSeconds: storeCount - 1}, described.Lags[0])
	require.EqualValues(t, storeCount-1, described.Locks[0].AgeSeconds)
	require.Equal(t, 11, s.describe(selection{nodeFilter: "STORE-271"}).NodeMatchCount)

	// One click on the hottest cell leads to the hot region.
	var hottest heatCell
	for range 2 {
		row := described.HeatRows[len(described.HeatRows)-1]
		require.Equal(t, hotTableID, row.TableID)
		hottest = selectFirst(row.Cells, 1, func(a, b heatCell) int { return int(b.Read) - int(a.Read) })[0]
		require.EqualValues(t, hotLoad, hottest.Read)
		require.Len(t, row.Markers, 1)
		described = s.describe(selection{tableID: hotTableID, firstIndex: hottest.FirstIndex, regionCount: hottest.RegionCount})
	}
	require.Equal(t, 1, hottest.RegionCount)
	require.Equal(t, fmt.Sprintf("/%d/%08x", hotTableID, hotIndex), hottest.StartKey)
	require.Equal(t, 1, s.describe(selection{tableID: hotTableID, firstIndex: 1 << 31, regionCount: 1 << 31}).HeatRows[0].RegionCount)
}

// BenchmarkRefresh has the gateway's work for one refresh of a large cluster's page, after its calls.
func BenchmarkRefresh(b *testing.B) {
	s := newLargeSample()
	for b.Loop() {
		summarizeWithTables(s)
		encoded, err := json.Marshal(s.describe(selection{}))
		require.NoError(b, err)
		b.ReportMetric(float64(len(encoded)), "response-bytes")
	}
}
