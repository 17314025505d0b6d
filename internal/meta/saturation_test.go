package meta_test

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"tessel/internal/membership"
	"tessel/internal/metaclient"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/testcluster"
	"tessel/internal/transport"
)

// throttledConn shares the bandwidth of link with the other connections of its host.
type throttledConn struct {
	net.Conn
	link *rate.Limiter
}

func (c throttledConn) Write(data []byte) (int, error) {
	for remainingSize := len(data); remainingSize > 0; remainingSize -= c.link.Burst() {
		time.Sleep(c.link.ReserveN(time.Now(), min(remainingSize, c.link.Burst())).Delay())
	}
	return c.Conn.Write(data)
}

// startSimulatedStores starts stores that send heartbeats to the meta nodes, and have no garbage.
func startSimulatedStores(t *testing.T, cluster *testcluster.Cluster, count int) {
	var addresses []string
	for _, name := range cluster.ListNames("meta") {
		addresses = append(addresses, name+":7000")
	}
	var joins, heartbeats sync.WaitGroup
	for i := range count {
		host := fmt.Sprint("simulated-", i)
		client := transport.NewClient(cluster.Network.Host(host))
		node := &protocol.Node{Role: protocol.NodeRole_NODE_ROLE_STORE, Name: host, Address: host + ":1", Zone: fmt.Sprint(i % zoneCount)}
		meta := metaclient.NewForStore(client, addresses, node, routing.GetSmallClusterLimit(routing.DefaultMaxFanOut))
		t.Cleanup(client.Close)
		t.Cleanup(meta.Close)
		listener, err := cluster.Network.Host(host).Listen(host + ":1")
		require.NoError(t, err)
		server := transport.NewServer(slog.New(slog.DiscardHandler))
		server.Serve(listener)
		t.Cleanup(server.Close)
		protocol.StoreCollectGarbage.Handle(server, collectNothing)
		member, err := membership.Open(node, nil, meta, slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		joins.Go(func() {
			_, err := member.Join(t.Context())
			require.NoError(t, err)
			heartbeats.Go(func() { require.ErrorIs(t, member.Run(t.Context(), nil), context.Canceled) })
		})
	}
	joins.Wait()
	t.Cleanup(heartbeats.Wait)
}

// If each store downloads the list of all stores, a tenth of 2,943 stores load a link of 10 Mbit/s as all of them load one of 1 Gbit/s.
func TestMetaKeepsItsLeaderWhileStoresSaturateItsLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const storeCount, bytesPerSecond, windowSize = 294, 10_000_000 / 8, 64 << 10 / 10
		const throttleDuration = 10 * time.Second
		links := map[string]*rate.Limiter{}
		for _, name := range []string{"meta-1", "meta-2", "meta-3"} {
			links[name] = rate.NewLimiter(bytesPerSecond, windowSize)
			time.AfterFunc(throttleDuration, func() { links[name].SetLimit(rate.Inf) })
		}
		cluster := testcluster.StartMetaGroup(t, testcluster.Options{StoreCount: storeCount, WrapConn: func(conn net.Conn) net.Conn {
			name, _, _ := strings.Cut(conn.LocalAddr().String(), ":")
			return throttledConn{Conn: conn, link: links[name]}
		}})
		getTerm := func() uint64 {
			announced, err := metaclient.Call(t.Context(), cluster.Meta, protocol.AwaitLeadership, &protocol.AwaitLeadershipRequest{})
			require.NoError(t, err)
			return announced.Term
		}
		firstTerm := getTerm()
		startSimulatedStores(t, cluster, storeCount)
		time.Sleep(throttleDuration)
		require.Equal(t, firstTerm, getTerm(), "the meta group has held elections")
	})
}
