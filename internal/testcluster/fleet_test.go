package testcluster_test

import (
	"context"
	"flag"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tessel/internal/protocol"
	"tessel/internal/server"
)

var (
	fleetMachineCount = flag.Int("machines", 36, "storage machines of TestFleetStaysWithinItsBounds, a multiple of 3")
	regionsPerMachine = flag.Int("regions-per-machine", 50, "regions that it creates for each machine")
)

// No bound of this test depends on the number of machines, except that on the moves.
func TestFleetStaysWithinItsBounds(t *testing.T) {
	machineCount := *fleetMachineCount
	gatewayCount := max(machineCount/65, 3)
	runFleet(t, machineCount, gatewayCount, func(t *testing.T, f *fleet) {
		term, regionCount := f.getMetaTerm(), machineCount**regionsPerMachine
		presplit := f.measurePhase("presplit", func() {
			f.presplit(accountTable, regionCount/5)
			f.presplit(accountTable+1, regionCount*4/5)
		})
		assert.Less(t, presplit.seconds, 60.0)
		assert.Less(t, presplit.metaProposalRate, 110.0)
		_, peerCount := presplit.packets.findMaximums("store", "store")
		assert.LessOrEqual(t, peerCount, 250)

		writes := f.measurePhase("wide writes", func() { f.writeToAllRegions(accountTable, regionCount/5) })
		assert.Less(t, writes.metaProposalRate, 110.0)

		f.measurePhase("idle connections close", func() { time.Sleep(100 * time.Second) })
		assert.LessOrEqual(t, int(getStatus(t, f.Cluster).ChangeCounts.MoveCount), 2*3*storesPerMachine*machineCount+9, "three moves for each seed")
		f.requireEvenSpread()

		idle := f.measurePhase("idle", func() { time.Sleep(10 * time.Second) })
		assert.Less(t, idle.metaProposalRate, 20.0)
		connectionCount, _ := idle.connections.findMaximums("meta", "store")
		assert.Zero(t, connectionCount)
		packetCount, _ := idle.packets.findMaximums("meta", "")
		assert.Less(t, float64(packetCount)/idle.seconds, float64(100+65*gatewayCount))
		packetCount, _ = idle.packets.findMaximums("store", "")
		assert.Less(t, float64(packetCount)/idle.seconds, 40.0)
		for host, peers := range idle.packets {
			machines := map[string]bool{}
			for _, member := range f.listStoresOf(f.network.getMachine(host)) {
				for peer := range idle.packets[member] {
					machines[f.network.getMachine(peer)] = isStore(peer)
				}
			}
			maps.DeleteFunc(machines, func(_ string, isStorage bool) bool { return !isStorage })
			require.LessOrEqual(t, len(machines), 2, "partner machines of %s, whose peers are %v", host, peers)
		}
		_, peerCount = idle.packets.findMaximums("store", "store")
		assert.Equal(t, 2, peerCount)
		assert.Equal(t, term, f.getMetaTerm())
	})
}

// smallFleetMachineCount gives just enough stores for copysets of three.
const smallFleetMachineCount = 24

func TestPresplitResumesAtTheNextMetaLeader(t *testing.T) {
	runFleet(t, smallFleetMachineCount, 2, func(t *testing.T, f *fleet) {
		const regionCount = 10 * storesPerMachine * smallFleetMachineCount
		var presplit sync.WaitGroup
		presplit.Go(func() { f.presplit(accountTable, regionCount) })
		for _, splitCount := range []uint64{20, regionCount / 2} {
			f.WaitUntil("the presplit is under way", func() bool { return getStatus(t, f.Cluster).ChangeCounts.SplitCount >= splitCount })
			leader := f.GetMetaLeaderName()
			f.Isolate(leader)
			time.Sleep(3 * time.Second)
			f.Network.Heal()
		}
		presplit.Wait()
		time.Sleep(20 * time.Second) // Small regions without a hold merge after 10 s.
		counts := getStatus(t, f.Cluster).ChangeCounts
		require.Zero(t, counts.MergeCount)
		require.Less(t, int(counts.MoveCount), regionCount/2)
		require.Len(t, f.ListRegions(), regionCount+1)
		f.requireEvenSpread()
	})
}

func TestLeadersStayOffAMachineThatStoresCannotReach(t *testing.T) {
	runFleet(t, smallFleetMachineCount, 2, func(t *testing.T, f *fleet) {
		f.presplit(accountTable, 4*storesPerMachine*smallFleetMachineCount)
		f.cutOffMachine()
		countOperators := func() float64 { return f.SumCountersOf("meta")["tessel_meta_operators_total"] }
		time.Sleep(20 * time.Second)
		expected := countOperators()
		require.Positive(t, expected)
		time.Sleep(15 * time.Second)
		require.Equal(t, expected, countOperators())
	})
}

func TestPresplitPassesOverAMachineThatStoresCannotReach(t *testing.T) {
	runFleet(t, smallFleetMachineCount, 2, func(t *testing.T, f *fleet) {
		const regionCount = 4 * storesPerMachine * smallFleetMachineCount
		broken := f.cutOffMachine()
		require.Less(t, f.measurePhase("first table", func() { f.presplit(accountTable, regionCount) }).seconds, 30.0)
		require.Less(t, f.measurePhase("second table", func() { f.presplit(accountTable+1, regionCount) }).seconds, 15.0, "no move waits for the machine again")
		time.Sleep(10 * time.Second)
		require.True(t, hasReplicaCount(f.ListRegions(), 3))
		for _, node := range getStatus(t, f.Cluster).Nodes {
			if slices.Contains(broken, node.Node.Name) {
				require.True(t, node.Node.IsLive)
				require.False(t, node.HasReplicas)
			}
		}
	})
}

func TestFleetRepairsItselfAfterLosingItsGateways(t *testing.T) {
	runFleet(t, smallFleetMachineCount, 3, func(t *testing.T, f *fleet) {
		f.presplit(accountTable, 4*storesPerMachine*smallFleetMachineCount)
		requireLiveStores := func(duration time.Duration) {
			for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
				for _, store := range *f.Meta.GetDirectory() {
					require.True(t, store.IsLive, store.Name)
				}
			}
		}
		countMetaPeers := func(name string, duration time.Duration) int {
			// The stores' idle connections from their start only send a ping now and then.
			peerCount := 0
			for host, counts := range f.measurePhase(name, func() { requireLiveStores(duration) }).packets {
				if isStore(host) && counts["meta-1"]+counts["meta-2"]+counts["meta-3"] > 6 {
					peerCount++
				}
			}
			return peerCount
		}
		f.Isolate("gateway-1")
		require.Zero(t, countMetaPeers("one gateway is lost", 5*time.Second))
		f.Stop("gateway-2")
		f.Stop("gateway-3")
		require.Equal(t, storesPerMachine*smallFleetMachineCount, countMetaPeers("all gateways are lost", 5*time.Second))

		lost := f.listStoresOf("machine-2")
		for _, name := range lost {
			f.Stop(name)
		}
		f.WaitUntil("the lost replicas are rebuilt", func() bool {
			time.Sleep(time.Second)
			return hasReplicaCount(f.ListRegions(), 3) && !slices.ContainsFunc(getStatus(t, f.Cluster).Nodes, func(node *protocol.NodeStatus) bool {
				return node.HasReplicas && slices.Contains(lost, node.Node.Name)
			})
		})
	})
}

func TestHotRegionSpreadsOverTheFleetWithinSeconds(t *testing.T) {
	runFleet(t, smallFleetMachineCount, 2, func(t *testing.T, f *fleet) {
		f.presplit(accountTable, 1)
		ctx, cancel := context.WithCancel(t.Context())
		var writer sync.WaitGroup
		defer writer.Wait()
		defer cancel()
		rowCount := 0
		// Each key is written once, so that no commit conflicts.
		writer.Go(func() { writeRows(ctx, t, f.Cluster, func() int { rowCount++; return rand.N(1<<10)<<20 + rowCount }) })
		spread := f.measurePhase("spread", func() {
			f.WaitUntil("the table is on half of the machines", func() bool {
				machines := map[string]bool{}
				for _, region := range f.ListRegions()[1:] {
					for _, id := range region.Voters {
						machines[f.Meta.FindStore(id).Machine] = true
					}
				}
				return len(machines) >= smallFleetMachineCount/2
			})
		})
		require.Less(t, spread.seconds, 20.0)
	})
}

// K623.
func TestFleetWaitsForALostZoneAndRestoresItsLeaders(t *testing.T) {
	runFleet(t, smallFleetMachineCount, 2, func(t *testing.T, f *fleet) {
		const regionCount = 4 * storesPerMachine * smallFleetMachineCount
		f.presplit(accountTable, regionCount)
		listLeaderNames := func() []string {
			names := map[string]bool{}
			for _, region := range f.ListRegions() {
				names[f.GetStoreName(region.Leader)] = true
			}
			return slices.Sorted(maps.Keys(names))
		}
		waitForLeaders := func(description string, isExpected func(names []string) bool) {
			f.WaitUntil(description, func() bool {
				time.Sleep(time.Second)
				return isExpected(listLeaderNames())
			})
		}
		var expectedLeaders []string
		waitForLeaders("one store of each machine leads", func(names []string) bool {
			machines := map[string]bool{}
			for _, name := range names {
				machines[f.network.getMachine(name)] = true
			}
			expectedLeaders = names
			return len(names) == smallFleetMachineCount && len(machines) == smallFleetMachineCount
		})
		time.Sleep(5 * time.Second)
		expectedMoveCount := getStatus(t, f.Cluster).ChangeCounts.MoveCount
		var lost []string
		for _, store := range *f.Meta.GetDirectory() {
			if store.Zone == "zone-1" {
				lost = append(lost, store.Name)
			}
		}
		for _, name := range lost {
			f.Crash(name)
		}
		f.writeToAllRegions(accountTable, regionCount)
		time.Sleep(server.DefaultStoreDownTime)
		waitForLeaders("one survivor leads each triple", func(names []string) bool {
			return len(names) == smallFleetMachineCount && !slices.ContainsFunc(names, func(name string) bool { return slices.Contains(lost, name) })
		})
		for _, name := range lost {
			f.Restart(name)
		}
		waitForLeaders("the leaders have returned", func(names []string) bool { return slices.Equal(names, expectedLeaders) })
		f.writeToAllRegions(accountTable, regionCount)
		require.Equal(t, expectedMoveCount, getStatus(t, f.Cluster).ChangeCounts.MoveCount)
	})
}
