package testcluster_test

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/server"
	"tessel/internal/testcluster"
)

const storesPerMachine = 3

// fleet is a cluster with the layout of the fleet profile, on a fleetNetwork.
type fleet struct {
	*testcluster.Cluster
	t       *testing.T
	network *fleetNetwork
}

// startFleet takes a configureNode that may be nil.
func startFleet(t *testing.T, machineCount, gatewayCount int, configureNode func(*server.Config)) *fleet {
	network := newFleetNetwork(machineCount)
	var disks sync.Map
	cluster := testcluster.StartMetaGroup(t, testcluster.Options{
		StoreCount: storesPerMachine * machineCount, MachineCount: machineCount, ZoneCount: 3, ConfigureNode: configureNode, WrapDialed: network.wrapDialed,
		// The default, crashable file system copies a whole file at each sync.
		WrapFS: func(name string, _ vfs.FS) vfs.FS {
			disk, _ := disks.LoadOrStore(name, vfs.NewMem())
			return disk.(vfs.FS)
		},
	})
	cluster.Network.SetDelay(network.getDelay)
	for range gatewayCount {
		cluster.AddGateway()
	}
	for range storesPerMachine * machineCount {
		cluster.AddStore()
	}
	cluster.FindRegion(keys.Min)
	return &fleet{Cluster: cluster, t: t, network: network}
}

func (f *fleet) getMetaTerm() uint64 {
	response, err := protocol.AwaitLeadership.Call(f.t.Context(), f.Transport, f.Meta.LeaderAddress(), &protocol.AwaitLeadershipRequest{})
	require.NoError(f.t, err)
	return response.Term
}

func (f *fleet) presplit(table keys.TableID, regionCount int) {
	splitKeys := make([]keys.Key, regionCount)
	for i := range splitKeys {
		splitKeys[i] = getRowKey(table, i)
	}
	assert.NoError(f.t, f.Meta.SplitAt(f.t.Context(), splitKeys...))
}

// writeToAllRegions makes each region of a presplit grow, several times.
func (f *fleet) writeToAllRegions(table keys.TableID, regionCount int) {
	for round := range byte(4) {
		transaction, err := f.Transactions.Begin(f.t.Context())
		require.NoError(f.t, err)
		for i := range regionCount {
			require.NoError(f.t, transaction.Put(append(getRowKey(table, i), round), make([]byte, 1024)))
		}
		_, err = transaction.Commit(f.t.Context(), nil)
		require.NoError(f.t, err)
		time.Sleep(time.Second)
	}
}

// phase is what the fleet has done during one call of measurePhase.
type phase struct {
	seconds              float64
	packets, connections traffic
	// metaProposalRate is per second.
	metaProposalRate float64
}

func (f *fleet) measurePhase(name string, run func()) phase {
	countProposals := func() float64 { return f.SumCountersOf("meta")["tessel_replication_proposals_total"] }
	f.network.takeTraffic()
	start, proposalCount := time.Now(), countProposals()
	run()
	measured := phase{seconds: time.Since(start).Seconds()}
	measured.packets, measured.connections = f.network.takeTraffic()
	measured.metaProposalRate = (countProposals() - proposalCount) / measured.seconds
	f.t.Logf("%s: %.1f s, %.0f meta proposals/s, changes so far: %v", name, measured.seconds, measured.metaProposalRate, getStatus(f.t, f.Cluster).ChangeCounts)
	for _, roles := range [][2]string{{"meta", ""}, {"meta", "store"}, {"store", ""}, {"store", "store"}} {
		packetCount, peerCount := measured.packets.findMaximums(roles[0], roles[1])
		connectionCount, _ := measured.connections.findMaximums(roles[0], roles[1])
		f.t.Logf("  busiest %s with %s*: %.0f packets/s, %d peers, %d connections at the end",
			roles[0], roles[1], float64(packetCount)/measured.seconds, peerCount, connectionCount)
	}
	return measured
}

// requireEvenSpread checks that every region is in one triple across the zones, that each store has its share of
// the replicas, and each machine of the leaders.
func (f *fleet) requireEvenSpread() {
	regions := f.ListRegions()
	replicaCounts, leaderCounts, triples := map[protocol.NodeID]int{}, map[string]int{}, map[[3]protocol.NodeID]bool{}
	for _, region := range regions {
		zones := map[string]bool{}
		for _, id := range region.Voters {
			replicaCounts[id]++
			zones[f.Meta.FindStore(id).Zone] = true
		}
		require.Len(f.t, zones, 3)
		leaderCounts[f.Meta.FindStore(region.Leader).GetMachine()]++
		triples[[3]protocol.NodeID(slices.Sorted(slices.Values(region.Voters)))] = true
	}
	storeCount := len(f.ListNames("store"))
	require.Len(f.t, replicaCounts, storeCount)
	require.Len(f.t, triples, storeCount/3)
	mean := float64(len(regions)) / float64(storeCount)
	for id, count := range replicaCounts {
		require.InDelta(f.t, 3*mean, count, 3+mean/4)
		require.InDelta(f.t, storesPerMachine*mean, leaderCounts[f.Meta.FindStore(id).Machine], 3+mean/4)
	}
}

func runFleet(t *testing.T, machineCount, gatewayCount int, test func(*testing.T, *fleet)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) { test(t, startFleet(t, machineCount, gatewayCount, nil)) })
}

func (f *fleet) listStoresOf(machine string) []string {
	return slices.DeleteFunc(f.ListNames("store"), func(name string) bool { return f.network.getMachine(name) != machine })
}

// cutOffMachine separates a machine without the first region from all other stores, and returns its stores. Meta and the
// gateways still hear them.
func (f *fleet) cutOffMachine() (broken []string) {
	machine := "machine-1"
	if slices.ContainsFunc(f.FindRegion(keys.Min).Voters, func(id protocol.NodeID) bool { return f.Meta.FindStore(id).Machine == machine }) {
		machine = "machine-4"
	}
	broken = f.listStoresOf(machine)
	f.Network.Partition(broken, slices.DeleteFunc(f.ListNames("store"), func(name string) bool { return slices.Contains(broken, name) }))
	return broken
}
