package testcluster_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/testcluster"
)

// failoverBound is in virtual time, so it checks the sum of the timeouts, not the machine's speed.
const failoverBound = 1500 * time.Millisecond

func findNodeIDs(t *testing.T, cluster *testcluster.Cluster, name string) (ids []protocol.NodeID) {
	for _, status := range getStatus(t, cluster).Nodes {
		if status.Node.Name == name {
			ids = append(ids, status.Node.ID())
		}
	}
	return ids
}

// waitForReplacement waits until the node has a new ID, and its old one has no replicas.
func waitForReplacement(t *testing.T, cluster *testcluster.Cluster, name string, oldID protocol.NodeID) {
	cluster.WaitUntil(name+" has replaced its predecessor", func() bool {
		ids := findNodeIDs(t, cluster, name)
		return len(ids) == 1 && ids[0] != oldID
	})
}

// getAccountLeaderName waits while the route names no leader, as it may during a transfer.
func getAccountLeaderName(cluster *testcluster.Cluster) (name string) {
	cluster.WaitUntil("meta knows the leader", func() bool {
		name = cluster.GetStoreName(cluster.FindRegion(getRowKey(accountTable, 0)).Leader)
		return name != ""
	})
	return name
}

func TestCommitsResumeAfterLossOfLeader(t *testing.T) {
	faultTargets := map[string]func(*testcluster.Cluster) string{"meta": (*testcluster.Cluster).GetMetaLeaderName, "store": getAccountLeaderName}
	faults := map[string]func(*testcluster.Cluster, string){"crash": (*testcluster.Cluster).Crash, "isolate": (*testcluster.Cluster).Isolate}
	for role, findFaultTarget := range faultTargets {
		for faultName, injectFault := range faults {
			t.Run(faultName+" "+role, func(t *testing.T) {
				runCluster(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
					bank := startBank(t, cluster)
					splitAccounts(t, cluster, 6)
					time.Sleep(time.Second)
					faultTarget := findFaultTarget(cluster)
					injectFault(cluster, faultTarget)
					time.Sleep(4 * time.Second)
					cluster.Network.Heal()
					cluster.Restart(faultTarget)
					time.Sleep(2 * time.Second)
					gap := bank.stop()
					t.Log("longest gap:", gap)
					require.Less(t, gap, failoverBound)
				})
			})
		}
	}
}

func TestFollowerRelaysForNodesCutOffFromMetaLeader(t *testing.T) {
	runCluster(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		bank := startBank(t, cluster)
		time.Sleep(time.Second)
		leader := cluster.GetMetaLeaderName()
		cluster.Network.Partition([]string{leader}, append(cluster.ListNames("store"), "client"))
		time.Sleep(5 * time.Second)
		require.False(t, slices.ContainsFunc(getStatus(t, cluster).Nodes, func(status *protocol.NodeStatus) bool { return !status.Node.IsLive }))
		require.Less(t, bank.stop(), failoverBound)
		cluster.Network.Heal()
		cluster.WaitUntil("the client calls the leader directly", func() bool { return cluster.GetMetaLeaderName() == leader })
	})
}

func TestClientWithSlowResponsesKeepsMetaLeader(t *testing.T) {
	runCluster(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		measureTimestampCall := func() time.Duration {
			start := time.Now()
			_, err := cluster.Meta.GetTimestamp(t.Context())
			require.NoError(t, err)
			return time.Since(start)
		}
		setClientDelay := func(delay time.Duration) {
			cluster.Network.SetDelay(func(_, destination string) time.Duration {
				if destination == "client" {
					return delay
				}
				return time.Millisecond
			})
		}
		leader := cluster.GetMetaLeaderName()
		setClientDelay(900 * time.Millisecond)
		for range 10 {
			measureTimestampCall()
		}
		// Once responses are fast again, so is the detection of a partition.
		setClientDelay(time.Millisecond)
		time.Sleep(3 * time.Second)
		cluster.Network.Partition([]string{leader}, []string{"client"})
		require.Less(t, measureTimestampCall(), failoverBound)
	})
}

func TestCommitsContinueWhileLeaderIsCutOffFromClientOrOracle(t *testing.T) {
	for name, listHosts := range map[string]func(*testcluster.Cluster) []string{
		"client": func(*testcluster.Cluster) []string { return []string{"client"} },
		"oracle": func(cluster *testcluster.Cluster) []string { return cluster.ListNames("meta") },
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
				bank := startBank(t, cluster)
				time.Sleep(time.Second)
				region := cluster.FindRegion(getRowKey(accountTable, 0))
				target := cluster.GetStoreName(region.Voters[slices.IndexFunc(region.Voters, func(id protocol.NodeID) bool { return id != region.Leader })])
				// A new leader needs a timestamp from the oracle before its first commit.
				cluster.Network.Partition([]string{target}, listHosts(cluster))
				ctx, cancel := context.WithTimeout(t.Context(), time.Second)
				defer cancel()
				_ = cluster.Meta.TransferLeader(ctx, region.ID, target) // Meta may never hear of the result.
				time.Sleep(4 * time.Second)
				cluster.Network.Heal()
				require.Less(t, bank.stop(), failoverBound)
			})
		})
	}
}

func TestDownStoreIsReplacedAndRejoins(t *testing.T) {
	runCluster(t, testcluster.Options{StoreCount: 4, StoreDownTime: 5 * time.Second}, func(t *testing.T, cluster *testcluster.Cluster) {
		bank := startBank(t, cluster)
		splitAccounts(t, cluster, 8)
		faultTarget := getAccountLeaderName(cluster)
		id := findNodeIDs(t, cluster, faultTarget)[0]
		countReplicas := func() int {
			return len(slices.DeleteFunc(cluster.ListRegions(), func(region *routing.Region) bool { return !slices.Contains(region.Voters, id) }))
		}
		cluster.Crash(faultTarget)
		cluster.WaitUntil("the store has no replicas", func() bool { return countReplicas() == 0 })
		// Its stale replicas overlap the ones that it is to receive.
		require.NoError(t, cluster.Meta.MergeRegion(t.Context(), cluster.FindRegion(getRowKey(accountTable, 0)).ID))
		cluster.Restart(faultTarget)
		cluster.WaitUntil("the store has its share again", func() bool { return countReplicas() >= 5 })
		bank.stop()
	})
}

func TestEmptyOrOldDiskRejoinsAsNewNode(t *testing.T) {
	for _, role := range []string{"meta", "store"} {
		for diskName, isEmpty := range map[string]bool{"empty": true, "old": false} {
			t.Run(diskName+" "+role, func(t *testing.T) {
				runCluster(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
					bank := startBank(t, cluster)
					// In the end no node of the role is left that has confirmed the first commits.
					for _, name := range cluster.ListNames(role) {
						cluster.WaitUntil(name+" has registered", func() bool { return len(findNodeIDs(t, cluster, name)) == 1 })
						var disk *vfs.MemFS
						if !isEmpty {
							disk = cluster.CopyDisk(name)
						}
						time.Sleep(time.Second)
						oldID := findNodeIDs(t, cluster, name)[0]
						cluster.ReplaceDisk(name, disk)
						cluster.Restart(name)
						waitForReplacement(t, cluster, name, oldID)
					}
					bank.stop()
				})
			})
		}
	}
}

// A store that lacks a write, and one that has confirmed it and then lost it, must not form a majority.
func TestLostWriteIsNotOutvoted(t *testing.T) {
	for diskName, isEmpty := range map[string]bool{"empty": true, "old": false} {
		t.Run(diskName, func(t *testing.T) {
			runCluster(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
				var disk *vfs.MemFS
				if !isEmpty {
					disk = cluster.CopyDisk("store-2")
				}
				cluster.Stop("store-3")
				loadRows(t, cluster, accountTable, 1, 8)
				time.Sleep(time.Second)
				cluster.Stop("store-1")
				cluster.ReplaceDisk("store-2", disk)
				cluster.Restart("store-2")
				cluster.Restart("store-3")

				read := func(ctx context.Context) ([]byte, error) {
					transaction, err := cluster.Transactions.Begin(ctx)
					require.NoError(t, err)
					defer transaction.Close()
					return transaction.Get(ctx, getRowKey(accountTable, 0))
				}
				_, err := read(t.Context())
				unavailable, ok := errors.AsType[*routing.UnavailableError](err)
				require.True(t, ok, "unexpected error %v", err)
				require.True(t, unavailable.Span.ContainsKey(getRowKey(accountTable, 0)))

				cluster.Restart("store-1")
				value, err := read(t.Context())
				require.NoError(t, err)
				require.Len(t, value, 8)
			})
		})
	}
}

func TestOnlyMetaNodeWithOldDiskReusesNoRegionID(t *testing.T) {
	runCluster(t, testcluster.Options{MetaCount: 1}, func(t *testing.T, cluster *testcluster.Cluster) {
		bank := startBank(t, cluster)
		disk := cluster.CopyDisk("meta-1")
		splitAccounts(t, cluster, 4)
		time.Sleep(2 * time.Second)
		before := cluster.ListRegions()
		cluster.ReplaceDisk("meta-1", disk)
		cluster.Restart("meta-1")
		cluster.WaitUntil("the stores have reported their regions", func() bool { return len(cluster.ListRegions()) == len(before) })
		splitAccounts(t, cluster, 8)
		require.Len(t, cluster.ListRegions(), len(before)+4)
		bank.stop()
	})
}

func TestFiveMetaNodesSurviveTwoLosses(t *testing.T) {
	runCluster(t, testcluster.Options{MetaCount: 5}, func(t *testing.T, cluster *testcluster.Cluster) {
		bank := startBank(t, cluster)
		for range 2 {
			time.Sleep(2 * time.Second)
			cluster.Crash(cluster.GetMetaLeaderName())
		}
		time.Sleep(2 * time.Second)
		require.Less(t, bank.stop(), failoverBound)
	})
}

func TestWholeClusterRestartsAfterPowerLoss(t *testing.T) {
	runCluster(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		bank := startBank(t, cluster)
		splitAccounts(t, cluster, 6)
		time.Sleep(time.Second)
		names := slices.Concat(cluster.ListNames("store"), cluster.ListNames("meta"))
		nodeIDs := findNodeIDs(t, cluster, "store-1")
		for _, name := range names {
			cluster.Crash(name)
		}
		for _, name := range names {
			cluster.Restart(name)
		}
		time.Sleep(3 * time.Second)
		t.Log("longest gap:", bank.stop())
		require.Equal(t, nodeIDs, findNodeIDs(t, cluster, "store-1"))
		require.Len(t, cluster.ListRegions(), 8)
	})
}
