package placement

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/keys"
	"tessel/internal/knownbug"
	"tessel/internal/protocol"
)

// The busy share of the median one-core machine in runs on 90 real ones: 0.47 at 23,000 payments a second, and 0.56 at 35,000.
const (
	fixedBusyShare, leadingBusyShare, busySharePerLoad = 0.2, 0.05, 3.2e-6
	// leadingLoadFactor is what a leader's load costs beyond that of a follower.
	leadingLoadFactor = 0.5
)

// chargeOperator adds the seconds that a transfer or a move has cost real machines, by the count of its packets.
func (m *skewedModel) chargeOperator(operator *Operator) {
	const transferSeconds, replicaMoveSeconds, senderSeconds = 0.001, 0.035, 0.05
	target := operator.Targets[0]
	for _, id := range slices.Concat(target.region.Region.Voters, target.Stores) {
		if slices.Contains(target.region.Region.Voters, id) && slices.Contains(target.Stores, id) {
			m.operatorShares[m.stores[id].machine] += transferSeconds / 2
		} else if m.operatorShares[m.stores[id].machine] += replicaMoveSeconds; id == target.region.Region.Leader {
			m.operatorShares[m.stores[id].machine] += senderSeconds
		}
	}
}

// reportBusyShares sends the heartbeats of one second, with the noise, the delays and the rate of samples of real stores.
func (m *skewedModel) reportBusyShares(regionLoads map[*region]float64) {
	const sampleLoad, activityRate, clusterSampledRegionCount = 40, 300, 1 << 16
	m.busyShares, m.operatorShares = m.operatorShares, map[*machine]float64{}
	for _, id := range slices.Sorted(maps.Keys(m.stores)) {
		member, ledLoad := m.stores[id], 0.0
		led := slices.SortedFunc(member.iterateRegions(leaderLoad, allTables), func(a, b *region) int { return cmp.Compare(a.Region.ID, b.Region.ID) })
		sampled := map[*region]float64{}
		for _, written := range led {
			load := regionLoads[written]
			ledLoad, sampled[written] = ledLoad+load, max(load+m.random.NormFloat64()*math.Sqrt(sampleLoad*load), 0)
		}
		if m.busyShares[member.machine] += leadingLoadFactor * busySharePerLoad * ledLoad; len(led) > 0 {
			m.busyShares[member.machine] += leadingBusyShare
		}
		if (m.now.Unix()+int64(id))%int64(len(m.stores)/activityRate+1) != 0 {
			continue
		}
		slices.SortStableFunc(led, func(a, b *region) int { return cmp.Compare(sampled[b], sampled[a]) })
		activity := &protocol.StoreActivity{TotalLoad: uint64(ledLoad)}
		for _, written := range led[:min(len(led), clusterSampledRegionCount/len(m.stores))] {
			activity.RegionIds = append(activity.RegionIds, uint64(written.Region.ID))
			activity.WriteLoads, activity.ReadLoads = append(activity.WriteLoads, uint32(sampled[written])), append(activity.ReadLoads, 0)
		}
		m.RecordActivity(id, activity, m.now)
	}
	for _, known := range m.listMachines() {
		m.busyShares[known] = m.getSlowdown(known) * (fixedBusyShare + m.busyShares[known] + busySharePerLoad*float64(m.machineLoads[known])) / float64(known.capacity)
		m.busySeconds[known] += m.busyShares[known]
		m.reportedShares[known] += (min(m.busyShares[known]*(1+0.12*m.random.NormFloat64()), 1) - m.reportedShares[known]) / 3
	}
	for id, member := range m.stores {
		m.RecordHeartbeat(id, m.reportedShares[member.machine], m.now)
	}
}

// listMachines is in the order of the stores' IDs.
func (m *model) listMachines() (machines []*machine) {
	for _, id := range slices.Sorted(maps.Keys(m.stores)) {
		machines = append(machines, m.stores[id].machine)
	}
	return slices.Compact(machines)
}

// newUnevenModel returns the slowdowns too. They are from 0.7 to 1.2, and to 1.8 for an eighth of the machines.
func newUnevenModel(t *testing.T, machineCount, regionCount int, paymentRate float64) (*skewedModel, map[*machine]float64) {
	m, slowdowns := newSkewedModel(t, machineCount, regionCount, paymentRate), map[*machine]float64{}
	for _, known := range m.listMachines() {
		if slowdowns[known] = 0.7 + 0.5*m.random.Float64(); m.random.IntN(8) == 0 {
			slowdowns[known] = 1.2 + 0.6*m.random.Float64()
		}
	}
	m.getSlowdown, m.reportedShares = func(measured *machine) float64 { return slowdowns[measured] }, map[*machine]float64{}
	m.operatorShares = map[*machine]float64{}
	return m, slowdowns
}

// runUnevenPayments returns the highest mean busy share of a machine.
func (m *skewedModel) runUnevenPayments(duration time.Duration) float64 {
	m.busySeconds = map[*machine]float64{}
	m.runPayments(duration)
	sums := slices.Sorted(maps.Values(m.busySeconds))
	getShare := func(index int) float64 { return sums[index] / duration.Seconds() }
	m.t.Logf("busy shares: median %.2f, 90th percentile %.2f, highest %.2f", getShare(len(sums)/2), getShare(len(sums)*9/10), getShare(len(sums)-1))
	return getShare(len(sums) - 1)
}

// findBusiestEnd returns the region to which the busiest payee appends in firstHistoryTable.
func (m *skewedModel) findBusiestEnd() *region {
	end := m.rows[slices.IndexFunc(m.rows, func(written *writtenRow) bool { return written.table == firstHistoryTable })]
	return m.findRegion(m.table.Find(encodeTableRow(end.table, end.row)))
}

// K622.
func TestSlowTriplesShedRegionsUntilNoneIsSaturated(t *testing.T) {
	m, slowdowns := newUnevenModel(t, 90, 15_000, 40_000)
	slowStores := m.findBusiestEnd().stores
	for _, member := range slowStores {
		slowdowns[member.machine] = 1.7
	}
	m.runUnevenPayments(25 * time.Second)
	require.NotEqual(t, slowStores[0].machine, m.findBusiestEnd().stores[0].machine)
	m.runUnevenPayments(20 * time.Second)
	require.Less(t, m.runUnevenPayments(30*time.Second), 0.88)
	require.Less(t, m.operatorCounts[PurposeShedLoad]+m.operatorCounts[PurposeBalanceReplica], 45, "the moves have not subsided")
	for _, placed := range m.regions {
		require.True(t, isInOneCopyset(placed.stores))
	}
}

func TestTripleWithoutHotRegionsLeavesSaturationWithinSeconds(t *testing.T) {
	if knownbug.ExpectFailure(t, "K622", "busy share after 20 s") {
		return
	}
	const slowdown = 2.5
	m, slowdowns := newUnevenModel(t, 90, 15_000, 40_000)
	for known := range slowdowns {
		slowdowns[known] = 1
	}
	m.runUnevenPayments(10 * time.Second)
	coldest := slices.MinFunc(m.listMachines(), func(a, b *machine) int { return cmp.Compare(m.busySeconds[a], m.busySeconds[b]) })
	for _, member := range m.stores {
		if member.machine == coldest {
			for _, partner := range member.copyset.stores {
				slowdowns[partner.machine] = slowdown
			}
		}
	}
	require.Greater(t, m.runUnevenPayments(5*time.Second), 1.0, "the slowdown must saturate a machine")
	m.runUnevenPayments(15 * time.Second)
	require.Less(t, m.runUnevenPayments(5*time.Second), 1.0, "busy share after 20 s")
}

// runEvenLoad reports regionLoad for each region, and returns the number of operators of each purpose. The machines of slow
// have slowBusyShare whatever they carry, and the others otherBusyShare.
func (m *model) runEvenLoad(duration time.Duration, regionLoad uint32, slow *copyset, slowBusyShare, otherBusyShare float64) map[Purpose]int {
	counts := map[Purpose]int{}
	for end := m.now.Add(duration); m.now.Before(end); m.now = m.now.Add(time.Second) {
		for id, member := range m.stores {
			activity, busyShare := &protocol.StoreActivity{}, otherBusyShare
			for led := range member.iterateRegions(leaderLoad, allTables) {
				activity.RegionIds = append(activity.RegionIds, uint64(led.Region.ID))
				activity.WriteLoads, activity.ReadLoads = append(activity.WriteLoads, regionLoad), append(activity.ReadLoads, 0)
			}
			if slices.ContainsFunc(slow.stores, func(other *store) bool { return other.machine == member.machine }) {
				busyShare = slowBusyShare
			}
			m.RecordActivity(id, activity, m.now)
			m.RecordHeartbeat(id, busyShare, m.now)
		}
		for _, operator := range m.Schedule(m.now) {
			counts[operator.Purpose]++
			m.execute(operator)
		}
	}
	return counts
}

func TestShedRegionsReturnOnlyAfterTheMachineHasLongBeenIdle(t *testing.T) {
	m, _ := newTripleModel(t)
	slow := m.stores[1].copyset
	countRegions := func() int { return slow.stores[0].countRegions(replicaLoad, allTables) }
	evenCount := countRegions()
	require.InDelta(t, 15, m.runEvenLoad(time.Minute, 500, slow, 0.95, 0.3)[PurposeShedLoad], 2, "more moves would saturate a machine")
	m.runEvenLoad(3*time.Minute, 500, slow, 0.95, 0.3)
	shedCount := countRegions()
	require.InDelta(t, evenCount/minLoadDivisor, shedCount, 2, "a busy share that does not follow the load must not empty the triple")

	require.Empty(t, m.runEvenLoad(2*sheddingHoldTime, 500, slow, 0.55, 0.3))
	require.Empty(t, m.runEvenLoad(sheddingHoldTime/2, 0, slow, 0.1, 0.1))
	m.runEvenLoad(sheddingHoldTime, 0, slow, 0.1, 0.1)
	require.Greater(t, countRegions(), evenCount/2)
}

// K1243.
func TestBalancingByCountPausesBetweenTheMovesOfABusyMachine(t *testing.T) {
	for busyShare, expectedCount := range map[float64]int{0.6: 12, 0.9: 3} {
		m, _ := newTripleModel(t)
		m.addTable(101, 300, largeSize, listStoreIDs(m.stores[1].copyset.stores))
		m.now = m.now.Add(2 * growthWindow)
		require.Equal(t, expectedCount, m.runEvenLoad(12*time.Second, 0, m.stores[1].copyset, busyShare, 0.3)[PurposeBalanceReplica])
		require.Greater(t, m.runEvenLoad(12*time.Second, 0, m.stores[1].copyset, 0.3, 0.3)[PurposeBalanceReplica], 36)
	}
}

func TestNothingIsShedWithoutAGain(t *testing.T) {
	m, _ := newTripleModel(t)
	slow := m.stores[1].copyset
	require.Empty(t, m.runEvenLoad(time.Minute, 500, slow, 0.55, 0.2), "no machine is busy")
	require.Empty(t, m.runEvenLoad(time.Minute, 0, slow, 1, 0.2), "the regions are idle")
	require.Empty(t, m.runEvenLoad(time.Minute, 500, slow, 1, 0.95), "all machines are busy")
	require.Empty(t, m.runEvenLoad(time.Minute, 500, slow, 0.3, 0.3))
	require.Empty(t, m.runEvenLoad(2*time.Second, 500, slow, 1, 0.3), "the machines are busy only briefly")
	for _, large := range m.regions {
		large.SizeBytes = 64 << 20
	}
	require.Empty(t, m.runEvenLoad(time.Minute, 500, slow, 1, 0.3), "a move costs more than half a minute of the region's load")
}

// K1240.
func TestOnlyTheNewestRowsOfAGrowingEndLeaveASaturatedTriple(t *testing.T) {
	m, _ := newTripleModel(t)
	parent := m.findRegion(m.table.Find(keys.TablePrefix(100)))
	slow, endKey := parent.leader.copyset, append(keys.TablePrefix(100), 0)
	m.runEvenLoad(10*time.Second, 0, slow, 1, 0.3)
	for _, member := range m.stores {
		member.activity.totalLoad = 10_000
	}
	// The move of a cold region never ends.
	led := slices.Collect(parent.leader.iterateRegions(leaderLoad, allTables))
	cold := led[slices.IndexFunc(led, func(other *region) bool { return other != parent })]
	require.True(t, m.tryStartColdMove(newOperator(PurposeMoveFilled, newTarget(cold, m.selectNeighborTriple(cold))), m.now))
	stuck := cold.operator
	m.regionSizeBytes, parent.SizeBytes = 8<<20, 6<<20
	m.RecordLoad(&protocol.ReportLoadRequest{Regions: []*protocol.RegionLoad{{
		RegionId: uint64(parent.Region.ID), Epoch: uint64(parent.Region.Epoch), NodeId: uint64(parent.leader.ID), WriteLoad: 10_000, EndKey: endKey,
	}}}, m.now)
	splits := m.Schedule(m.now)
	require.Len(t, splits, 1)
	require.Equal(t, []keys.Key{endKey}, splits[0].SplitKeys)

	// The response to a split names no leader of the new region.
	route, endID := parent.Region, protocol.RegionID(m.lastRegionID+1)
	m.putRegion(route.ID, keys.Span{Start: route.Span.Start, End: endKey}, route.Voters, route.Leader, 6<<20)
	m.putRegion(endID, keys.Span{Start: endKey, End: route.Span.End}, route.Voters, 0, 1000)
	m.Finish(splits[0], true, m.now)
	moves := m.Schedule(m.now)
	require.Len(t, moves, 1)
	require.Equal(t, endID, moves[0].Targets[0].RegionID)
	m.execute(moves[0])
	m.execute(stuck)
	require.NotEqual(t, slow.stores[0].machine, m.regions[endID].stores[0].machine)

	// A hot region elsewhere keeps the heat pass running.
	runWithBusyShare := func(busyShare float64) (filledMoveCount int) {
		for range 5 {
			end := m.regions[endID]
			m.RecordLoad(&protocol.ReportLoadRequest{Regions: []*protocol.RegionLoad{{
				RegionId: uint64(endID), Epoch: uint64(end.Region.Epoch), NodeId: uint64(end.leader.ID), WriteLoad: 2000,
			}}}, m.now)
			filledMoveCount += m.runEvenLoad(time.Second, 0, slow, busyShare, 0.3)[PurposeMoveFilled]
		}
		return filledMoveCount
	}
	require.Zero(t, runWithBusyShare(0.9))
	require.Equal(t, 1, runWithBusyShare(0.6))
}

func TestReplicaOnTheSaturatedMachineMovesFirst(t *testing.T) {
	m, _ := newTripleModel(t)
	moved := m.regions[1]
	target := newTarget(moved, m.selectNeighborTriple(moved))
	for _, follower := range removeStore(moved.stores, moved.leader) {
		m.RecordHeartbeat(follower.ID, 1, m.now)
		removedID, _ := m.SelectNextMove(moved.Region, target)
		require.Equal(t, follower.ID, removedID)
		m.RecordHeartbeat(follower.ID, 0.3, m.now)
	}
}

// K1041.
func TestLoadLeavesSlowMachinesWhileAZoneIsAbsent(t *testing.T) {
	m, slowdowns := newUnevenModel(t, 90, 3000, 30_000)
	zone := m.listZone()
	m.skipsForcedChanges = true // A merge needs all stores.
	m.loseStores(zone)
	slowStores := slices.DeleteFunc(slices.Clone(m.findBusiestEnd().stores), m.isAbsent)
	for _, member := range slowStores {
		slowdowns[member.machine] = 1.7
	}
	m.runUnevenPayments(30 * time.Second)
	require.NotContains(t, m.findBusiestEnd().stores, slowStores[0])
	for _, placed := range m.regions {
		require.Len(t, placed.stores, ReplicaCount)
		require.Zero(t, sumConflicts(placed.stores))
		require.True(t, placed.leader.isLive())
	}
	for _, member := range zone {
		m.returnStore(member)
	}
	m.runUnevenPayments(30 * time.Second)
	for _, placed := range m.regions {
		require.True(t, isInOneCopyset(placed.stores))
	}
}
