package testcluster_test

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/metaclient"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/server"
	"tessel/internal/testcluster"
)

// getState returns "" if the node on host is not listed.
func getState(t *testing.T, cluster *testcluster.Cluster, host string) string {
	for _, node := range getStatus(t, cluster).Nodes {
		if node.Node.Address == host+":7000" {
			return node.DescribeState()
		}
	}
	return ""
}

func isLeaderOfAnyRegion(cluster *testcluster.Cluster, name string) bool {
	return slices.ContainsFunc(cluster.ListRegions(), func(region *routing.Region) bool { return cluster.GetStoreName(region.Leader) == name })
}

func TestStoreCommandsRefuseAmbiguousName(t *testing.T) {
	runCluster(t, testcluster.Options{StoreCount: 5}, func(t *testing.T, cluster *testcluster.Cluster) {
		cluster.EditConfig("store-5", func(config *server.Config) { config.Name = "store-1" })
		cluster.Restart("store-5")
		cluster.Stop("store-1")
		time.Sleep(5 * time.Second)
		const mode = protocol.StoreMode_STORE_MODE_DECOMMISSION
		require.ErrorContains(t, cluster.Meta.SetStoreMode(t.Context(), "store-1", mode), "store-5:7000")
		require.NoError(t, cluster.Meta.SetStoreMode(t.Context(), "store-1:7000", mode))
		cluster.WaitUntil("the lost store has left", func() bool { return getState(t, cluster, "store-1") == "" })
		require.Equal(t, "active", getState(t, cluster, "store-5"))
		require.NoError(t, cluster.Meta.SetStoreMode(t.Context(), "store-1", protocol.StoreMode_STORE_MODE_DRAIN))
	})
}

func TestDrainAndMergeProceedBesideSlowStore(t *testing.T) {
	runCluster(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		splitAccounts(t, cluster, 8)
		cluster.Network.SetDelay(func(from, to string) time.Duration {
			if from == "store-3" || to == "store-3" {
				return 60 * time.Millisecond
			}
			return time.Millisecond
		})
		time.Sleep(5 * time.Second)
		require.NoError(t, cluster.Meta.MergeRegion(t.Context(), cluster.FindRegion(getRowKey(accountTable, 0)).ID))
		require.NoError(t, cluster.Meta.SetStoreMode(t.Context(), "store-1", protocol.StoreMode_STORE_MODE_DRAIN))
		time.Sleep(4 * time.Second)
		require.False(t, isLeaderOfAnyRegion(cluster, "store-1"))
	})
}

func TestStoreWithoutSuccessorIsNotDrained(t *testing.T) {
	runCluster(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		require.NoError(t, cluster.Meta.TransferLeader(t.Context(), 1, "store-1"))
		time.Sleep(time.Second)
		cluster.Isolate("store-2")
		cluster.Isolate("store-3")
		require.NoError(t, cluster.Meta.SetStoreMode(t.Context(), "store-1", protocol.StoreMode_STORE_MODE_DRAIN))
		time.Sleep(time.Second)
		require.Equal(t, "draining", getState(t, cluster, "store-1"))
	})
}

func TestDrainWaitsForReplicasOfRestartedStore(t *testing.T) {
	runCluster(t, testcluster.Options{StoreDownTime: time.Hour}, func(t *testing.T, cluster *testcluster.Cluster) {
		cluster.Stop("store-1")
		loadRows(t, cluster, accountTable, 600, 8<<10)
		splitAccounts(t, cluster, 32)
		loadRows(t, cluster, accountTable-1, 40, 8<<10) // The first region, now small, truncates its log.
		time.Sleep(20 * time.Second)
		cluster.Network.SetDelay(func(string, string) time.Duration { return 50 * time.Millisecond })
		cluster.Restart("store-1")
		cluster.WaitUntil("the drain is accepted", func() bool {
			return cluster.Meta.SetStoreMode(t.Context(), "store-2", protocol.StoreMode_STORE_MODE_DRAIN) == nil
		})
		require.Greater(t, cluster.SumCounters()["tessel_replication_snapshots_installed_total"], 32.0)
	})
}

func TestForcedChangeHappensOnceIfItsResponseIsLost(t *testing.T) {
	runCluster(t, testcluster.Options{StoreCount: 4}, func(t *testing.T, cluster *testcluster.Cluster) {
		loadRows(t, cluster, accountTable, accountCount, 8)
		splitAccounts(t, cluster, 4)
		time.Sleep(3 * time.Second)
		id, caller := cluster.FindRegion(getRowKey(accountTable, 0)).ID, cluster.NewClient("caller").Meta
		cluster.Network.SetDelay(func(_, to string) time.Duration {
			if to == "caller" {
				return 100 * time.Millisecond
			}
			return time.Millisecond
		})
		for _, test := range []struct {
			change   func(context.Context, protocol.RegionID) error
			getCount func(*protocol.RegionChangeCounts) uint64
		}{
			{caller.MergeRegion, (*protocol.RegionChangeCounts).GetMergeCount},
			{caller.SplitRegion, (*protocol.RegionChangeCounts).GetSplitCount},
		} {
			expected, result := test.getCount(getStatus(t, cluster).ChangeCounts)+1, make(chan error, 1)
			go func() { result <- test.change(t.Context(), id) }()
			for len(result) == 0 && test.getCount(getStatus(t, cluster).ChangeCounts) < expected {
				time.Sleep(time.Millisecond)
			}
			cluster.Network.Reset("caller")
			require.NoError(t, <-result)
			require.Equal(t, expected, test.getCount(getStatus(t, cluster).ChangeCounts))
		}
	})
}

func TestLostStoreIsReplacedDespiteMetaFailovers(t *testing.T) {
	runCluster(t, testcluster.Options{StoreCount: 4, StoreDownTime: 15 * time.Second}, func(t *testing.T, cluster *testcluster.Cluster) {
		lostID := cluster.ListRegions()[0].Voters[0]
		cluster.Stop(cluster.GetStoreName(lostID))
		for range 4 {
			cluster.Restart(cluster.GetMetaLeaderName())
			time.Sleep(8 * time.Second)
		}
		require.NotContains(t, cluster.ListRegions()[0].Voters, lostID)
	})
}

func TestLostStoreIsReplacedDespiteShortMetaTerms(t *testing.T) {
	runCluster(t, testcluster.Options{StoreCount: 4, StoreDownTime: 10 * time.Second}, func(t *testing.T, cluster *testcluster.Cluster) {
		voters := cluster.ListRegions()[0].Voters
		cluster.Crash(cluster.GetStoreName(voters[0]))
		for range 16 {
			cluster.Isolate(cluster.GetMetaLeaderName())
			time.Sleep(1500 * time.Millisecond)
			cluster.Network.Heal()
			time.Sleep(time.Second)
		}
		require.NotContains(t, cluster.ListRegions()[0].Voters, voters[0])
		require.Equal(t, "active", getState(t, cluster, cluster.GetStoreName(voters[1])))
	})
}

func TestLostStoreIsNoticedDespiteMetaRestarts(t *testing.T) {
	runCluster(t, testcluster.Options{MetaCount: 1}, func(t *testing.T, cluster *testcluster.Cluster) {
		cluster.Crash("store-1")
		for range 8 {
			cluster.Restart("meta-1")
			time.Sleep(1500 * time.Millisecond)
		}
		require.Equal(t, "down", getState(t, cluster, "store-1"))
		require.Equal(t, "active", getState(t, cluster, "store-2"))
	})
}

func TestClockJumpDoesNotShortenStoreDownTime(t *testing.T) {
	var offset atomic.Int64
	options := testcluster.Options{StoreCount: 4, StoreDownTime: 10 * time.Minute, GetClockOffset: func() time.Duration { return time.Duration(offset.Load()) }}
	runCluster(t, options, func(t *testing.T, cluster *testcluster.Cluster) {
		stoppedID := cluster.ListRegions()[0].Voters[0]
		cluster.Stop(cluster.GetStoreName(stoppedID))
		time.Sleep(8 * time.Second)
		offset.Store(int64(time.Hour))
		time.Sleep(time.Second)
		cluster.Restart(cluster.GetMetaLeaderName())
		time.Sleep(30 * time.Second)
		require.Contains(t, cluster.ListRegions()[0].Voters, stoppedID)
	})
}

func TestGarbageCollectionKeepsUpDespiteMetaFailovers(t *testing.T) {
	for termDuration, downtime := range map[time.Duration]time.Duration{7 * time.Second: 0, 18 * time.Second: 0, 16 * time.Second: time.Minute} {
		t.Run(termDuration.String(), func(t *testing.T) {
			const retention = 40 * time.Second
			runCluster(t, testcluster.Options{Retention: retention}, func(t *testing.T, cluster *testcluster.Cluster) {
				time.Sleep(retention / 2)
				if downtime > 0 {
					for _, name := range cluster.ListNames("meta") {
						cluster.Stop(name)
					}
					time.Sleep(downtime)
					for _, name := range cluster.ListNames("meta") {
						cluster.Restart(name)
					}
					time.Sleep(5 * time.Second)
				}
				for range 8 {
					cluster.Isolate(cluster.GetMetaLeaderName())
					time.Sleep(2 * time.Second)
					cluster.Network.Heal()
					time.Sleep(termDuration - 2*time.Second)
				}
				delaySeconds := cluster.SumGauge("tessel_cluster_gc_delay_seconds")
				require.Positive(t, delaySeconds)
				require.Less(t, delaySeconds, (retention * 3 / 4).Seconds())
			})
		})
	}
}

func TestStoreCutOffFromMetaHandsOverItsLeaders(t *testing.T) {
	runCluster(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		require.NoError(t, cluster.Meta.TransferLeader(t.Context(), 1, "store-1"))
		time.Sleep(2 * time.Second)
		cluster.Network.Partition([]string{"store-1"}, cluster.ListNames("meta"))
		time.Sleep(4 * time.Second)
		require.False(t, isLeaderOfAnyRegion(cluster, "store-1"))
	})
}

func TestLostGatewayStaysDownForMonitoring(t *testing.T) {
	runCluster(t, testcluster.Options{GatewayCount: 1}, func(t *testing.T, cluster *testcluster.Cluster) {
		listGatewayStates := func() (states []string) {
			status, err := metaclient.Call(t.Context(), cluster.Meta, protocol.GetClusterStatus, &protocol.GetClusterStatusRequest{IncludesLostGateways: true})
			require.NoError(t, err)
			for _, node := range status.Nodes {
				if node.Node.Role == protocol.NodeRole_NODE_ROLE_GATEWAY {
					states = append(states, node.DescribeState())
				}
			}
			return states
		}
		cluster.Connect("gateway-1")
		cluster.Crash("gateway-1")
		time.Sleep(40 * time.Second)
		require.Empty(t, getState(t, cluster, "gateway-1"))
		require.Equal(t, []string{"down"}, listGatewayStates())
		cluster.Restart("gateway-1")
		cluster.Connect("gateway-1")
		require.Equal(t, []string{"active"}, listGatewayStates())
	})
}

func TestRepeatedDrainChecksMajoritiesAgain(t *testing.T) {
	runCluster(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		drain := func() error {
			return cluster.Meta.SetStoreMode(t.Context(), "store-1", protocol.StoreMode_STORE_MODE_DRAIN)
		}
		require.NoError(t, drain())
		require.NoError(t, drain())
		cluster.Crash("store-2")
		time.Sleep(5 * time.Second)
		require.ErrorContains(t, drain(), "no majority")
	})
}
