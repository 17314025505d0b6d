package liveness

import "tessel/internal/timeouts"

// These count timeouts.ConnectionTick.
const (
	// KeepAliveTicks is the silence after which an unused connection sends a ping. Tunnels and
	// firewalls drop the state of a silent path, and its next packet is then late or lost.
	KeepAliveTicks = 40
	// idleTicks is how long a connection is unused before it is closed.
	idleTicks = 180
)

// Action is what the caller of a Tick does next.
type Action uint8

// The actions.
const (
	Wait Action = iota
	SendPing
	// GiveUp ends the ping in flight as a failure.
	GiveUp
	// CloseIdle ends a connection that nobody has used.
	CloseIdle
)

// Connection watches an established connection. The counts are consecutive ticks.
type Connection struct {
	unusedTicks, silentTicks int
	// waitingTicks counts the silent ticks since the first use, and pingAge those since a ping.
	waitingTicks, pingAge int
}

// GetSilentTicks returns the number of ticks since bytes last arrived.
func (c *Connection) GetSilentTicks() int { return c.silentTicks }

// Tick takes the events of one timeouts.ConnectionTick: isUsed for a call or a stream message, isNeeded for a
// caller that wants the connection kept, and hasRead for received bytes.
func (c *Connection) Tick(isUsed, isNeeded, hasRead bool) Action {
	if c.unusedTicks++; isNeeded || isUsed {
		c.unusedTicks = 0
	} else if c.unusedTicks >= idleTicks {
		return CloseIdle
	}
	if hasRead {
		c.silentTicks, c.waitingTicks, c.pingAge = 0, 0, 0
		return Wait
	}
	if c.silentTicks++; isUsed || c.waitingTicks > 0 {
		c.waitingTicks++
	}
	switch {
	case c.pingAge >= timeouts.PongTicks:
		return GiveUp
	case c.pingAge > 0:
		c.pingAge++
	case c.waitingTicks >= timeouts.PingTicks || c.silentTicks >= KeepAliveTicks:
		c.pingAge = 1
		return SendPing
	}
	return Wait
}
