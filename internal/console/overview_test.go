package console

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"slices"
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
		for j := range 3 {
			region.Replicas = append(region.Replicas, &protocol.Replica{NodeId: uint64(3*i%storeCount + j + 1)})
		}
		s.routes.Insert(&protocol.RegionRoute{Region: region, LeaderNodeId: uint64(i%storeCount + 1)})
	}
	for i := range uint64(storeCount) {
		s.status.Nodes = append(s.status.Nodes, &protocol.NodeStatus{Node: &protocol.Node{NodeId: i + 1, Name: fmt.Sprint("store-", i+1), IsLive: i+1 < storeCount}})
		store := &protocol.StoreActivity{FollowerLags: []*protocol.FollowerLag{{NodeId: i/3 + 1, RegionCount: 1, LagSeconds: float64(i)}}}
		for j := range uint64(21) {
			store.RegionIds, store.WriteLoads, store.ReadLoads = append(store.RegionIds, 1+i+2*j*storeCount), append(store.WriteLoads, 30), append(store.ReadLoads, 0)
		}
		for j := range 8 {
			store.OldestLocks = append(store.OldestLocks, &protocol.HeldLocks{StartTs: 8*(storeCount-i) + uint64(j), FirstKey: getRegionKey(j), AgeSeconds: float64(i)})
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
	s.lockHolders = selectOldestHolders(s.activity.Stores)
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
	var zoomed selection
	for range 2 {
		row := described.HeatRows[len(described.HeatRows)-1]
		require.Equal(t, hotTableID, row.TableID)
		index := slices.IndexFunc(row.Cells, func(cell heatCell) bool { return cell.Read == hotLoad })
		hottest = row.Cells[index]
		require.Len(t, row.Markers, 1)
		zoomed = selection{tableID: hotTableID, span: keys.Span{Start: hottest.Start.Key, End: row.Cells[index+1].Start.Key}}
		described = s.describe(zoomed)
	}
	require.Equal(t, 1, hottest.RegionCount)
	require.Equal(t, fmt.Sprintf("/%d/%08x", hotTableID, hotIndex), hottest.Start.Text)

	// A merge of earlier regions does not move the zoomed keys.
	firstIndex := int(hotTableID-keys.FirstUserTableID) * regionsPerTable
	s.routes.Insert(&protocol.RegionRoute{Region: &protocol.RegionDescriptor{RegionId: 1 << 30, Epoch: 2, StartKey: getRegionKey(firstIndex), EndKey: getRegionKey(firstIndex + 9)}})
	summarizeWithTables(s)
	require.Equal(t, []heatCell{hottest}, s.describe(zoomed).HeatRows[0].Cells)
}

func TestUnhealthyRegionsAreReported(t *testing.T) {
	s := newLargeSample()
	s.status.Nodes[storeCount-2].Node.IsLive = false
	summarizeWithTables(s)
	described := s.describe(selection{})
	// The last copyset has one live store.
	require.Equal(t, healthCounts{UnavailableCount: 150}, described.RegionHealth)
	require.Contains(t, described.Warnings[0], "150 of 150000 regions are unavailable")
	require.Equal(t, "Down: store-2999, store-3000.", described.Warnings[1])
	require.True(t, slices.ContainsFunc(described.HeatRows[0].Cells, func(cell heatCell) bool { return cell.UnavailableCount > 0 }))

	s.status.Nodes[storeCount-2].Node.IsLive = true
	summarizeWithTables(s)
	require.Equal(t, healthCounts{UnderReplicatedCount: 150}, s.describe(selection{}).RegionHealth)
}

func TestStatementTotalsIncludeThoseNotListed(t *testing.T) {
	gateway := &protocol.GatewayAnswer{WindowSeconds: 1}
	for i := range 2 * maxStatementCount {
		gateway.Statements = append(gateway.Statements, &protocol.StatementLatency{Text: fmt.Sprint(i), BucketCounts: []uint64{2}, TotalSeconds: float64(i)})
	}
	gateway.Statements[0].ErrorCounts = map[string]uint64{"42601": 2}
	s, described := &sample{gateways: []*protocol.GatewayAnswer{gateway, gateway}}, &overview{}
	s.describeStatements(described, "")
	require.Equal(t, "49", described.Statements[0].Text)
	require.EqualValues(t, 200, described.StatementTotal.Rate)
	require.Equal(t, map[string]uint64{"42601": 4}, described.StatementTotal.ErrorCounts)
	s.describeStatements(described, "errors")
	require.Equal(t, "0", described.Statements[0].Text)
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

func TestTransactionHasOneRowOfLocks(t *testing.T) {
	s, described := &sample{activity: &protocol.GetClusterActivityResponse{}}, &overview{}
	for i := range 2 * maxLockCount {
		s.activity.Stores = append(s.activity.Stores, &protocol.StoreActivity{OldestLocks: []*protocol.HeldLocks{
			{StartTs: 1, RegionId: uint64(i + 1), FirstKey: getRegionKey(i), LockCount: 2},
			{StartTs: 1, ProcessId: 7, FirstKey: getRegionKey(i), LockCount: 1, WaiterCount: 1},
			{StartTs: uint64(i + 2), RegionId: uint64(i + 1), FirstKey: getRegionKey(i), LockCount: 1},
		}})
	}
	s.lockHolders = selectOldestHolders(s.activity.Stores)
	s.describeLocks(described)
	require.Len(t, described.Locks, maxLockCount)
	oldest := described.Locks[0]
	require.Equal(t, []uint64{4 * maxLockCount, 2 * maxLockCount, 7}, []uint64{oldest.LockCount, uint64(oldest.WaiterCount), uint64(oldest.ProcessID)})
	require.EqualValues(t, 2, described.Locks[1].StartTS)
}
