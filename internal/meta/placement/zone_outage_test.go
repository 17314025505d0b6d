package placement

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/protocol"
)

const outageMachineCount, outageRegionCount = 30, 900

func newOutageModel(t *testing.T) *model {
	m := newModel(t, 3*outageMachineCount, 3)
	m.addTable(100, outageRegionCount, largeSize, m.SelectInitialStores())
	m.settle()
	return m
}

// electSuccessors has the other replicas of the regions that lost leads win in turn.
func (m *model) electSuccessors(lost []*store) {
	for id, region := range m.regions {
		if slices.Contains(lost, region.leader) {
			survivors := removeStore(region.stores, region.leader)
			m.putRegion(id, region.Region.Span, listStoreIDs(region.stores), survivors[int(id)%len(survivors)].ID, region.SizeBytes)
		}
	}
}

// loseStores calls electSuccessors, and then marks the stores as down.
func (m *model) loseStores(lost []*store) {
	m.electSuccessors(lost)
	require.Empty(m.t, m.Schedule(m.now), "the stores still count as live")
	for _, state := range []StoreState{StoreSuspect, StoreDown} {
		for _, member := range lost {
			info := member.StoreInfo
			info.State, info.MayReturn = state, state == StoreDown
			m.SetStore(info)
		}
		m.assignCopysets()
		m.settle()
	}
}

func (m *model) returnStore(member *store) {
	info := member.StoreInfo
	info.State, info.MayReturn = StoreLive, false
	m.SetStore(info)
	m.RecordHeartbeat(member.ID, 0, m.now)
	m.assignCopysets()
}

func countReplicas(stores []*store) int { return sumLoads(stores, replicaLoad, allTables) }

func (m *model) listLeadingStores() []*store {
	return m.selectStoresIf(func(member *store) bool { return member.countRegions(leaderLoad, allTables) > 0 })
}

func (m *model) listZone() []*store {
	return m.selectStoresIf(func(member *store) bool { return member.Zone == "0" })
}

func TestLostZoneKeepsItsReplicasAndRegainsItsLeaders(t *testing.T) {
	m := newOutageModel(t)
	zone, expectedLeaders := m.listZone(), m.listLeadingStores()
	m.loseStores(zone)
	require.Equal(t, outageRegionCount, countReplicas(zone))
	require.Len(t, m.listLeadingStores(), outageMachineCount)
	for _, member := range zone {
		m.returnStore(member)
		operators := m.Schedule(m.now)
		require.True(t, m.UsesTriples())
		require.LessOrEqual(t, len(operators), maxTransferCount)
		for _, operator := range operators {
			require.Equal(t, PurposeBalanceLeader, operator.Purpose)
			require.Equal(t, "0", operator.Targets[0].leader.Zone)
			m.execute(operator)
		}
	}
	m.settle()
	require.ElementsMatch(t, expectedLeaders, m.listLeadingStores())
}

func TestReplicasOfALostZoneAreRebuiltInTheEnd(t *testing.T) {
	for name, run := range map[string]func(m *model, zone []*store) (rebuilt []*store){
		"long outage": func(m *model, zone []*store) []*store {
			m.now = m.now.Add(zoneRepairDelay)
			return zone
		},
		"one store does not return": func(m *model, zone []*store) []*store {
			for _, member := range zone[1:] {
				m.returnStore(member)
			}
			m.Schedule(m.now)
			m.now = m.now.Add(zoneReturnDelay)
			return zone[:1]
		},
		"decommissioned": func(m *model, zone []*store) []*store {
			info := zone[0].StoreInfo
			info.MayReturn = false
			m.SetStore(info)
			return zone[:1]
		},
	} {
		t.Run(name, func(t *testing.T) {
			m := newOutageModel(t)
			m.loseStores(m.listZone())
			rebuilt := run(m, m.listZone())
			m.settle()
			require.Zero(t, countReplicas(rebuilt))
		})
	}
}

func TestLostMachineIsRebuiltAtOnceAndItsPartnersKeepOneLeaderInEachTriple(t *testing.T) {
	m := newOutageModel(t)
	lost := m.selectStoresIf(func(member *store) bool { return member.Machine == "0" })
	m.loseStores(lost)
	require.Zero(t, countReplicas(lost))
	require.Len(t, m.listLeadingStores(), outageMachineCount)
}

func TestLeadersReturnLaterToAStoreThatKeepsLosingThem(t *testing.T) {
	m := newOutageModel(t)
	leader := m.regions[1].leader
	var delays []time.Duration
	for range 3 {
		var lostIDs []protocol.RegionID
		for region := range leader.iterateRegions(leaderLoad, allTables) {
			lostIDs = append(lostIDs, region.Region.ID)
		}
		for _, id := range lostIDs {
			region := m.regions[id]
			m.putRegion(id, region.Region.Span, listStoreIDs(region.stores), removeStore(region.stores, leader)[0].ID, region.SizeBytes)
		}
		lossTime := m.now
		var operators []*Operator
		for len(operators) == 0 {
			m.now = m.now.Add(time.Second)
			m.RecordHeartbeat(leader.ID, 0.6, m.now)
			operators = m.Schedule(m.now)
		}
		delays = append(delays, m.now.Sub(lossTime))
		for ; len(operators) > 0; operators = m.Schedule(m.now) {
			require.LessOrEqual(t, len(operators), maxTransferCount)
			for _, operator := range operators {
				m.execute(operator)
			}
		}
		require.Equal(t, len(lostIDs), leader.countRegions(leaderLoad, allTables))
	}
	require.Equal(t, []time.Duration{2 * time.Second, 4 * time.Second, 8 * time.Second}, delays)
}

func TestMachinesOfAZoneThatReturnWithEmptyDisksKeepTheirPartners(t *testing.T) {
	m := newOutageModel(t)
	zone := m.listZone()
	m.loseStores(zone)
	for _, lost := range zone {
		info := lost.StoreInfo
		info.MayReturn = false
		m.SetStore(info)
		m.SetStore(StoreInfo{ID: lost.ID + 1000, Zone: lost.Zone, Machine: lost.Machine, State: StoreLive})
		m.assignCopysets()
	}
	m.settle()
	require.Zero(t, countReplicas(zone))
	m.requirePeers(2, 2)
	require.Len(t, m.listLeadingStores(), outageMachineCount)
}

func TestRepairOfALostZoneKeepsPeersBoundedAndStoresEven(t *testing.T) {
	m := newOutageModel(t)
	zone, largestCount := m.listZone(), 0
	for _, member := range m.stores {
		largestCount = max(largestCount, member.countRegions(replicaLoad, allTables))
	}
	m.loseStores(zone)
	m.now = m.now.Add(zoneRepairDelay)
	m.settle()
	require.Zero(t, countReplicas(zone))
	peerCount, _ := m.countPeers()
	require.LessOrEqual(t, peerCount, 4, "the partner, the substitute, and both stores of one other triple")
	const meanReplicaCount = ReplicaCount * outageRegionCount / (2 * outageMachineCount / 3)
	machineCounts := map[*machine]int{}
	for _, member := range m.listEligibleStores() {
		require.LessOrEqual(t, member.countRegions(replicaLoad, allTables), 2*largestCount, "its own triple and one other")
		machineCounts[member.machine] += member.countRegions(replicaLoad, allTables)
	}
	for _, count := range machineCounts {
		require.InDelta(t, meanReplicaCount, count, meanReplicaCount/4)
	}
}

// recordBusyShares sends a heartbeat from each live store.
func (m *model) recordBusyShares(getBusyShare func(*store) float64) {
	for _, member := range m.listEligibleStores() {
		m.RecordHeartbeat(member.ID, getBusyShare(member), m.now)
	}
}

// runForOneMinute returns the operators that have run, each of which takes 50 ms.
func (m *model) runForOneMinute(getBusyShare func(*store) float64) (executed []*Operator) {
	for range 1200 {
		m.now = m.now.Add(50 * time.Millisecond)
		m.recordBusyShares(getBusyShare)
		for _, operator := range m.Schedule(m.now) {
			executed = append(executed, operator)
			m.execute(operator)
		}
	}
	return executed
}

func TestRepairOfALostZoneGivesNoReplicasToTheBusiestMachines(t *testing.T) {
	m := newOutageModel(t)
	zone := m.listZone()
	m.loseStores(zone)
	busyStores := m.selectStoresIf(func(member *store) bool { return member.Machine == "1" || member.Machine == "5" })
	expectedCount := countReplicas(busyStores)
	m.now = m.now.Add(zoneRepairDelay)
	m.runForOneMinute(func(member *store) float64 {
		if slices.Contains(busyStores, member) {
			return 0.65
		}
		return 0.4
	})
	require.Zero(t, countReplicas(zone))
	require.Equal(t, expectedCount, countReplicas(busyStores))
}

func TestRepairsTakeOnlyIdleTime(t *testing.T) {
	// Each machine has about 90 regions to repair, and receives 45.
	for busyShare, expectedCounts := range map[float64][2]int{0.3: {outageRegionCount, outageRegionCount}, 0.71: {300, 550}, 1: {150, 280}} {
		m := newOutageModel(t)
		m.loseStores(m.listZone())
		m.now = m.now.Add(zoneRepairDelay)
		repairs := slices.DeleteFunc(m.runForOneMinute(func(*store) float64 { return busyShare }), func(operator *Operator) bool { return operator.Purpose != PurposeRepair })
		require.GreaterOrEqual(t, len(repairs), expectedCounts[0], "busy share %g", busyShare)
		require.LessOrEqual(t, len(repairs), expectedCounts[1], "busy share %g", busyShare)
	}
}

func TestRegionsThatLackAReplicaAreRepairedBeforeADecommissionGoesOn(t *testing.T) {
	m := newOutageModel(t)
	getBusyShare := func(*store) float64 { return 1 }
	m.recordBusyShares(getBusyShare)
	lost := m.regions[1].stores[0]
	// The stores of the same machine, so all repairs spend the budgets of the same two partners.
	leaving := m.selectStoresIf(func(member *store) bool { return member.machine == lost.machine && member != lost })
	for _, member := range leaving {
		m.setState(member.ID, StoreDecommissioning)
	}
	for _, operator := range m.Schedule(m.now) {
		m.execute(operator)
	}
	m.setState(lost.ID, StoreDown)
	m.runForOneMinute(getBusyShare)
	require.Zero(t, countReplicas([]*store{lost}))
	require.NotZero(t, countReplicas(leaving))
}

// runPass executes the operators of one pass, a second after the last.
func (m *model) runPass(getBusyShare func(*store) float64) {
	m.now = m.now.Add(time.Second)
	m.recordBusyShares(getBusyShare)
	for _, operator := range m.Schedule(m.now) {
		m.execute(operator)
	}
}

func TestSaturatedPartnersOfASilentZoneGatherTheirLeadersAtOnce(t *testing.T) {
	m := newOutageModel(t)
	zone := m.listZone()
	m.electSuccessors(zone)
	require.Greater(t, len(m.listLeadingStores()), outageMachineCount)
	for _, member := range zone {
		m.setState(member.ID, StoreSuspect)
	}
	m.runPass(func(*store) float64 { return 0.95 })
	require.Len(t, m.listLeadingStores(), outageMachineCount)
}

func TestReturnedZoneGetsItsLeadersOnlyWithIdleTime(t *testing.T) {
	m := newOutageModel(t)
	zone, expectedLeaders := m.listZone(), m.listLeadingStores()
	m.runPass(func(*store) float64 { return 0.4 })
	m.loseStores(zone)
	for _, member := range zone {
		m.returnStore(member)
	}
	for _, zoneBusyShare := range slices.Concat([]float64{0.3, 0.5}, slices.Repeat([]float64{1}, 20)) {
		m.runPass(func(member *store) float64 {
			if slices.Contains(zone, member) {
				return zoneBusyShare
			}
			return 0.5
		})
		require.Zero(t, sumLoads(zone, leaderLoad, allTables))
	}
	for range 40 {
		m.runPass(func(*store) float64 { return 0.4 })
	}
	require.ElementsMatch(t, expectedLeaders, m.listLeadingStores())
}

func TestForcedMovesAfterTheRepairOfAZoneAddNoPeers(t *testing.T) {
	m := newOutageModel(t)
	m.loseStores(m.listZone())
	m.now = m.now.Add(zoneRepairDelay)
	m.settle()
	for _, triple := range m.copysets {
		triple.substitute = nil // As after a change of the meta leader.
	}
	for id := range protocol.RegionID(200) {
		operator, err := m.ForceMove(id+1, m.now)
		require.NoError(t, err)
		m.execute(operator)
	}
	for _, member := range m.listEligibleStores() {
		m.checkRegionsOf(member)
	}
	m.settle()
	peerCount, _ := m.countPeers()
	require.LessOrEqual(t, peerCount, 4)
}
