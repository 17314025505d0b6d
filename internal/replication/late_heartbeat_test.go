package replication

import (
	"bytes"
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/transport"
)

// heartbeatDelayer holds up the connections that carry a node's heartbeats until resumeTime, as lost packets do.
type heartbeatDelayer struct {
	transport.Network
	// address is that of the node. Only its heartbeats contain it.
	address    string
	resumeTime atomic.Pointer[time.Time]
}

func (d *heartbeatDelayer) Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := d.Network.Dial(ctx, address)
	return delayedConn{conn, d}, err
}

type delayedConn struct {
	net.Conn
	delayer *heartbeatDelayer
}

func (c delayedConn) Write(data []byte) (int, error) {
	if resumeTime := c.delayer.resumeTime.Load(); resumeTime != nil && bytes.Contains(data, []byte(c.delayer.address)) {
		time.Sleep(time.Until(*resumeTime))
	}
	return c.Conn.Write(data)
}

func TestLateHeartbeatsDeposeNoLeaderWhoseAppendsArrive(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		delayer := &heartbeatDelayer{Network: c.network.Host("node0"), address: c.nodes[0].config.Address}
		c.configure = func(config *Config) {
			config.Client.Close()
			config.Client = transport.NewClient(delayer)
		}
		c.restart(0)
		_, leader := c.waitForLeader(makeKey(0))
		c.setLeader(leader.Region.ID(), 0)
		time.Sleep(time.Second)
		electionCount := c.sumMetric(selectElections)
		for range 3 {
			delayer.resumeTime.Store(new(time.Now().Add(1500 * time.Millisecond)))
			for range 40 {
				c.increment(makeKey(0))
				time.Sleep(50 * time.Millisecond)
			}
		}
		require.Equal(t, electionCount, c.sumMetric(selectElections))
	})
}
