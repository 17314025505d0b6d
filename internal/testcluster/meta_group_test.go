package testcluster_test

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"tessel/internal/protocol"
	"tessel/internal/server"
	"tessel/internal/testcluster"
	"tessel/internal/transport"
)

func TestMetaGroupServesWhileItGrows(t *testing.T) {
	for _, counts := range [][2]int{{1, 3}, {3, 7}} {
		oldCount, newCount := counts[0], counts[1]
		t.Run(fmt.Sprintf("%d to %d", oldCount, newCount), func(t *testing.T) {
			runCluster(t, testcluster.Options{MetaCount: oldCount}, func(t *testing.T, cluster *testcluster.Cluster) {
				loadRows(t, cluster, accountTable, testRowCount, 8)
				cluster.SetMetaAddresses(testcluster.ListMetaAddresses(newCount))
				for _, name := range cluster.ListNames("meta") {
					cluster.Restart(name)
					time.Sleep(2 * time.Second)
					requireAllRows(t, cluster)
				}
				for range newCount - oldCount {
					cluster.AddMeta()
					time.Sleep(2 * time.Second)
					requireAllRows(t, cluster)
				}
				for _, name := range cluster.ListNames("store") {
					cluster.Restart(name)
				}
				for _, name := range cluster.ListNames("meta")[:oldCount] {
					cluster.Stop(name)
				}
				requireAllRows(t, cluster)
			})
		})
	}
}

func TestMetaNodeRefusesListShorterThanItsGroup(t *testing.T) {
	runCluster(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		loadRows(t, cluster, accountTable, testRowCount, 8)
		time.Sleep(time.Second)
		cluster.EditConfig("meta-1", func(config *server.Config) { config.Join = testcluster.ListMetaAddresses(1) })
		requireFailure(t, cluster.RestartExpectingFailure("meta-1"), "has 3 voters")
		requireAllRows(t, cluster)
	})
}

func TestMetaNodesRestartAtNewAddresses(t *testing.T) {
	runCluster(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		loadRows(t, cluster, accountTable, testRowCount, 8)
		time.Sleep(time.Second)
		var addresses []string
		for _, name := range cluster.ListNames("meta") {
			cluster.Stop(name)
			addresses = append(addresses, name+":7001")
			cluster.EditConfig(name, func(config *server.Config) { config.Listen = name + ":7001" })
		}
		cluster.SetMetaAddresses(addresses)
		// Of two nodes that start together, each loads its state after the other's last poll.
		cluster.Network.Partition([]string{"meta-1"}, []string{"meta-2"})
		for _, name := range append([]string{"meta-1", "meta-2"}, cluster.ListNames("store")...) {
			cluster.Restart(name)
		}
		time.Sleep(100 * time.Millisecond)
		cluster.Network.Heal()
		requireAllRows(t, cluster)
	})
}

func TestMetaDiskFromBeforeGrowthDoesNotLeadAlone(t *testing.T) {
	runCluster(t, testcluster.Options{MetaCount: 1}, func(t *testing.T, cluster *testcluster.Cluster) {
		oldDisk := cluster.CopyDisk("meta-1")
		cluster.SetMetaAddresses(testcluster.ListMetaAddresses(3))
		cluster.Restart("meta-1")
		newNames := []string{cluster.AddMeta(), cluster.AddMeta()}
		time.Sleep(5 * time.Second)
		cluster.Network.Partition([]string{"meta-1"}, newNames)
		cluster.ReplaceDisk("meta-1", oldDisk)
		cluster.Restart("meta-1")
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		time.Sleep(time.Second)
		_, err := protocol.AwaitLeadership.Call(ctx, cluster.Transport, "meta-1:7000", &protocol.AwaitLeadershipRequest{})
		require.ErrorIs(t, err, context.DeadlineExceeded)
	})
}

func TestNewMetaGroupRefusesTwoAddressesOfOneNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var cluster *testcluster.Cluster
		hasStarted := make(chan struct{})
		cluster = testcluster.StartMetaGroup(t, testcluster.Options{MetaCount: 2, WrapDialed: func(conn net.Conn) net.Conn {
			if <-hasStarted; strings.HasPrefix(conn.RemoteAddr().String(), "proxy") {
				if redirected, err := cluster.Network.Host("meta-1").Dial(context.Background(), "meta-2:7000"); err == nil {
					return redirected
				}
				// meta-2 does not listen yet. An open connection to alias would keep meta-1 from dialing again.
				_ = conn.Close()
			}
			return conn
		}})
		close(hasStarted)
		alias := transport.NewServer(slog.New(slog.DiscardHandler))
		listener, err := cluster.Network.Host("proxy").Listen("proxy:7000")
		require.NoError(t, err)
		alias.Serve(listener)
		defer alias.Close()
		cluster.SetMetaAddresses(append(testcluster.ListMetaAddresses(2), "proxy:7000"))
		cluster.ReplaceDisk("meta-1", nil)
		cluster.ReplaceDisk("meta-2", nil)
		result := cluster.RestartExpectingFailure("meta-1")
		cluster.EditConfig("meta-2", func(config *server.Config) { config.Join = testcluster.ListMetaAddresses(3) })
		cluster.Restart("meta-2")
		requireFailure(t, result, "reach the same meta node")
	})
}

func TestGatewaysWithOneAddressKeepTheirSnapshots(t *testing.T) {
	runCluster(t, testcluster.Options{GatewayCount: 2, Retention: 2 * time.Second}, func(t *testing.T, cluster *testcluster.Cluster) {
		names := cluster.ListNames("gateway")
		for _, name := range names {
			cluster.EditConfig(name, func(config *server.Config) { config.Name, config.Advertise = "gateway", "balancer:7000" })
			cluster.Restart(name)
		}
		execute := func(connection *pgx.Conn, statement string) {
			_, err := connection.Exec(t.Context(), statement)
			require.NoError(t, err)
		}
		writer := cluster.Connect(names[0])
		execute(writer, "CREATE TABLE payments (id int PRIMARY KEY, amount int); INSERT INTO payments VALUES (1, 0)")
		for _, name := range names {
			reader := cluster.Connect(name)
			execute(reader, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT * FROM payments")
			for range 12 {
				execute(writer, "UPDATE payments SET amount = amount + 1")
				time.Sleep(time.Second)
			}
			execute(reader, "SELECT * FROM payments; COMMIT")
		}
		// A restart replaces only the gateway's own predecessor.
		// Some of these pauses leave its last heartbeat in a batch of the meta leader.
		for pause := 400 * time.Millisecond; pause < 700*time.Millisecond; pause += 20 * time.Millisecond {
			time.Sleep(pause)
			require.Len(t, findNodeIDs(t, cluster, "gateway"), 2)
			cluster.Stop(names[0])
			cluster.Restart(names[0])
			cluster.Connect(names[0])
		}
		require.Len(t, findNodeIDs(t, cluster, "gateway"), 2)
	})
}

func TestEmptyMetaNodeAtAnotherAddressReplacesLostOne(t *testing.T) {
	runCluster(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		loadRows(t, cluster, accountTable, testRowCount, 8)
		time.Sleep(time.Second)
		cluster.Stop("meta-2")
		cluster.ReplaceDisk("meta-3", cluster.CopyDisk("meta-2"))
		cluster.ReplaceDisk("meta-2", nil)
		for i, names := range [][]string{{"meta-2", "meta-3"}, cluster.ListNames("meta")} {
			for _, name := range names {
				cluster.Restart(name)
			}
			if i == 0 {
				// The moved disk has no proof, and waits for the lost one.
				time.Sleep(2 * time.Second)
				_, err := cluster.Abandon("meta-3:7000")
				require.NoError(t, err)
			}
			time.Sleep(10 * time.Second)
			requireAllRows(t, cluster)
			require.Len(t, getStatus(t, cluster).Nodes, 6)
		}
	})
}

func TestGatewayRestartsBeforeNewMetaNodesRun(t *testing.T) {
	for _, counts := range [][2]int{{1, 3}, {1, 5}, {3, 7}} {
		t.Run(fmt.Sprintf("%d to %d", counts[0], counts[1]), func(t *testing.T) {
			runCluster(t, testcluster.Options{MetaCount: counts[0], GatewayCount: 1}, func(t *testing.T, cluster *testcluster.Cluster) {
				cluster.SetMetaAddresses(testcluster.ListMetaAddresses(counts[1]))
				for _, name := range append(cluster.ListNames("meta"), "gateway-1") {
					cluster.Restart(name)
					time.Sleep(2 * time.Second)
				}
				require.Equal(t, "active", getState(t, cluster, "gateway-1"))
				require.NoError(t, cluster.Connect("gateway-1").Ping(t.Context()))
			})
		})
	}
}
