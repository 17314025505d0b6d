package link

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAlignedRequestsLeaveSoonAfterTheBatchesStart(t *testing.T) {
	const ms = time.Millisecond
	tick := Tick{Duration: 60 * ms, IsAligned: true, ClockOffset: -25 * ms}
	start := time.Now().Truncate(tick.Duration).Add(25 * ms)
	require.Equal(t, tick.Duration, tick.GetNextStart(start.Add(-ms)).Sub(start), "after a batch that an earlier ClockOffset has started")
	require.Equal(t, tick.Duration, tick.GetNextStart(start.Add(7*ms)).Sub(start))
	for name, test := range map[string]struct{ lastSend, arrival, latency, expected time.Duration }{
		"usual":                          {-48 * ms, 3 * ms, 10 * ms, 12 * ms},
		"after a late request":           {-5 * ms, 3 * ms, 10 * ms, 12 * ms},
		"idle machine":                   {-time.Hour, 3 * ms, 10 * ms, 12 * ms},
		"late batch for an idle machine": {-48 * ms, 20 * ms, 10 * ms, 12 * ms},
		"late batch":                     {12 * ms, 20 * ms, 10 * ms, 72 * ms},
		"slow machine":                   {-48 * ms, 3 * ms, 39 * ms, 12 * ms},
		"saturated machine":              {-48 * ms, 3 * ms, time.Second, 72 * ms},
	} {
		require.Equal(t, test.expected, tick.getRequestTime(start.Add(test.lastSend), start.Add(test.arrival), test.latency, 1).Sub(start), name)
	}
}
