package transport

import (
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"tessel/internal/timeouts"
	"tessel/internal/timeutil"
)

// One goroutine checks all connections of a client, and the durations below are in its ticks, of timeouts.ConnectionTick.
const (
	// keepAliveTicks is the silence after which an unused connection sends a ping. Tunnels and
	// firewalls drop the state of a silent path, and its next packet is then late or lost.
	keepAliveTicks = 40
	// idleTicks is how long a connection is unused before it is closed.
	idleTicks = 180
)

// errIdle ends a connection that has no call in flight.
var errIdle = errors.New("connection was idle")

// activity tracks the use of a connection.
type activity struct {
	// isUsed is set by each call and stream message, isNeeded by Client.Connect, and hasRead by received
	// bytes. The monitor clears them.
	isUsed, isNeeded, hasRead atomic.Bool

	// The rest belongs to the monitor. The counts are consecutive ticks.
	unusedTicks, silentTicks int
	// waitingTicks counts the silent ticks since the first use, and pingAge those since a ping.
	waitingTicks, pingAge int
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
	isUsed := a.isUsed.Swap(false) || len(c.calls) > 0
	if a.unusedTicks++; a.isNeeded.Swap(false) || isUsed {
		a.unusedTicks = 0
	} else if a.unusedTicks >= idleTicks {
		c.fail(errIdle)
		return true
	}
	if a.hasRead.Swap(false) {
		a.silentTicks, a.waitingTicks, a.pingAge = 0, 0, 0
		return false
	}
	if a.silentTicks++; isUsed || a.waitingTicks > 0 {
		a.waitingTicks++
	}
	switch {
	case a.pingAge >= timeouts.PongTicks:
		c.fail(fmt.Errorf("no response from %s for %s", address, time.Duration(a.silentTicks)*timeouts.ConnectionTick))
	case a.pingAge > 0:
		a.pingAge++
	case a.waitingTicks >= timeouts.PingTicks || a.silentTicks >= keepAliveTicks:
		a.pingAge = 1
		c.queue.pushEmpty(framePing, 0)
	}
	return false
}
