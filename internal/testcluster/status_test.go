package testcluster_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/metaclient"
	"tessel/internal/protocol"
	"tessel/internal/testcluster"
)

func listMetaFollowers(cluster *testcluster.Cluster) []string {
	return slices.DeleteFunc(cluster.ListNames("meta"), func(name string) bool { return name == cluster.GetMetaLeaderName() })
}

func TestLeaderWithoutMajorityReportsNoStatus(t *testing.T) {
	for name, test := range map[string]struct {
		injectFault func(cluster *testcluster.Cluster, name string)
		delay       time.Duration
	}{
		"followers crash":        {injectFault: (*testcluster.Cluster).Crash},
		"followers are paused":   {injectFault: (*testcluster.Cluster).Pause},
		"followers' disks stall": {injectFault: (*testcluster.Cluster).StallDisk, delay: 4 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
				require.EqualValues(t, 1, cluster.SumGauge("tessel_meta_leader"))
				for _, follower := range listMetaFollowers(cluster) {
					test.injectFault(cluster, follower)
					defer cluster.Resume(follower)
				}
				time.Sleep(test.delay)
				require.Zero(t, cluster.SumGauge("tessel_meta_leader"))
				require.Zero(t, cluster.SumGauge("tessel_cluster_nodes"))
				_, err := cluster.Meta.GetClusterStatus(t.Context())
				require.ErrorIs(t, err, metaclient.ErrUnavailable)
				_, err = metaclient.Call(t.Context(), cluster.Meta, protocol.GetClusterActivity, &protocol.GetClusterActivityRequest{})
				require.ErrorIs(t, err, metaclient.ErrUnavailable)
			})
		})
	}
}

func TestOutageOfMetaGroupCountsAsNoSilenceOfOtherNodes(t *testing.T) {
	for name, test := range map[string]struct {
		metaCount int
		outage    time.Duration
	}{"one node": {1, 12 * time.Second}, "one node for long": {1, 40 * time.Second}, "leader and follower": {3, 12 * time.Second}} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, testcluster.Options{MetaCount: test.metaCount, GatewayCount: 1}, func(t *testing.T, cluster *testcluster.Cluster) {
				pausedNames := append(listMetaFollowers(cluster)[:test.metaCount/2], cluster.GetMetaLeaderName())
				for _, name := range pausedNames {
					cluster.Pause(name)
				}
				time.Sleep(test.outage / 2)
				cluster.Crash("store-1")
				time.Sleep(test.outage / 2)
				// A node that is marked as silent has a new entry in the directory, however briefly.
				previousEntry := cluster.Meta.FindStore(findStoreID(cluster, "store-2"))
				cluster.Network.Heal()
				for _, name := range pausedNames {
					cluster.Resume(name)
				}
				ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
				defer cancel()
				var silentNames []string
				for status, err := cluster.Meta.GetClusterStatus(ctx); ctx.Err() == nil; status, err = cluster.Meta.GetClusterStatus(ctx) {
					require.NoError(t, err)
					for _, node := range status.Nodes {
						if !node.Node.IsLive && !slices.Contains(silentNames, node.Node.Name) {
							silentNames = append(silentNames, node.Node.Name)
						}
					}
					time.Sleep(20 * time.Millisecond)
				}
				require.Equal(t, []string{"store-1"}, silentNames)
				require.Same(t, previousEntry, cluster.Meta.FindStore(previousEntry.ID()))
			})
		})
	}
}

func findStoreID(cluster *testcluster.Cluster, name string) protocol.NodeID {
	for id, store := range *cluster.Meta.GetDirectory() {
		if store.Name == name {
			return id
		}
	}
	return 0
}
