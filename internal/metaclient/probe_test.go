package metaclient

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/timeutil"
)

func TestFindReachablePath(t *testing.T) {
	const timeout, fast, never = 500 * time.Millisecond, time.Millisecond, time.Hour
	for name, c := range map[string]struct {
		latencies                         []time.Duration
		expectedIndex, expectedProbeCount int
		expectedDuration                  time.Duration
	}{
		"the first is fast": {[]time.Duration{fast, fast, fast}, 0, 1, fast},
		"the first is slow": {[]time.Duration{timeout - fast, fast, fast}, 0, 3, timeout - fast},
		"two paths are cut": {[]time.Duration{never, never, fast}, 2, 3, timeout},
		"the order is kept": {[]time.Duration{never, 2 * fast, fast}, 1, 3, timeout},
		"all paths are cut": {[]time.Duration{never, never, never}, -1, 3, timeout + timeout/headStartDivisor},
	} {
		synctest.Test(t, func(t *testing.T) {
			var probeCount atomic.Int64
			start := time.Now()
			index := findReachablePath(t.Context(), len(c.latencies), timeout, true, func(ctx context.Context, index int) bool {
				probeCount.Add(1)
				return timeutil.Sleep(ctx, c.latencies[index])
			})
			require.Equal(t, c.expectedIndex, index, name)
			require.EqualValues(t, c.expectedProbeCount, probeCount.Load(), name)
			require.Equal(t, c.expectedDuration, time.Since(start), name)
		})
	}
}
