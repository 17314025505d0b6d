package txn

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const testGroupRequestCount = 10

// runGroups starts groups as fast as a window allows, for duration. It returns their latencies in the order of their starts.
func runGroups(t *testing.T, duration time.Duration, getLatency func(index int) time.Duration) (latencies []time.Duration) {
	var groups sync.WaitGroup
	defer groups.Wait()
	window := newRequestWindow(defaultLimits.MinWindowRequestCount, newMetrics(nil).windowWaits)
	for start := time.Now(); time.Since(start) < duration; time.Sleep(200 * time.Microsecond) {
		window.waitUntilOpen(t.Context())
		finish, latency := window.add(testGroupRequestCount), getLatency(len(latencies))
		latencies = append(latencies, latency)
		groups.Go(func() {
			time.Sleep(latency)
			finish()
		})
	}
	return latencies
}

func TestWindowKeepsOverloadedStoresBusyWithoutExpiringLocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const serviceTime, duration = time.Millisecond, 20 * time.Second
		idleTime := time.Now()
		latencies := runGroups(t, duration, func(int) time.Duration {
			idleTime = time.Now().Add(max(time.Until(idleTime), 0) + serviceTime)
			return time.Until(idleTime) + 50*time.Millisecond
		})
		require.Greater(t, len(latencies), int(0.95*float64(duration/serviceTime)))
		for _, latency := range latencies {
			require.Less(t, latency, 2*targetGroupLatency)
		}
	})
}

func TestStalledGroupsDoNotCloseTheWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		latencies := runGroups(t, 10*time.Second, func(index int) time.Duration {
			if index%5 == 0 {
				return time.Hour
			}
			return 20 * time.Millisecond
		})
		require.Greater(t, len(latencies), 45_000)
	})
}
