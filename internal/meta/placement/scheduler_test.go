package placement

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/routing"
)

const (
	testRegionSize = 1000
	largeSize      = testRegionSize / 2
)

// model is a cluster in which operators take effect at the next step.
type model struct {
	*Scheduler
	t            testing.TB
	now          time.Time
	lastRegionID uint64
	lastEpoch    uint64
	moveCount    int
}

// newModel puts three stores on each machine if zoneCount is not 1, and machines in zones in turn.
func newModel(t testing.TB, storeCount, zoneCount int) *model {
	m := &model{Scheduler: NewScheduler(&routing.Table{}, testRegionSize), t: t, now: time.Unix(1e9, 0)}
	m.addStores(storeCount, zoneCount)
	return m
}

func (m *model) addStores(count, zoneCount int) {
	for range count {
		index := len(m.stores)
		machine := index
		if zoneCount > 1 {
			machine /= 3
		}
		m.SetStore(StoreInfo{ID: protocol.NodeID(index + 1), Zone: fmt.Sprint(machine % zoneCount), Machine: fmt.Sprint(machine), State: StoreLive})
	}
	m.assignCopysets()
}

func (m *model) assignCopysets() {
	for id, copyset := range m.AssignCopysets() {
		info := m.stores[id].StoreInfo
		info.Copyset = copyset
		m.SetStore(info)
	}
}

// CountRegions returns how many replicas and leaders the store has once the running operators have ended.
func (m *model) CountRegions(id protocol.NodeID) (replicaCount, leaderCount int) {
	return m.stores[id].loads[replicaLoad].total, m.stores[id].loads[leaderLoad].total
}

func (m *model) setState(id protocol.NodeID, state StoreState) {
	info := m.stores[id].StoreInfo
	info.State = state
	m.SetStore(info)
}

func (m *model) putRegion(id protocol.RegionID, span keys.Span, stores []protocol.NodeID, leader protocol.NodeID, sizeBytes uint64) {
	m.lastEpoch++
	descriptor := &protocol.RegionDescriptor{RegionId: uint64(id), StartKey: span.Start, EndKey: span.End, Epoch: m.lastEpoch}
	for _, store := range stores {
		descriptor.Replicas = append(descriptor.Replicas, &protocol.Replica{NodeId: uint64(store)})
	}
	region, removed := m.table.Insert(&protocol.RegionRoute{Region: descriptor, LeaderNodeId: uint64(leader), LeaderTerm: m.lastEpoch})
	for _, other := range removed {
		if other.ID != id {
			m.RemoveRegion(other.ID)
		}
	}
	m.SetRegion(RegionInfo{Region: region, SizeBytes: sizeBytes}, m.now)
}

// addTable puts all regions of a table on the same stores, as splits do.
func (m *model) addTable(table keys.TableID, regionCount int, sizeBytes uint64, stores []protocol.NodeID) {
	span := keys.Span{End: keys.TablePrefix(table)}
	for i := range regionCount {
		span = keys.Span{Start: span.End, End: binary.BigEndian.AppendUint32(keys.TablePrefix(table), uint32(i+1))}
		if i == regionCount-1 {
			span.End = keys.TableSpan(table).End
		}
		m.lastRegionID++
		m.putRegion(protocol.RegionID(m.lastRegionID), span, stores, stores[0], sizeBytes)
	}
}

func (m *model) execute(operator *Operator) {
	target := operator.Targets[0]
	span, sizeBytes, leader := target.region.Region.Span, target.region.SizeBytes, target.Leader
	if len(operator.Targets) == 2 {
		right := operator.Targets[1]
		require.ElementsMatch(m.t, target.Stores, right.Stores)
		span.End, sizeBytes = right.region.Region.Span.End, sizeBytes+right.region.SizeBytes
	}
	if leader == 0 {
		leader = target.region.Region.Leader
	}
	m.putRegion(target.RegionID, span, target.Stores, leader, sizeBytes)
	m.Finish(operator, true, m.now)
	if operator.Purpose == PurposeBalanceReplica {
		m.moveCount++
	}
}

// settle steps until the scheduler has started nothing for 20 s.
func (m *model) settle() {
	for idleCount, stepCount := 0, 0; idleCount < 20; stepCount++ {
		require.Less(m.t, stepCount, 200_000, "the scheduler does not converge")
		m.now = m.now.Add(time.Second)
		operators := m.Schedule(m.now)
		if next, ok := m.checks.Min(); len(operators) == 0 && len(m.unbalanced) == 0 && (!ok || next.checkTime.After(m.now)) {
			idleCount++
		} else {
			idleCount = 0
		}
		for _, operator := range operators {
			for _, limit := range operator.limits {
				require.LessOrEqual(m.t, limit.store.operatorCounts[limit.kind], limit.getMaxCount()+1)
			}
		}
		for _, operator := range operators {
			m.execute(operator)
		}
	}
}

// requireBalance checks that each live store is within a fraction of its share of the load, plus 2.
func (m *model) requireBalance(table keys.TableID, fraction float64) {
	m.t.Helper()
	stores := m.listEligibleStores()
	for kind := range loadKindCount {
		mean := float64(sumLoads(stores, kind, table)) / float64(len(stores))
		for _, store := range stores {
			expected := mean
			if kind == leaderLoad && store.isFollowerOnly {
				expected = 0
			} else if kind == leaderLoad && store.copyset.findSoleLeader() == store {
				expected *= ReplicaCount
			}
			require.InDelta(m.t, expected, store.countRegions(kind, table), expected*fraction+2, "store %d, kind %d, table %d", store.ID, kind, table)
		}
	}
}

func TestBalancesEachTableAndTheTotal(t *testing.T) {
	m := newModel(t, 6, 1)
	// The totals are even from the start, but each table is on half of the stores.
	m.addTable(100, 200, largeSize, []protocol.NodeID{1, 2, 3})
	m.addTable(101, 200, largeSize, []protocol.NodeID{4, 5, 6})
	for table := range keys.TableID(60) {
		m.addTable(200+table, 1, largeSize, []protocol.NodeID{1, 2, 3})
	}
	m.settle()
	for _, table := range []keys.TableID{100, 101, allTables} {
		m.requireBalance(table, 0.12)
	}
}

func TestCopysetsBoundPeersAndSpanZones(t *testing.T) {
	m := newModel(t, 90, 3)
	m.addTable(100, 3000, largeSize, m.SelectInitialStores())
	m.settle()
	m.addStores(90, 3)
	m.settle()
	m.requireBalance(100, 0.25)
	peers := map[*store]map[*store]bool{}
	for _, region := range m.regions {
		require.Len(t, region.stores, ReplicaCount)
		require.Zero(t, sumConflicts(region.stores), "region %d shares a zone", region.Region.ID)
		for _, member := range region.stores {
			if peers[member] == nil {
				peers[member] = map[*store]bool{}
			}
			for _, other := range region.stores {
				peers[member][other] = true
			}
		}
	}
	for _, set := range peers {
		require.LessOrEqual(t, len(set), maxCopysetSize)
	}
}

func TestReplacesReplicasOnlyOfDownStore(t *testing.T) {
	m := newModel(t, 5, 1)
	m.addTable(100, 100, largeSize, []protocol.NodeID{1, 2, 3})
	m.settle()
	before, _ := m.CountRegions(1)
	m.setState(1, StoreSuspect)
	m.settle()
	suspect, _ := m.CountRegions(1)
	require.Equal(t, before, suspect)
	m.setState(1, StoreDown)
	m.settle()
	down, _ := m.CountRegions(1)
	require.Zero(t, down)
	m.requireBalance(100, 0.1)
}

func TestAddsReplicasAsStoresJoin(t *testing.T) {
	m := newModel(t, 1, 1)
	m.addTable(100, 50, largeSize, m.SelectInitialStores())
	for _, expected := range []int{2, 3, 3} {
		m.settle()
		m.addStores(1, 1)
		m.settle()
		for _, region := range m.regions {
			require.Len(t, region.stores, expected)
		}
	}
}

func TestMergesSmallNeighborsWithinTablesOnly(t *testing.T) {
	m := newModel(t, 6, 1)
	m.addTable(100, 20, 1, []protocol.NodeID{1, 2, 3})
	m.addTable(101, 20, 1, []protocol.NodeID{4, 5, 6})
	m.addTable(102, 20, largeSize, []protocol.NodeID{4, 5, 6})
	m.settle()
	require.Equal(t, map[keys.TableID]int{100: 1, 101: 1, 102: 20}, m.regionCounts)
	m.SetDroppedSpans(keys.NewSpanSet(keys.TableSpan(101)), m.now)
	m.settle()
	require.Equal(t, map[keys.TableID]int{100: 1, 102: 20}, m.regionCounts)
}

func TestMergeHoldDelaysMerge(t *testing.T) {
	m := newModel(t, 3, 1)
	m.addTable(100, 2, 1, []protocol.NodeID{1, 2, 3})
	held := m.regions[2].RegionInfo
	held.MergeHoldEnd = m.now.Add(10 * time.Minute)
	m.SetRegion(held, m.now)
	require.Empty(t, slices.DeleteFunc(m.Schedule(m.now.Add(9*time.Minute)), func(operator *Operator) bool {
		m.execute(operator)
		return operator.Purpose != PurposeMerge
	}))
	m.now = held.MergeHoldEnd
	m.settle()
	require.Len(t, m.regions, 1)
}

func TestGrowingEndMovesBeforeItsSplits(t *testing.T) {
	m := newModel(t, 12, 1)
	m.addTable(100, 1, largeSize, []protocol.NodeID{1, 2, 3})
	const regionCount = 2000
	for i := range uint32(regionCount - 1) {
		parent := m.regions[protocol.RegionID(m.lastRegionID)].Region
		boundary := binary.BigEndian.AppendUint32(keys.TablePrefix(100), i)
		m.lastRegionID++
		m.putRegion(parent.ID, keys.Span{Start: parent.Span.Start, End: boundary}, parent.Voters, parent.Leader, largeSize)
		m.putRegion(protocol.RegionID(m.lastRegionID), keys.Span{Start: boundary, End: parent.Span.End}, parent.Voters, parent.Leader, largeSize)
		for _, operator := range m.Schedule(m.now) {
			m.execute(operator)
		}
	}
	m.requireBalance(100, 0.1)
	require.Less(t, m.moveCount, regionCount/4)
}

func TestScatterBalancesInOnePass(t *testing.T) {
	m := newModel(t, 36, 3)
	m.addTable(100, 1200, largeSize, m.SelectInitialStores())
	for _, id := range slices.Collect(maps.Keys(m.regions)) {
		operator, err := m.ForceScatter(id)
		require.NoError(t, err)
		if operator != nil {
			m.execute(operator)
		}
	}
	m.requireBalance(100, 0.2)
}

func TestForcedChangesAreRefusedOrWait(t *testing.T) {
	m := newModel(t, 3, 1)
	m.addTable(keys.MaxTableID, 2, largeSize, []protocol.NodeID{1, 2, 3})
	_, err := m.ForceSplit(9)
	require.ErrorIs(t, err, ErrNoRegion)
	_, err = m.ForceMove(1, m.now)
	require.ErrorContains(t, err, "every live store has a replica")
	_, err = m.ForceMerge(2)
	require.ErrorContains(t, err, "no right neighbor")
	_, err = m.ForceLeader(1, 4, m.now)
	require.ErrorContains(t, err, "no replica")
	_, err = m.ForceSplit(2)
	require.NoError(t, err)
	_, err = m.ForceMerge(1)
	require.ErrorIs(t, err, ErrBusy)
}

// BenchmarkChange measures one leader change and the scheduling that follows it, at 500 regions a store.
func BenchmarkChange(b *testing.B) {
	for _, storeCount := range []int{36, 450, 3000} {
		b.Run(fmt.Sprint(storeCount), func(b *testing.B) {
			m := newModel(b, storeCount, 3)
			m.addTable(100, 500*storeCount, largeSize, m.SelectInitialStores())
			for id := range protocol.RegionID(m.lastRegionID) {
				if operator, _ := m.ForceScatter(id + 1); operator != nil {
					m.execute(operator)
				}
			}
			m.settle()
			for i := 0; b.Loop(); i++ {
				region := m.regions[protocol.RegionID(i*7919%len(m.regions)+1)].Region
				m.putRegion(region.ID, region.Span, region.Voters, region.Voters[i%ReplicaCount], largeSize)
				for _, operator := range m.Schedule(m.now) {
					m.execute(operator)
				}
			}
		})
	}
}

func TestScatterAndSpreadLeaveDisputedRegion(t *testing.T) {
	m := newModel(t, 6, 3)
	m.addTable(100, 8, 1, []protocol.NodeID{1, 2, 3})
	branches := m.PlanSpread(100, 64)
	for id, region := range m.regions {
		region.Region.Route.Region.IsDisputed = true
		operator, err := m.ForceScatter(id)
		require.NoError(t, err)
		require.Nil(t, operator)
		for _, seed := range branches[0] {
			operator, err = m.ForceSeed(id, seed)
			require.NoError(t, err)
			require.Nil(t, operator)
		}
	}
}
