package liveness

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"

	"tessel/internal/timeouts"
)

// runScripts runs each line "COUNT EVENT..." as COUNT ticks of a new machine, and prints each tick whose result is not empty.
func runScripts(t *testing.T, path string, newMachine func() (tick func(hasEvent func(string) bool) string)) {
	datadriven.RunTest(t, path, func(t *testing.T, data *datadriven.TestData) string {
		tick, tickCount, output := newMachine(), 0, ""
		for line := range strings.SplitSeq(data.Input, "\n") {
			fields := strings.Fields(line)
			count, err := strconv.Atoi(fields[0])
			require.NoError(t, err)
			for range count {
				tickCount++
				if result := tick(func(event string) bool { return slices.Contains(fields, event) }); result != "" {
					output += fmt.Sprintf("tick %d: %s\n", tickCount, result)
				}
			}
		}
		return output + "end\n"
	})
}

var actionNames = map[Action]string{SendPing: "send ping", GiveUp: "give up", CloseIdle: "close idle"}

func TestHeartbeatScripts(t *testing.T) {
	runScripts(t, "testdata/heartbeats", func() func(func(string) bool) string {
		var heartbeats Heartbeats
		var grace Grace
		var previous Verdict
		incarnation := uint64(1)
		return func(hasEvent func(string) bool) string {
			if hasEvent("restart") {
				incarnation++
			}
			if hasEvent("heartbeat") {
				heartbeats.Record(incarnation, !hasEvent("unusable"))
			}
			if hasEvent("traffic") {
				heartbeats.RecordTraffic()
			}
			var delay time.Duration
			if hasEvent("late") {
				delay = time.Second
			}
			verdict := heartbeats.Tick(!hasEvent("unmonitored"), hasEvent("fenced"), grace.UpdateTimeout(delay))
			require.Equal(t, verdict.IsSuspected != previous.IsSuspected, verdict.HasChanged)
			isNews := verdict.HasChanged || verdict.HasRestarted || verdict.NeedsFence != previous.NeedsFence
			if previous = verdict; !isNews {
				return ""
			}
			return fmt.Sprintf("suspected=%t silent=%t restarted=%t fence=%t", verdict.IsSuspected, verdict.IsSilent, verdict.HasRestarted, verdict.NeedsFence)
		}
	})
}

func TestConnectionScripts(t *testing.T) {
	runScripts(t, "testdata/connection", func() func(func(string) bool) string {
		var connection Connection
		return func(hasEvent func(string) bool) string {
			return actionNames[connection.Tick(hasEvent("used"), hasEvent("needed"), hasEvent("read"))]
		}
	})
}

type scriptedPeer func(string) bool

func (hasEvent scriptedPeer) IsSuspected() bool { return hasEvent("suspected") }
func (hasEvent scriptedPeer) TakeDemand() bool  { return hasEvent("awaited") }

func TestPingScripts(t *testing.T) {
	runScripts(t, "testdata/pings", func() func(func(string) bool) string {
		var pings Pings
		// The clock stands still, so no backoff ends.
		var now time.Time
		return func(hasEvent func(string) bool) string {
			if hasEvent("ping-ends") {
				pings.FinishPing(now, hasEvent("failed"))
			}
			wasOverdue := pings.IsOverdue()
			action := pings.Tick(now, Interval{HasResponded: hasEvent("response"), HasCalls: hasEvent("calls"), HasFailed: hasEvent("failed")}, scriptedPeer(hasEvent))
			if pings.IsOverdue() && !wasOverdue {
				return "overdue"
			}
			return actionNames[action]
		}
	})
}

func TestPingsOfFailedPeerBackOff(t *testing.T) {
	var pings Pings
	var now time.Time
	pingCount, hasNoEvent := 0, scriptedPeer(func(string) bool { return false })
	for range time.Minute / timeouts.StoreMonitorInterval {
		if now = now.Add(timeouts.StoreMonitorInterval); pings.Tick(now, Interval{HasFailed: true}, hasNoEvent) == SendPing {
			pingCount++
			pings.FinishPing(now, true)
		}
	}
	// The jitter puts each pause between half of the backoff and all of it, and the first six are shorter.
	require.GreaterOrEqual(t, pingCount, int(time.Minute/pingBackoff.Max))
	require.LessOrEqual(t, pingCount, int(2*time.Minute/pingBackoff.Max)+7)
}

func TestSuspicionTimeoutGrowsWithSaturationButNotAfterPause(t *testing.T) {
	var grace Grace
	require.EqualValues(t, timeouts.SuspicionTicks, grace.UpdateTimeout(time.Minute))
	require.EqualValues(t, timeouts.SuspicionTicks, grace.UpdateTimeout(0))
	grace.UpdateTimeout(timeouts.ReplicationTick)
	require.EqualValues(t, timeouts.SuspicionTicks+8, grace.UpdateTimeout(timeouts.ReplicationTick))
	for range 100 {
		grace.UpdateTimeout(0)
	}
	require.EqualValues(t, timeouts.SuspicionTicks, grace.UpdateTimeout(0))
}
