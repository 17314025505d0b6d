package transport

import (
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"tessel/internal/liveness"
	"tessel/internal/timeouts"
	"tessel/internal/timeutil"
)

// errIdle ends a connection that has no call in flight.
var errIdle = errors.New("connection was idle")

// activity tracks the use of a connection.
type activity struct {
	// isUsed is set by each call and stream message, isNeeded by Client.Connect, and hasRead by received
	// bytes. The monitor clears them.
	isUsed, isNeeded, hasRead atomic.Bool

	// detector belongs to the monitor, the one goroutine that checks all connections of a client.
	detector liveness.Connection
}

// monitoredConn records whether bytes have arrived on a connection.
type monitoredConn struct {
	net.Conn
	activity *activity
}

func (c monitoredConn) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	c.activity.hasRead.Store(true)
	return count, err
}

func (c *Client) monitorConnections() {
	for timeutil.SleepUntilTick(c.ctx, timeouts.ConnectionTick) {
		c.mutex.Lock()
		for key, connection := range c.connections {
			if connection.isEstablished.Load() && connection.checkActivity(key.address) {
				delete(c.connections, key)
			}
		}
		c.mutex.Unlock()
	}
}

// checkActivity pings a silent peer, and fails the connection if the peer does not answer or if it is idle.
func (c *clientConnection) checkActivity(address string) (isIdle bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	a := &c.activity
	action := a.detector.Tick(a.isUsed.Swap(false) || len(c.calls) > 0, a.isNeeded.Swap(false), a.hasRead.Swap(false))
	switch action {
	case liveness.CloseIdle:
		c.fail(errIdle)
	case liveness.GiveUp:
		c.fail(fmt.Errorf("no response from %s for %s", address, time.Duration(a.detector.GetSilentTicks())*timeouts.ConnectionTick))
	case liveness.SendPing:
		c.queue.pushEmpty(framePing, 0)
	}
	return action == liveness.CloseIdle
}
