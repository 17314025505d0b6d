package transport

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPacerFollowsTheIdleShare(t *testing.T) {
	var pacer Pacer
	var intervals []time.Duration
	for _, idleShare := range []float64{0.2, 0, 0, 0.2, 0, 0, 0, 0, 0.3, 0.3, 0.3, 0.3, 0.3} {
		pacer.Adjust(idleShare, 0.5, 0)
		intervals = append(intervals, pacer.GetInterval()/time.Millisecond)
	}
	require.Equal(t, []time.Duration{0, 2, 4, 4, 8, 16, 32, 32, 16, 8, 4, 2, 0}, intervals)

	pacer.Adjust(0, 0.1, 0)
	require.Zero(t, pacer.GetInterval(), "a machine that is busy with queries is not paced")
}

func TestPacedWritesShareATick(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var pacer Pacer
		start := time.Now()
		pacer.waitForTick()
		require.Zero(t, time.Since(start))

		pacer.Adjust(0, 1, 500*time.Microsecond)
		time.Sleep(time.Millisecond)
		pacer.waitForTick()
		require.Equal(t, 1500*time.Microsecond, time.Since(start))
	})
}
