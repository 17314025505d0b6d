package testcluster_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/keys"
	"tessel/internal/metaclient"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/server"
	"tessel/internal/testcluster"
)

func runCluster(t *testing.T, options testcluster.Options, test func(*testing.T, *testcluster.Cluster)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, options)
		cluster.Network.SetDelay(func(string, string) time.Duration { return time.Millisecond })
		test(t, cluster)
	})
}

func splitAccounts(t *testing.T, cluster *testcluster.Cluster, regionCount int) {
	var splitKeys []keys.Key
	for i := range regionCount {
		splitKeys = append(splitKeys, getRowKey(accountTable, i*accountCount/regionCount))
	}
	require.NoError(t, cluster.Meta.SplitAt(t.Context(), splitKeys...))
}

func getStatus(t *testing.T, cluster *testcluster.Cluster) *protocol.GetClusterStatusResponse {
	status, err := cluster.Meta.GetClusterStatus(t.Context())
	require.NoError(t, err)
	return status
}

func TestTransactionsCommitUnderSplitsMergesAndMoves(t *testing.T) {
	runCluster(t, testcluster.Options{StoreCount: 5}, func(t *testing.T, cluster *testcluster.Cluster) {
		require.Len(t, cluster.ListRegions()[0].Voters, 3)
		bank := startBank(t, cluster)
		splitAccounts(t, cluster, 8)
		var changers sync.WaitGroup
		for range 3 {
			changers.Go(func() {
				for i := range 30 {
					id := cluster.FindRegion(getRowKey(accountTable, rand.N(accountCount))).ID
					err := [...]func() error{
						func() error { return cluster.Meta.SplitRegion(t.Context(), id) },
						func() error { return cluster.Meta.MergeRegion(t.Context(), id) },
						func() error { return cluster.Meta.MoveRegion(t.Context(), id) },
					}[i%3]()
					if refusal, ok := errors.AsType[*metaclient.ChangeError](err); ok {
						require.Regexp(t, "does not exist|no right neighbor|fewer than two rows", refusal.Reason)
					} else {
						require.NoError(t, err)
					}
				}
			})
		}
		changers.Wait()
		bank.stop()
		counts := getStatus(t, cluster).ChangeCounts
		require.Greater(t, min(counts.SplitCount, counts.MergeCount, counts.MoveCount), uint64(10))
		require.EqualValues(t, 1+counts.SplitCount-counts.MergeCount, len(cluster.ListRegions()))
	})
}

func TestRegionsSplitBySizeAndTableAndSpread(t *testing.T) {
	runCluster(t, testcluster.Options{StoreCount: 6, RegionSize: server.MinRegionSize}, func(t *testing.T, cluster *testcluster.Cluster) {
		loadRows(t, cluster, 100, 2000, 200)
		loadRows(t, cluster, 101, 10, 200) // A store notices a region's growth in steps of a sixteenth.
		cluster.WaitUntil("the small table has its own region", func() bool {
			return bytes.Equal(cluster.FindRegion(getRowKey(101, 0)).Span.Start, keys.TablePrefix(101))
		})
		cluster.WaitUntil("the regions are small and spread", func() bool {
			regions, err := cluster.Meta.ListRegions(t.Context(), keys.FullSpan())
			require.NoError(t, err)
			isLarge := func(region *protocol.RegionStatus) bool { return region.SizeBytes > server.MinRegionSize }
			isUnderused := func(node *protocol.NodeStatus) bool {
				return node.Node.Role == protocol.NodeRole_NODE_ROLE_STORE &&
					(int(node.RegionCount) < len(regions)/2-3 || int(node.LeaderCount) < len(regions)/6-2)
			}
			return len(regions) > 25 && !slices.ContainsFunc(regions, isLarge) && !slices.ContainsFunc(getStatus(t, cluster).Nodes, isUnderused)
		})
	})
}

func TestDroppedTableIsDeletedAndItsRegionsMerge(t *testing.T) {
	options := testcluster.Options{RegionSize: server.MinRegionSize, Retention: server.MinRetention}
	runCluster(t, options, func(t *testing.T, cluster *testcluster.Cluster) {
		loadRows(t, cluster, 100, 300, 200)
		cluster.WaitUntil("the table has split", func() bool { return len(cluster.ListRegions()) > 4 })
		dropTS, err := cluster.Meta.GetTimestamp(t.Context())
		require.NoError(t, err)
		require.NoError(t, cluster.Meta.DropSpan(t.Context(), keys.TableSpan(100), dropTS))
		cluster.WaitUntil("one region is left", func() bool { return len(cluster.ListRegions()) == 1 })
	})
}

func TestForcedSplitAndLeaderStay(t *testing.T) {
	runCluster(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		splitAccounts(t, cluster, 4)
		for _, region := range cluster.ListRegions() {
			require.NoError(t, cluster.Meta.TransferLeader(t.Context(), region.ID, "store-2"))
		}
		require.ErrorContains(t, cluster.Meta.TransferLeader(t.Context(), 1, "store-9"), `no live store is named "store-9"`)
		require.ErrorContains(t, cluster.Meta.SplitRegion(t.Context(), 1), "fewer than two rows")
		time.Sleep(3 * time.Second)
		for _, region := range cluster.ListRegions() {
			require.Equal(t, "store-2", cluster.GetStoreName(region.Leader))
		}
		cluster.Restart(cluster.GetMetaLeaderName())
		time.Sleep(15 * time.Second)
		require.Len(t, cluster.ListRegions(), 5)
	})
}

func TestScatterSpreadsTable(t *testing.T) {
	runCluster(t, testcluster.Options{StoreCount: 6, ZoneCount: 3}, func(t *testing.T, cluster *testcluster.Cluster) {
		splitAccounts(t, cluster, 32)
		require.NoError(t, cluster.Meta.Scatter(t.Context(), keys.TableSpan(accountTable)))
		replicaCounts := map[protocol.NodeID]int{}
		for _, region := range cluster.ListRegions() {
			zones := map[string]bool{}
			for _, id := range region.Voters {
				zones[cluster.Meta.FindStore(id).Zone] = true
				replicaCounts[id]++
			}
			require.Len(t, zones, 3)
		}
		require.Len(t, replicaCounts, 6)
		for _, count := range replicaCounts {
			require.InDelta(t, 16, count, 3)
		}
	})
}

func hasReplicaCount(regions []*routing.Region, count int) bool {
	return !slices.ContainsFunc(regions, func(region *routing.Region) bool {
		return len(region.Voters) != count || region.Route.Region.HasUnfinishedChange()
	})
}

func TestClusterGrowsFromOneStore(t *testing.T) {
	runCluster(t, testcluster.Options{MetaCount: 1, StoreCount: 1}, func(t *testing.T, cluster *testcluster.Cluster) {
		bank := startBank(t, cluster)
		for _, expected := range []int{2, 3} {
			cluster.AddStore()
			cluster.WaitUntil("the new store has all regions", func() bool { return hasReplicaCount(cluster.ListRegions(), expected) })
		}
		bank.stop()
	})
}

func TestReplicasNeverShareAMachine(t *testing.T) {
	runCluster(t, testcluster.Options{StoreCount: 12, MachineCount: 4}, func(t *testing.T, cluster *testcluster.Cluster) {
		splitAccounts(t, cluster, 24)
		time.Sleep(5 * time.Second)
		for _, region := range cluster.ListRegions() {
			machines := map[string]bool{}
			for _, id := range region.Voters {
				machines[cluster.Meta.FindStore(id).Machine] = true
			}
			require.Len(t, machines, 3, "region %d", region.ID)
		}
	})
}

func TestBulkSplitMovesOnlyItsSeeds(t *testing.T) {
	const storeCount, regionsPerStore = 15, 15 // One seed for each store.
	runCluster(t, testcluster.Options{StoreCount: storeCount, ZoneCount: 3}, func(t *testing.T, cluster *testcluster.Cluster) {
		var splitKeys []keys.Key
		for i := range storeCount * regionsPerStore {
			splitKeys = append(splitKeys, getRowKey(accountTable, i))
		}
		require.NoError(t, cluster.Meta.SplitAt(t.Context(), splitKeys...))
		time.Sleep(5 * time.Second)
		status := getStatus(t, cluster)
		require.LessOrEqual(t, int(status.ChangeCounts.MoveCount), 3*storeCount)
		for _, node := range status.Nodes {
			if node.Node.Role == protocol.NodeRole_NODE_ROLE_STORE {
				require.InDelta(t, 3*regionsPerStore, node.RegionCount, 3)
				require.InDelta(t, regionsPerStore, node.LeaderCount, 3)
			}
		}
	})
}
