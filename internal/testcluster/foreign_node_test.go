package testcluster_test

import (
	"context"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"tessel/internal/keys"
	"tessel/internal/server"
	"tessel/internal/testcluster"
)

const testRowCount = 20

// requireAllRows reads the rows of loadRows(accountTable, testRowCount) through a new client.
func requireAllRows(t *testing.T, cluster *testcluster.Cluster) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	transaction, err := cluster.NewClient("client").Transactions.Begin(ctx)
	require.NoError(t, err)
	defer transaction.Close()
	for i := range testRowCount {
		value, err := transaction.Get(ctx, getRowKey(accountTable, i))
		require.NoError(t, err)
		require.NotNil(t, value, "row %d", i)
	}
}

func requireFailure(t *testing.T, result <-chan error, expected string) {
	t.Helper()
	select {
	case err := <-result:
		require.ErrorContains(t, err, expected)
	case <-time.After(10 * time.Second):
		require.FailNow(t, "the node still runs")
	}
}

// createForeignDisks returns the disks of another cluster, whose only meta node has reached a high term.
func createForeignDisks(t *testing.T) (metaDisk, storeDisk *vfs.MemFS) {
	foreign := testcluster.Start(t, testcluster.Options{MetaCount: 1, StoreCount: 1})
	for range 8 {
		foreign.Restart("meta-1")
		time.Sleep(2 * time.Second)
	}
	foreign.Stop("store-1")
	foreign.Stop("meta-1")
	return foreign.CopyDisk("meta-1"), foreign.CopyDisk("store-1")
}

func TestNodeWithForeignDirectoryExitsAndOthersContinue(t *testing.T) {
	runCluster(t, testcluster.Options{GatewayCount: 1}, func(t *testing.T, cluster *testcluster.Cluster) {
		metaDisk, storeDisk := createForeignDisks(t)
		bank := startBank(t, cluster)
		for name, disk := range map[string]*vfs.MemFS{cluster.GetMetaLeaderName(): metaDisk, "store-1": storeDisk} {
			cluster.ReplaceDisk(name, disk)
			requireFailure(t, cluster.RestartExpectingFailure(name), "belongs to cluster")
		}
		time.Sleep(3 * time.Second)
		bank.stop()
	})
}

func TestForeignMetaNodeThatStartsFirstExits(t *testing.T) {
	runCluster(t, testcluster.Options{GatewayCount: 1}, func(t *testing.T, cluster *testcluster.Cluster) {
		metaDisk, _ := createForeignDisks(t)
		loadRows(t, cluster, accountTable, testRowCount, 8)
		cluster.Stop("meta-2")
		cluster.Stop("meta-3")
		cluster.ReplaceDisk("meta-1", metaDisk)
		result := cluster.RestartExpectingFailure("meta-1")
		time.Sleep(3 * time.Second)
		cluster.Restart("store-1")
		time.Sleep(3 * time.Second)
		cluster.Restart("meta-2")
		cluster.Restart("meta-3")
		requireFailure(t, result, "belongs to cluster")
		requireAllRows(t, cluster)
	})
}

func TestNodesOutlastOnlyMetaNodeOnEmptyDirectory(t *testing.T) {
	runCluster(t, testcluster.Options{MetaCount: 1, GatewayCount: 1}, func(t *testing.T, cluster *testcluster.Cluster) {
		loadRows(t, cluster, accountTable, testRowCount, 8)
		cluster.Stop("meta-1")
		disk := cluster.CopyDisk("meta-1")
		for _, next := range []*vfs.MemFS{nil, disk} {
			cluster.ReplaceDisk("meta-1", next)
			cluster.Restart("meta-1")
			time.Sleep(5 * time.Second)
		}
		requireAllRows(t, cluster)
	})
}

func TestStoreIgnoresGarbageCollectionOfAnotherCluster(t *testing.T) {
	runCluster(t, testcluster.Options{MetaCount: 1, StoreCount: 1}, func(t *testing.T, cluster *testcluster.Cluster) {
		loadRows(t, cluster, accountTable, testRowCount, 8)
		var isAddressReused atomic.Bool
		var redirectCount atomic.Int64
		retired := testcluster.Start(t, testcluster.Options{MetaCount: 1, StoreCount: 1, Retention: 2 * time.Second, WrapDialed: func(conn net.Conn) net.Conn {
			if isAddressReused.Load() && strings.HasPrefix(conn.RemoteAddr().String(), "store-1") {
				if redirected, err := cluster.Network.Host("retired").Dial(context.Background(), "store-1:7000"); err == nil {
					redirectCount.Add(1)
					return redirected
				}
			}
			return conn
		}})
		dropTimestamp, err := retired.Meta.GetTimestamp(t.Context())
		require.NoError(t, err)
		require.NoError(t, retired.Meta.DropSpan(t.Context(), keys.TableSpan(accountTable), dropTimestamp))
		isAddressReused.Store(true)
		retired.Network.Reset("store-1")
		time.Sleep(30 * time.Second)
		require.Positive(t, redirectCount.Load())
		requireAllRows(t, cluster)
	})
}

// startForeignMetaNode replaces meta-1 by the only meta node of another cluster.
func startForeignMetaNode(t *testing.T, cluster *testcluster.Cluster) {
	metaDisk, _ := createForeignDisks(t)
	cluster.ReplaceDisk("meta-1", metaDisk)
	cluster.EditConfig("meta-1", func(config *server.Config) { config.Join = testcluster.ListMetaAddresses(1) })
	cluster.Restart("meta-1")
}

func TestAbandonAsksClusterOfMostMetaNodes(t *testing.T) {
	runCluster(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		loadRows(t, cluster, accountTable, testRowCount, 8)
		startForeignMetaNode(t, cluster)
		cluster.Crash("store-1")
		cluster.Crash("store-2")
		cluster.Restart("store-1")
		time.Sleep(7 * time.Second)
		cluster.Network.Partition([]string{"operator"}, []string{"meta-2", "meta-3"})
		time.AfterFunc(time.Second, cluster.Network.Heal)
		replicaCount, err := cluster.Abandon("store-2")
		require.NoError(t, err)
		require.Positive(t, replicaCount)
	})
}

func TestNewNodesJoinClusterOfMostMetaNodes(t *testing.T) {
	runCluster(t, testcluster.Options{GatewayCount: 1}, func(t *testing.T, cluster *testcluster.Cluster) {
		startForeignMetaNode(t, cluster)
		cluster.Network.Partition([]string{"gateway-1", "store-4"}, []string{"meta-2", "meta-3"})
		cluster.Restart("gateway-1")
		cluster.AddStore()
		time.Sleep(3 * time.Second)
		cluster.Network.Heal()
		cluster.WaitUntil("the new store has joined", func() bool { return getState(t, cluster, "store-4") == "active" })
		require.NoError(t, cluster.Connect("gateway-1").Ping(t.Context()))
	})
}

func TestEmptyMetaNodeJoinsClusterOfMostMetaNodes(t *testing.T) {
	runCluster(t, testcluster.Options{MetaCount: 5}, func(t *testing.T, cluster *testcluster.Cluster) {
		oldNodeIDs := findNodeIDs(t, cluster, "meta-5")
		cluster.ReplaceDisk("meta-5", nil)
		startForeignMetaNode(t, cluster)
		time.Sleep(3 * time.Second)
		cluster.Network.Partition([]string{"meta-5"}, []string{"meta-2", "meta-3", "meta-4"})
		cluster.Restart("meta-5")
		time.Sleep(3 * time.Second)
		cluster.Network.Heal()
		time.Sleep(15 * time.Second)
		require.NotSubset(t, oldNodeIDs, findNodeIDs(t, cluster, "meta-5"), "the empty meta node has not joined")
	})
}
